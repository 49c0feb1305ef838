package dev.tidelock.cluster.memory;

import dev.tidelock.cluster.Reading;
import dev.tidelock.cluster.catalog.Footprint;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.net.environment.Environment;
import dev.tidelock.net.environment.Expiring;
import dev.tidelock.net.environment.PerServer;
import dev.tidelock.net.environment.Threads;
import dev.tidelock.net.environment.Time;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The one place where a server's heap is divided. The connectors' definitions take what they need, up to half. Each other
 * pool has a fixed share of the rest, and an eighth stays unplanned, for garbage and for records on their way to the disks.
 *
 * <p>Only {@link WorkPool} may pass its share. What it borrows comes off the other pools' limits, so the sum stays the same.
 * Any thread may call.
 */
public final class MemoryPlan {
    private static final PerServer<MemoryPlan> OF_SERVER =
            new PerServer<>(() -> new MemoryPlan(Environment.current().heapBytes()));

    private static final long HEAD_BYTES = 4 << 20;

    private static final Duration REFUSAL_LASTS = Duration.ofSeconds(15);

    private static final int SHARES = 32;
    private static final long WEIGH_EVERY_MILLIS = 200;
    private static final long IDLE_SERVER_BYTES = 24 << 20;
    private static final long LARGEST_EVALUATION_BYTES = 128 << 20;

    /** Room for the largest deploy. */
    private static final long LEAST_NETWORK_BYTES = 96 << 20;

    /** A step's values are copied so often on their way to the disks. */
    private static final int COPIES_OF_A_STEP = 4;

    private enum Use {
        /** It lends less than the others, since other servers' leaders fill its followers. */
        QUEUES(15, 2),
        CONNECTIONS(5, 4),
        REQUESTS(3, 4),
        ANSWERS(2, 4),
        WORK(3, 4);

        final int shares;

        /** It never lends this part of its share. */
        final int keptPart;

        Use(int shares, int keptPart) {
            this.shares = shares;
            this.keptPart = keptPart;
        }
    }

    /**
     * What one shard's leader may spend.
     *
     * @param headBytes see {@link dev.tidelock.engine.ChunkIo#headBytes}
     * @param chunkGrowth see {@link dev.tidelock.engine.ChunkIo#chunkGrowth}
     */
    public record ShardShare(long bytes, long stepBytes, long headBytes, int chunkGrowth) {}

    private record Refusal(String reason, long atNanos) {}

    private record Shards(LongSupplier heldBytes, Runnable reshare) {}

    /** Connections and gRPC streams, while they hold nothing. */
    public final SharedPool connections = new SharedPool(() -> limitBytes(Use.CONNECTIONS));

    /** HTTP bodies, unanswered gRPC puts, and deploys that wait. */
    public final SharedPool requests = new SharedPool(() -> limitBytes(Use.REQUESTS));

    /** The unanswered gRPC puts among the {@link #requests}. Those that wait count towards their shards' shares too. */
    public final SharedPool streamedPuts = requests.upToHalf();

    /** What clients have yet to read. It is apart from the requests, since an answer may be what they wait for. */
    public final SharedPool answers = new SharedPool(() -> limitBytes(Use.ANSWERS));

    /** gRPC's buffers, outside the heap. The JVM allows as much there as in it, and the traffic between servers needs its share. */
    public final SharedPool network = new SharedPool(() -> Math.max(LEAST_NETWORK_BYTES, heapBytes() / 3));

    /** The parts that leaders have built. It is more than the catalog admits, so it runs out only if the heap has shrunk. */
    public final SharedPool builtParts = new SharedPool(() -> heapBytes() / 5 * 3);

    public final WorkPool work = new WorkPool(this, () -> limitBytes(Use.WORK));

    private final long heapBytes;
    private final Set<Shards> watched = ConcurrentHashMap.newKeySet();
    private final Supplier<Future<?>> weighing = new Expiring<>(
            () -> CompletableFuture.runAsync(this::weighQueues, Threads.VIRTUAL),
            Duration.ofMillis(WEIGH_EVERY_MILLIS));

    private volatile @Nullable Refusal refusal;
    private volatile long queueBytes;
    private volatile long definitionBytes;
    private volatile Map<Use, Long> lentBytes = Map.of();

    public MemoryPlan(long heapBytes) {
        this.heapBytes = heapBytes;
    }

    /** That of the server which this thread belongs to. */
    public static MemoryPlan ofServer() {
        return OF_SERVER.get();
    }

    public long heapBytes() {
        return heapBytes;
    }

    /** A client's stream has been turned away for that reason. */
    public void noteFull(String reason) {
        refusal = new Refusal(reason, Time.nanos());
    }

    /** Null unless a stream has lately been turned away. Its client keeps trying. */
    public @Nullable String whyFull() {
        Refusal latest = refusal;
        return latest != null && Time.nanos() - latest.atNanos() < REFUSAL_LASTS.toNanos() ? latest.reason() : null;
    }

    /** See {@link Footprint#on}. */
    public void setDefinitionBytes(long bytes) {
        definitionBytes = bytes;
    }

    /**
     * Counts some shards' copies until the result is run.
     *
     * @param reshare run when {@link #shardShare} has changed because of a loan
     */
    public Runnable watchShards(LongSupplier heldBytes, Runnable reshare) {
        Shards shards = new Shards(heldBytes, reshare);
        watched.add(shards);
        return () -> watched.remove(shards);
    }

    /** For a shard whose most crowded server has so many copies and definitions, and whose smallest heap is of that size. */
    public ShardShare shardShare(int copies, long mostDefinitionBytes, long leastHeapBytes) {
        long queuesBytes = shareBytes(Use.QUEUES, mostDefinitionBytes, leastHeapBytes);
        long bytes = queuesBytes / Math.max(1, copies);
        long stepBytes = (leastHeapBytes
                        - Math.min(mostDefinitionBytes, Footprint.limit(leastHeapBytes))
                        - LARGEST_EVALUATION_BYTES)
                / (1 + COPIES_OF_A_STEP * Math.max(Shard.COPIES, copies));
        return new ShardShare(
                Math.max(bytes / 2, bytes - lentBytes.getOrDefault(Use.QUEUES, 0L) / Math.max(1, copies)),
                Math.max(stepBytes, bytes * 3 / 10),
                Math.clamp(bytes / 10, 1, HEAD_BYTES),
                Math.clamp(bytes / 10 / HEAD_BYTES, 1, 4));
    }

    /** What the queues of all a server's copies may take. */
    public static long queueBytes(long besideDefinitionBytes, long heapBytes) {
        return shareBytes(Use.QUEUES, besideDefinitionBytes, heapBytes);
    }

    /** How many evaluations over large items may run at once. Each may take an eighth of the heap that it stands for. */
    public int largeEvaluations() {
        return Math.clamp(heapBytes / 8 / LARGEST_EVALUATION_BYTES, 1, 64);
    }

    public List<Reading> readings() {
        Stream<Reading> shared = Stream.of(Use.values()).flatMap(use -> {
            long loanBytes = use == Use.WORK ? sum(lentBytes) : 0;
            return readings(
                    use.name().toLowerCase(Locale.ROOT), usedBytes(use) + loanBytes, limitBytes(use) + loanBytes);
        });
        return Stream.of(
                        readings("definitions", definitionBytes, Footprint.limit(heapBytes)),
                        shared,
                        readings("network", network.usedBytes(), network.limitBytes()))
                .flatMap(readings -> readings)
                .toList();
    }

    /** What the pools could lend in all. It may wait for the shards. */
    Spare spare() {
        Map<Use, Long> bytes = new EnumMap<>(Use.class);
        for (Use use : Use.values()) {
            long shareBytes = shareBytes(use);
            // A leader also holds requests and loaded items, which its copy does not show.
            long usedBytes = use == Use.QUEUES ? 2 * usedBytes(use) : usedBytes(use);
            bytes.put(use, Math.max(0, shareBytes - Math.max(usedBytes, shareBytes / use.keptPart)));
        }
        return new Spare(bytes);
    }

    /** What each pool could lend at one moment. */
    final class Spare {
        private final Map<Use, Long> byUse;

        private Spare(Map<Use, Long> byUse) {
            this.byUse = byUse;
        }

        long bytes() {
            return sum(byUse);
        }

        /** Takes the sum of all loans from the pools, each by what it can spare. */
        void lend(long loanBytes) {
            double part = Math.min(1, (double) loanBytes / Math.max(1, bytes()));
            Map<Use, Long> lent = new EnumMap<>(Use.class);
            byUse.forEach((use, bytes) -> lent.put(use, (long) (bytes * part)));
            long eighth = shareBytes(Use.QUEUES) / 8;
            long eighthsBefore = lentBytes.getOrDefault(Use.QUEUES, 0L) / eighth;
            lentBytes = lent;
            if (lent.getOrDefault(Use.QUEUES, 0L) / eighth != eighthsBefore) {
                watched.forEach(shards -> shards.reshare().run());
            }
        }
    }

    private long usedBytes(Use use) {
        return switch (use) {
            case QUEUES -> {
                // A copy that is being restored answers only afterwards.
                var _ = Waiting.done(weighing.get(), Duration.ofMillis(WEIGH_EVERY_MILLIS));
                yield queueBytes;
            }
            case CONNECTIONS -> connections.usedBytes();
            case REQUESTS -> requests.usedBytes();
            case ANSWERS -> answers.usedBytes();
            case WORK -> work.usedBytes();
        };
    }

    private void weighQueues() {
        queueBytes = watched.stream()
                .mapToLong(shards -> shards.heldBytes().getAsLong())
                .sum();
    }

    private long limitBytes(Use use) {
        long shareBytes = shareBytes(use);
        return Math.max(shareBytes / use.keptPart, shareBytes - lentBytes.getOrDefault(use, 0L));
    }

    private long shareBytes(Use use) {
        return shareBytes(use, definitionBytes, heapBytes);
    }

    private static long shareBytes(Use use, long besideDefinitionBytes, long heapBytes) {
        long restBytes = heapBytes
                - Math.min(besideDefinitionBytes, Footprint.limit(heapBytes))
                - Math.min(IDLE_SERVER_BYTES, heapBytes / 8);
        return restBytes / SHARES * use.shares;
    }

    private static long sum(Map<Use, Long> bytes) {
        return bytes.values().stream().mapToLong(Long::longValue).sum();
    }

    private static Stream<Reading> readings(String pool, long usedBytes, long limitBytes) {
        Map<String, String> labels = Map.of("pool", pool);
        return Stream.of(
                new Reading("memory_used_bytes", "What a pool of the server's memory holds", false, labels, (double)
                        usedBytes),
                new Reading(
                        "memory_limit_bytes", "What a pool of the server's memory may hold now", false, labels, (double)
                                limitBytes));
    }
}
