package dev.tidelock.cluster.shard.state;

import com.google.common.collect.ImmutableSet;
import com.google.common.hash.HashCode;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tidelock.automaton.cel.Expressions;
import dev.tidelock.cluster.catalog.UnknownFormatException;
import dev.tidelock.cluster.shard.chunk.CopyChunks;
import dev.tidelock.cluster.shard.host.EngineHost;
import dev.tidelock.cluster.shard.host.Halts;
import dev.tidelock.engine.Chunk;
import dev.tidelock.engine.Engine;
import dev.tidelock.engine.KnownRevisions;
import dev.tidelock.engine.PartMemory;
import dev.tidelock.engine.ShardState;
import dev.tidelock.engine.SpillSpace;
import dev.tidelock.engine.StoredPart;
import dev.tidelock.engine.Turn;
import dev.tidelock.engine.shard.CommittedState;
import dev.tidelock.net.environment.Threads;
import dev.tidelock.replication.Chunks;
import dev.tidelock.replication.StateMachine;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One copy of a shard: the engine's durable state, and for each connector the version of the catalog at which it last
 * took an order. A record's first byte says which of the two it changes, or that it is a piece of a backup.
 */
public final class ShardMachine implements StateMachine {
    /** The first differs only in the engine's part, which tells the two apart itself. */
    private static final int SNAPSHOT_FORMAT = 2;

    private static final byte ENGINE_RECORD = 1;
    private static final byte FENCE_RECORD = 2;
    private static final byte LOAD_RECORD = 3;

    /** In place of a connector's name: the fence of the latest restore, which concerns the whole shard. */
    private static final String WHOLE_SHARD = "";

    /** Hears of this copy's terms as leader, on the apply thread. */
    public interface Leading {
        /** Any thread may call {@code records}, which gives what to append for each turn, in their order. The engine reads {@code fences}, which its host must keep up. */
        void began(
                long term, long restartTerm, Engine engine, Map<String, Long> fences, Function<Turn, byte[]> records);

        void ended();

        /** See {@link StateMachine#mayBeReplaced}, also for the thread. */
        void mayEnd(List<String> others);
    }

    /** The parts, and the version of the catalog at which each connector last took an order, at one moment. */
    public record Holdings(List<StoredPart> parts, Map<String, Long> fences) {
        /** See {@link ShardMachine#loadedStamp}. */
        public long loadedStamp() {
            return fence(WHOLE_SHARD);
        }

        public long fence(String connector) {
            return fences.getOrDefault(connector, 0L);
        }
    }

    /** A backup takes only the state, since the fences are versions of this cluster's catalog. */
    public record Captured(Map<String, Long> fences, ShardState.Snapshot state) implements Snapshot {
        @Override
        public void writeTo(OutputStream output) throws IOException {
            DataOutputStream header = new DataOutputStream(output);
            header.writeInt(SNAPSHOT_FORMAT);
            header.writeInt(fences.size());
            for (Map.Entry<String, Long> fence : fences.entrySet()) {
                header.writeUTF(fence.getKey());
                header.writeLong(fence.getValue());
            }
            state.writeTo(output);
        }

        @Override
        public Set<HashCode> chunks() {
            return hashes(state.chunks());
        }
    }

    private final Leading leading;
    private final Feeds feeds;
    private final SpillSpace spillSpace;
    private final CopyChunks chunks;
    private final Map<String, Long> fences = new HashMap<>();
    private final Backlog backlog = new Backlog();

    /** Without the backlog; see {@link #current}. */
    private ShardState state;

    /** The next record has the effects of an order, which may add a part or free its memory, so it does not wait. */
    private boolean ordered;

    /** The turns of this term whose records have yet to commit. */
    private Queue<Turn> ownTurns = new ConcurrentLinkedQueue<>();

    // Each is asked for every second and takes a walk over the whole state, so it is kept until the next record.
    private @Nullable Holdings holdings;
    private @Nullable Set<Chunk> listedChunks;

    private Load load = new Load();
    private PooledPartMemory partMemory = new PooledPartMemory();
    private volatile boolean used;
    private volatile long installs;
    private volatile long appliedBytes;

    public ShardMachine(int shard, Leading leading, Feeds feeds, SpillSpace spillSpace, CopyChunks chunks) {
        this.chunks = chunks;
        this.spillSpace = spillSpace;
        this.leading = leading;
        this.feeds = feeds;
        state = CommittedState.empty(shard, spillSpace, chunks);
    }

    public static byte[] engineRecord(Turn turn) {
        return Objects.requireNonNull(turn.record()).isEmpty() ? new byte[0] : turn.recordBehind(ENGINE_RECORD);
    }

    public static byte[] fenceRecord(String connector, long stamp) {
        byte[] name = connector.getBytes(StandardCharsets.UTF_8);
        return ByteBuffer.allocate(1 + Long.BYTES + name.length)
                .put(FENCE_RECORD)
                .putLong(stamp)
                .put(name)
                .array();
    }

    public static byte[] loadRecord(Load.Piece piece) {
        return piece.toRecord(LOAD_RECORD);
    }

    /** That of the latest piece which replaced the state, or 0. */
    public synchronized long loadedStamp() {
        return fences.getOrDefault(WHOLE_SHARD, 0L);
    }

    /** Why a piece that has been applied did not count; null if it did. */
    public synchronized @Nullable String objectionTo(Load.Piece piece) {
        return loadedStamp() == piece.stamp() ? null : load.objectionTo(piece);
    }

    /** Whether anything was ever deployed here. Any thread may ask. */
    public boolean used() {
        return used;
    }

    /** See {@link ShardState#installs}. Any thread may ask. */
    public long installs() {
        return installs;
    }

    /** Any thread may ask. */
    public long appliedBytes() {
        return appliedBytes;
    }

    public synchronized Holdings holdings() {
        if (holdings == null) {
            holdings = new Holdings(current().parts(), Map.copyOf(fences));
        }
        return holdings;
    }

    public synchronized KnownRevisions knownRevisions() {
        return current().knownRevisions();
    }

    /** Adds what a record says that has not been applied. */
    public static void addTo(KnownRevisions known, ByteBuffer record) {
        if (record.get() == ENGINE_RECORD) {
            known.add(UnsafeByteOperations.unsafeWrap(record));
        }
    }

    public synchronized long heapBytes() {
        return state.heapBytes();
    }

    @Override
    public void attach(Chunks files) {
        chunks.attach(files);
    }

    @Override
    public Set<HashCode> chunks() {
        Set<Chunk> listed;
        synchronized (this) {
            if (listedChunks == null) {
                listedChunks = current().chunks();
            }
            listed = listedChunks;
        }
        return hashes(listed);
    }

    /** See {@link ShardState#holdersOf}. */
    public synchronized List<String> holdersOf(Set<HashCode> hashes) {
        return current().holdersOf(chunk -> hashes.contains(chunk.hash()));
    }

    private static Set<HashCode> hashes(Set<Chunk> chunks) {
        return chunks.stream().map(Chunk::hash).collect(ImmutableSet.toImmutableSet());
    }

    @Override
    public synchronized void apply(ByteBuffer record) {
        noteChange();
        long total = appliedBytes + record.remaining();
        appliedBytes = total;
        byte kind = record.get();
        switch (kind) {
            case ENGINE_RECORD -> applyEngineRecord(record);
            case FENCE_RECORD -> {
                long stamp = record.getLong();
                fences.put(StandardCharsets.UTF_8.decode(record).toString(), stamp);
                used = true;
                ordered = true;
            }
            case LOAD_RECORD -> applyPiece(Load.Piece.read(record));
            default -> throw new IllegalStateException("a record of kind " + kind + " needs a later release");
        }
        serveFeeds();
        installs = state.installs();
    }

    private synchronized void serveFeeds() {
        if (feeds.anyOpen()) {
            feeds.serve(current(), () -> Threads.VIRTUAL.execute(this::serveFeeds));
        }
    }

    private void applyPiece(Load.Piece piece) {
        ShardState whole = piece.stamp() > loadedStamp() ? load.add(piece, current()) : null;
        if (whole != null) {
            feeds.endAll();
            state = whole;
            fences.put(WHOLE_SHARD, piece.stamp());
            whole.parts().forEach(part -> fences.put(part.connector(), piece.stamp()));
            used = true;
        }
    }

    @Override
    public synchronized boolean canSnapshot() {
        return !load.isUnderWay();
    }

    @Override
    public synchronized Snapshot snapshot() {
        return new Captured(Map.copyOf(fences), current().snapshot());
    }

    @Override
    public synchronized void restore(InputStream snapshot) throws IOException {
        feeds.endAll();
        noteChange();
        Map<String, Long> restored = readFences(snapshot);
        fences.clear();
        fences.putAll(restored);
        used = !fences.isEmpty();
        backlog.clear();
        load = new Load();
        state = CommittedState.restore(snapshot, spillSpace, chunks);
        Set<HashCode> listed = hashes(state.chunks());
        if (!listed.isEmpty()) {
            chunks.noteRestore(listed);
        }
        installs = state.installs();
    }

    private static Map<String, Long> readFences(InputStream snapshot) throws IOException {
        DataInputStream header = new DataInputStream(snapshot);
        int format = header.readInt();
        if (format < 1 || format > SNAPSHOT_FORMAT) {
            throw new UnknownFormatException("a shard's snapshot", format, SNAPSHOT_FORMAT);
        }
        Map<String, Long> fences = new HashMap<>();
        for (int left = header.readInt(); left > 0; left--) {
            fences.put(header.readUTF(), header.readLong());
        }
        return fences;
    }

    @Override
    public Set<HashCode> chunksOf(InputStream snapshot) throws IOException {
        var _ = readFences(snapshot);
        return hashes(CommittedState.chunksOf(snapshot));
    }

    @Override
    public CompletableFuture<Boolean> gather(List<HashCode> missing, long index) {
        return chunks.gather(missing, index);
    }

    /** Runs a turn of an engine on a copy of the state, and throws both away. Any thread. */
    public void warmUp() {
        Engine engine;
        synchronized (this) {
            engine = state.lead(1, EngineHost.nowNanos(), PartMemory.ENDLESS, part -> Halts.isHalted(part, fences));
        }
        engine.attach(new BriefHost());
        var _ = engine.turn(EngineHost.nowNanos());
        // Even if no fragment here has an expression, those that it will be offered may.
        Expressions.warmUp();
    }

    @Override
    public void becameLeader(long term) {
        becameLeader(term, OptionalLong.empty(), 0);
    }

    @Override
    public synchronized void becameLeader(long term, OptionalLong vacantSinceNanos, long restartTerm) {
        feeds.endAll();
        Queue<Turn> turns = new ConcurrentLinkedQueue<>();
        ownTurns = turns;
        partMemory.close();
        partMemory = new PooledPartMemory();
        Map<String, Long> termFences = new HashMap<>(fences);
        Engine engine =
                Halts.lead(termFences, halted -> current().lead(term, EngineHost.nowNanos(), partMemory, halted));
        vacantSinceNanos.ifPresent(engine::noteVacancy);
        leading.began(term, restartTerm, engine, termFences, turn -> {
            byte[] record = engineRecord(turn);
            if (record.length > 0) {
                turns.add(turn.recordOnly());
            }
            return record;
        });
    }

    @Override
    public void mayBeReplaced(List<String> others) {
        leading.mayEnd(others);
    }

    @Override
    public void steppedDown() {
        synchronized (this) {
            ownTurns = new ConcurrentLinkedQueue<>();
            partMemory.close();
        }
        leading.ended();
    }

    private void noteChange() {
        holdings = null;
        listedChunks = null;
    }

    private ShardState current() {
        backlog.applyAll();
        return state;
    }

    @SuppressWarnings("ReferenceEquality") // The very array that this copy appended.
    private void applyEngineRecord(ByteBuffer record) {
        Turn own = ownTurns.poll();
        if (own != null && own.recordBehind(ENGINE_RECORD) == record.array()) {
            applyLater(record.remaining(), () -> state.applyOwn(own));
        } else {
            ByteString bytes = UnsafeByteOperations.unsafeWrap(
                    record.array(), record.arrayOffset() + record.position(), record.remaining());
            applyLater(bytes.size(), () -> state.apply(bytes));
        }
        if (ordered) {
            ordered = false;
            backlog.applyAll();
        }
    }

    private void applyLater(int bytes, Runnable application) {
        long heardNanos = EngineHost.nowNanos();
        backlog.add(bytes, () -> {
            state.noteTime(heardNanos);
            application.run();
        });
    }
}
