package dev.tidelock.cluster.shard.state;

import static dev.tidelock.cluster.shard.state.ShardFormat.ENGINE_RECORD;
import static dev.tidelock.cluster.shard.state.ShardFormat.FACT_RECORD;
import static dev.tidelock.cluster.shard.state.ShardFormat.LOAD_RECORD;
import static dev.tidelock.cluster.shard.state.ShardFormat.OLD_FACT_RECORD;

import com.google.common.collect.ImmutableSet;
import com.google.common.hash.HashCode;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tidelock.automaton.cel.Expression;
import dev.tidelock.automaton.cel.Expressions;
import dev.tidelock.automaton.search.Automaton;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.shard.chunk.CopyChunks;
import dev.tidelock.engine.Chunk;
import dev.tidelock.engine.Engine;
import dev.tidelock.engine.PartId;
import dev.tidelock.engine.ShardState;
import dev.tidelock.engine.SpillSpace;
import dev.tidelock.engine.StoredPart;
import dev.tidelock.engine.Turn;
import dev.tidelock.engine.UnbuildablePartException;
import dev.tidelock.engine.shard.CommittedState;
import dev.tidelock.model.Fragment;
import dev.tidelock.net.Bugs;
import dev.tidelock.net.environment.Threads;
import dev.tidelock.net.environment.Time;
import dev.tidelock.replication.Chunks;
import dev.tidelock.replication.StateMachine;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** One copy of a shard: the engine's durable state, and the {@link ShardFacts} beside it. */
public final class ShardMachine implements StateMachine {
    /** Hears of this copy's terms as leader, on the apply thread. */
    public interface Leading {
        /** Any thread may call {@code records}, which gives what to append for each turn, in their order. */
        void began(long term, long restartTerm, Engine engine, TermFacts facts, Function<Turn, byte[]> records);

        void ended();

        /** See {@link StateMachine#mayBeReplaced}, also for the thread. */
        void mayEnd(List<String> others);
    }

    /** The parts and the facts, at one moment. */
    public record Holdings(HeldParts held, ShardFacts facts) {
        public List<StoredPart> parts() {
            return held.stream().toList();
        }

        /** Those of the connectors that {@linkplain HeldParts#differingFrom differ from} the catalog. */
        public List<StoredPart> partsInQuestion(Catalog catalog) {
            return held.differingFrom(catalog).stream()
                    .flatMap(name -> held.of(name).stream())
                    .toList();
        }

        public long lastOrder(String connector) {
            return facts.lastOrder(connector);
        }
    }

    /** A backup takes only the state, since the facts name versions of this cluster's catalog. */
    public record Captured(ShardFacts facts, int level, ShardState.Snapshot state) implements Snapshot {
        @Override
        public void writeTo(OutputStream output) throws IOException {
            ShardFormat.writeHeader(facts, level, output);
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
    private final IntSupplier level;
    private final Backlog backlog = new Backlog();

    private ShardFacts facts = ShardFacts.NONE;

    /** Without the backlog; see {@link #current}. */
    private ShardState state;

    /** The next record has the effects of an order, which may add a part or free its memory, so it does not wait. */
    private boolean ordered;

    /** The turns of this term whose records have yet to commit. */
    private Queue<Turn> ownTurns = new ConcurrentLinkedQueue<>();

    /** As of the last call of {@link #holdings}. */
    private HeldParts held;

    // Each is asked for often, and so is kept until the next record.
    private @Nullable Holdings holdings;
    private @Nullable Set<Chunk> listedChunks;

    private volatile long chunkBytes;

    private Load load = new Load();
    private PooledPartMemory partMemory = new PooledPartMemory();
    private volatile boolean used;
    private volatile long installs;
    private volatile long appliedBytes;

    @SuppressWarnings("unused") // The collector would take what only a takeover needs.
    private volatile Set<Expression> rehearsedExpressions = Set.of();

    /** {@code level} gives that of the formats which every member reads. */
    public ShardMachine(
            int shard, IntSupplier level, Leading leading, Feeds feeds, SpillSpace spillSpace, CopyChunks chunks) {
        this.level = level;
        this.chunks = chunks;
        this.spillSpace = spillSpace;
        this.leading = leading;
        this.feeds = feeds;
        state = CommittedState.empty(shard, spillSpace, chunks);
        held = HeldParts.none(shard);
    }

    /** Why a piece that has been applied did not count; null if it did. */
    public synchronized @Nullable String objectionTo(Load.Piece piece) {
        return facts.loadedStamp() == piece.stamp() ? null : load.objectionTo(piece);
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
            held = held.with(current().takeChangedParts());
            holdings = new Holdings(held, facts);
        }
        return holdings;
    }

    public synchronized RevisionReport revisionReport() {
        return new RevisionReport(current().knownRevisions(), facts);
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
        chunkBytes = listed.stream().mapToLong(Chunk::itemBytes).sum();
        return hashes(listed);
    }

    /** Roughly what a new copy must fetch, as of the last call of {@link #chunks}. It does not wait. */
    public long chunkBytes() {
        return chunkBytes;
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
            case OLD_FACT_RECORD, FACT_RECORD -> {
                facts = facts.with(ShardFormat.readFact(kind, record));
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
        ShardState whole = piece.stamp() > facts.loadedStamp() ? load.add(piece, current()) : null;
        if (whole != null) {
            feeds.endAll();
            state = whole;
            held = held.afresh();
            facts = facts.with(new ShardFact.Loaded(piece.stamp()));
            whole.parts().forEach(part -> facts = facts.with(new ShardFact.Order(part.connector(), piece.stamp())));
            used = true;
        }
    }

    @Override
    public synchronized boolean canSnapshot() {
        return !load.isUnderWay();
    }

    @Override
    public synchronized Snapshot snapshot() {
        return new Captured(facts, level.getAsInt(), current().snapshot());
    }

    @Override
    public synchronized void restore(InputStream snapshot) throws IOException {
        feeds.endAll();
        noteChange();
        facts = ShardFormat.readHeader(snapshot);
        used = !facts.isUnused();
        backlog.clear();
        load = new Load();
        state = CommittedState.restore(snapshot, spillSpace, chunks);
        held = held.afresh();
        Set<HashCode> listed = hashes(state.chunks());
        if (!listed.isEmpty()) {
            chunks.noteRestore(listed);
        }
        installs = state.installs();
    }

    @Override
    public Set<HashCode> chunksOf(InputStream snapshot) throws IOException {
        var _ = ShardFormat.readHeader(snapshot);
        return hashes(CommittedState.chunksOf(snapshot));
    }

    @Override
    public CompletableFuture<Boolean> gather(List<HashCode> missing, long index) {
        return chunks.gather(missing, index);
    }

    /** Runs a turn of an engine on a copy of the state, and throws both away. It keeps the compiled expressions. Any thread. */
    public void warmUp() {
        Engine engine;
        List<Fragment> fragments;
        synchronized (this) {
            engine = state.rehearse(Time.loopNanos(), facts::isHalted);
            fragments = state.rehearsedFragments();
        }
        engine.attach(new BriefHost());
        var _ = engine.turn(Time.loopNanos());
        // That turn has built no automaton for a fragment that waits to hear from its neighbours.
        rehearsedExpressions = fragments.stream()
                .flatMap(fragment -> Automaton.compileExpressions(fragment).stream())
                .collect(ImmutableSet.toImmutableSet());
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
        var termFacts = new TermFacts(facts);
        Engine engine = lead(term, termFacts);
        vacantSinceNanos.ifPresent(engine::noteVacancy);
        leading.began(term, restartTerm, engine, termFacts, turn -> {
            byte[] record = ShardFormat.engineRecord(turn);
            if (record.length > 0) {
                turns.add(turn.recordOnly());
            }
            return record;
        });
    }

    /** Starts an engine without the parts that are halted, and without those that cannot be built. */
    private Engine lead(long term, TermFacts termFacts) {
        Set<PartId> unbuildable = new HashSet<>();
        while (true) {
            try {
                return current()
                        .lead(
                                term,
                                Time.loopNanos(),
                                partMemory,
                                part -> unbuildable.contains(part)
                                        || termFacts.latest().isHalted(part));
            } catch (UnbuildablePartException e) {
                if (!unbuildable.add(e.part())) {
                    throw e;
                }
                Bugs.report("A connector could not be started", e);
            }
        }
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
        long heardNanos = Time.loopNanos();
        backlog.add(bytes, () -> {
            state.noteTime(heardNanos);
            application.run();
        });
    }
}
