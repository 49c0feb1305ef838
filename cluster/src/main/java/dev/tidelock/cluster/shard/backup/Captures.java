package dev.tidelock.cluster.shard.backup;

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
import dev.tidelock.cluster.memory.MemoryPlan;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.rpc.Method;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.cluster.shard.copy.Copies;
import dev.tidelock.cluster.shard.copy.Copy;
import dev.tidelock.cluster.shard.copy.CopyReport;
import dev.tidelock.cluster.shard.state.ShardMachine;
import dev.tidelock.net.environment.Time;
import dev.tidelock.replication.Group;
import dev.tidelock.replication.StateMachine;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** A leader's side of a backup: it holds its commits, captures its state at the release, and keeps that while it is read. */
public final class Captures {
    /** A hold has ended by itself long before. */
    private static final Duration HOLDS_KEPT = Duration.ofMinutes(1);

    /** A quarter of what the {@link MemoryPlan} leaves unplanned. */
    private final long roomBytes = MemoryPlan.ofServer().heapBytes() / 32;

    // Roughly what a capture takes beside its state: for its buffers, and for each chunk that it pins.
    private static final long STREAM_BYTES = 256 << 10;
    private static final long NAME_BYTES = 200;

    /** Who leads a shard. */
    public record Leader(int shard, String server) {}

    /** About one shard in one attempt at a cut. A hold ends by itself after {@code limitMillis}. */
    public record Order(String id, int shard, long limitMillis) {}

    /** The listing is there for the catalog only. */
    public record Released(Backup.Capture capture, @Nullable Listing listing) {}

    /** What the captured catalog has.  */
    public record Listing(List<Integer> shards, List<String> connectors, boolean restoring, int level) {}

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
            .ticker(Time.TICKER)
            .expireAfterWrite(HOLDS_KEPT)
            .<String, Group.Hold>build()
            .asMap();
    private final Map<String, ChunkStream> streams = new ConcurrentHashMap<>();
    private final CaptureRoom room = new CaptureRoom(roomBytes, Time::nanos);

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
            room.noteRead(request.id());
            return stream.read(request.batch(), request.wanted());
        });
    }

    private boolean hold(Order order) {
        Group group = led(order.shard()).group();
        room.makeRoom(order.id());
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
        var stream = new ChunkStream();
        CaptureRoom.Place place = null;
        try {
            place = room.enter(order.id(), () -> stream.abandon("a later backup needed its memory"));
            return capture(order, Waiting.result(hold.release()), stream, place);
        } catch (RuntimeException e) {
            hold.cancel();
            stream.abandon("the backup was given up");
            if (place != null) {
                place.leave();
            }
            throw e;
        }
    }

    private Released capture(Order order, StateMachine.Snapshot state, ChunkStream stream, CaptureRoom.Place place) {
        String key = key(order.id(), order.shard());
        Copy copy = led(order.shard());
        List<HashCode> backlog = List.copyOf(state.chunks());
        place.weigh(STREAM_BYTES
                + NAME_BYTES * backlog.size()
                + (state instanceof ShardMachine.Captured data ? data.state().heapBytes() : 0));
        Runnable unpin = backlog.isEmpty() ? () -> {} : copy.chunks().pin(backlog);
        streams.put(key, stream);
        var _ = calls.background(() -> {
            try {
                stream.write(
                        state instanceof ShardMachine.Captured shard ? shard.state()::writeTo : state,
                        Lists.transform(backlog, HashCode::toString));
            } finally {
                unpin.run();
                place.leave();
                // The last read may be repeated, which needs the stream and not the state.
                Time.after(ChunkStream.PATIENCE, () -> streams.remove(key));
            }
        });
        CopyReport report = copy.report();
        return new Released(
                new Backup.Capture(
                        order.shard(),
                        self,
                        report.term(),
                        report.used(),
                        copy.heapBytes(),
                        MemoryPlan.ofServer().heapBytes()),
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

    /** A state that may have been rolled back is not saved, since a restore would hide that. */
    private Copy led(int shard) {
        Copy copy = copies.get(shard);
        if (copy == null || !self.equals(copy.leader()) || (shard != Shard.CATALOG && copy.openHost() == null)) {
            throw Waiting.unavailable("server " + self + " does not lead " + Shard.label(shard));
        }
        CatalogMachine catalog = copy.catalog();
        String stopped = catalog == null ? null : catalog.catalog().whyStopped();
        if (stopped != null) {
            throw new ClusterException(
                    ClusterException.Kind.REFUSED, "the catalog waits for " + CopyReport.operator(stopped));
        }
        return copy;
    }

    private static Listing listing(Catalog catalog) {
        return new Listing(
                List.copyOf(catalog.shards().rows().keySet()),
                catalog.connectors(),
                RestoreMark.isUnfinished(catalog),
                catalog.level());
    }

    private static String key(String id, int shard) {
        return id + "/" + shard;
    }
}
