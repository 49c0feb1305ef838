package dev.tidelock.cluster.shard;

import static java.nio.file.StandardOpenOption.READ;

import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Lists;
import com.google.common.hash.HashCode;
import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.api.Backup;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.CatalogMachine;
import dev.tidelock.cluster.catalog.RestoreMark;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.rpc.Method;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.replication.Group;
import dev.tidelock.replication.StateMachine;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A leader's side of a backup: it holds its commits, captures its state at the release, and keeps that while it is read. */
public final class Captures {
    /** A hold has ended by itself long before. */
    private static final Duration HOLDS_KEPT = Duration.ofMinutes(1);

    /** Who leads a shard. */
    public record Leader(int shard, String server) {}

    /** About one shard in one attempt at a cut. A hold ends by itself after {@code limitMillis}. */
    public record Order(String id, int shard, long limitMillis) {}

    /** The listing is there for the catalog only. */
    public record Released(Backup.Capture capture, @Nullable Listing listing) {}

    /** What the captured catalog has. */
    public record Listing(List<Integer> shards, List<String> connectors, boolean restoring) {}

    /** It takes an order only so that the code for reading one is loaded before any shard is held. */
    public static final Method<Order, Leader> FIND = new Method<>("backup-find", Order.class, Leader.class);

    public static final Method<Order, Boolean> HOLD = new Method<>("backup-hold", Order.class, Boolean.class);
    public static final Method<Order, Released> RELEASE = new Method<>("backup-release", Order.class, Released.class);
    public static final Method<Order, Boolean> DROP = new Method<>("backup-drop", Order.class, Boolean.class);
    public static final Method<Backup.Read, Backup.Batch> READ =
            new Method<>("backup-read", Backup.Read.class, Backup.Batch.class);

    private final String self;
    private final Copies copies;
    private final Calls calls;
    private final Map<String, Group.Hold> holds = CacheBuilder.newBuilder()
            .expireAfterWrite(HOLDS_KEPT)
            .<String, Group.Hold>build()
            .asMap();
    private final Map<String, ChunkStream> streams = new ConcurrentHashMap<>();

    public Captures(String self, Copies copies, Calls calls) {
        this.self = self;
        this.copies = copies;
        this.calls = calls;
    }

    public void serve() {
        calls.serve(FIND, order -> new Leader(led(order.shard()).shard(), self));
        calls.serve(HOLD, this::hold);
        calls.serve(RELEASE, this::release);
        calls.serve(DROP, this::drop);
        calls.serve(READ, request -> {
            ChunkStream stream = streams.get(key(request.id(), request.shard()));
            if (stream == null) {
                throw new ClusterException(
                        ClusterException.Kind.NOT_FOUND,
                        "server " + self + " no longer has its capture of " + Shard.label(request.shard()));
            }
            return stream.read(request.batch(), request.wanted());
        });
    }

    private boolean hold(Order order) {
        Group group = led(order.shard()).group();
        holds.put(
                key(order.id(), order.shard()),
                Waiting.result(group.holdCommits(Duration.ofMillis(order.limitMillis()))));
        return true;
    }

    private Released release(Order order) {
        String key = key(order.id(), order.shard());
        Group.Hold hold = holds.remove(key);
        if (hold == null) {
            throw Waiting.unavailable("server " + self + " no longer holds " + Shard.label(order.shard()));
        }
        StateMachine.Snapshot state = Waiting.result(hold.release());
        Copy copy = led(order.shard());
        List<HashCode> backlog = List.copyOf(state.chunks());
        Runnable unpin = backlog.isEmpty() ? () -> {} : copy.chunks().pin(backlog);
        var stream = new ChunkStream();
        streams.put(key, stream);
        var _ = calls.background(() -> {
            try {
                stream.write(
                        state instanceof ShardMachine.Captured shard ? shard.state()::writeTo : state,
                        Lists.transform(backlog, HashCode::toString));
            } finally {
                unpin.run();
                // The last read may be repeated, which needs the stream and not the state.
                CompletableFuture.delayedExecutor(ChunkStream.PATIENCE.toSeconds(), TimeUnit.SECONDS)
                        .execute(() -> streams.remove(key));
            }
        });
        CopyReport report = copy.report();
        return new Released(
                new Backup.Capture(order.shard(), self, report.term(), report.used(), copy.heapBytes()),
                state instanceof CatalogMachine.Entry whole ? listing(whole.delta()) : null);
    }

    private boolean drop(Order order) {
        String key = key(order.id(), order.shard());
        Group.Hold hold = holds.remove(key);
        if (hold != null) {
            hold.cancel();
        }
        ChunkStream stream = streams.remove(key);
        if (stream != null) {
            stream.abandon("the backup was given up");
        }
        return true;
    }

    private Copy led(int shard) {
        Copy copy = copies.get(shard);
        if (copy == null || !self.equals(copy.leader()) || (shard != Shard.CATALOG && copy.host() == null)) {
            throw Waiting.unavailable("server " + self + " does not lead " + Shard.label(shard));
        }
        return copy;
    }

    private static Listing listing(Catalog catalog) {
        return new Listing(
                List.copyOf(catalog.shards().rows().keySet()), catalog.connectors(), RestoreMark.isUnfinished(catalog));
    }

    private static String key(String id, int shard) {
        return id + "/" + shard;
    }
}
