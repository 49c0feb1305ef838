package dev.tidelock.engine.shard;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import dev.tidelock.engine.Chunk;
import dev.tidelock.engine.ChunkSink;
import dev.tidelock.engine.Engine;
import dev.tidelock.engine.KeptTakes;
import dev.tidelock.engine.KnownRevisions;
import dev.tidelock.engine.PartId;
import dev.tidelock.engine.PartMemory;
import dev.tidelock.engine.ShardState;
import dev.tidelock.engine.SpillSpace;
import dev.tidelock.engine.StoredPart;
import dev.tidelock.engine.Turn;
import dev.tidelock.engine.store.BackupReader;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.PartStore;
import dev.tidelock.engine.store.RecordReader;
import dev.tidelock.engine.store.Spill;
import dev.tidelock.engine.store.Store;
import dev.tidelock.engine.store.Weight;
import dev.tidelock.model.Fragment;
import dev.tidelock.model.Part;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A copy's committed state. */
public final class CommittedState implements ShardState {
    private static final int REHEARSED_PARTS = 256;

    private final Store store;
    private final Spill spill;
    private final ChunkSink sink;
    private final ChunkIndex chunks;
    private OptionalLong heardNanos = OptionalLong.empty();

    private CommittedState(Store store, Spill spill, ChunkSink sink) {
        this.sink = sink;
        this.spill = spill;
        this.store = store;
        store.follow();
        chunks = new ChunkIndex(store);
    }

    public static ShardState empty(int shard) {
        return empty(shard, SpillSpace.NONE);
    }

    public static ShardState empty(int shard, SpillSpace spillSpace) {
        return empty(shard, spillSpace, ChunkSink.NONE);
    }

    public static ShardState empty(int shard, SpillSpace spillSpace, ChunkSink sink) {
        return new CommittedState(new Store(shard), new Spill(spillSpace), sink);
    }

    public static ShardState restore(InputStream snapshot) throws IOException {
        return restore(snapshot, SpillSpace.NONE);
    }

    public static ShardState restore(InputStream snapshot, SpillSpace spillSpace) throws IOException {
        return restore(snapshot, spillSpace, ChunkSink.NONE);
    }

    public static ShardState restore(InputStream snapshot, SpillSpace spillSpace, ChunkSink sink) throws IOException {
        Spill spill = new Spill(spillSpace);
        return new CommittedState(Store.readFrom(snapshot, spill, sink), spill, sink);
    }

    /** What the snapshot would list once restored. */
    public static Set<Chunk> chunksOf(InputStream snapshot) throws IOException {
        return Store.chunksOf(snapshot);
    }

    @Override
    public void apply(ByteString record) {
        RecordReader.read(record, store::valueAt, this::applyEffect);
        spill.review(store, record.size());
    }

    @Override
    public void applyOwn(Turn turn) {
        requireNonNull(((TurnResult) turn).written()).replay(this::applyEffect);
        spill.review(store, requireNonNull(turn.record()).size());
    }

    @Override
    public void noteTime(long nanos) {
        heardNanos = OptionalLong.of(nanos);
    }

    private void applyEffect(Effect effect) {
        spill.apply(store, effect, sink);
        if (effect instanceof Effect.Tally tally) {
            store.noteHeard(tally, heardNanos);
        }
    }

    @Override
    public Set<Chunk> chunks() {
        return chunks.all();
    }

    @Override
    public List<String> holdersOf(Predicate<Chunk> wanted) {
        return store.holdersOf(wanted);
    }

    @Override
    public long installs() {
        return store.installs();
    }

    @Override
    public List<StoredPart> parts() {
        return store.parts().stream().map(CommittedState::describe).toList();
    }

    @Override
    public Map<String, List<StoredPart>> takeChangedParts() {
        return Maps.toMap(
                store.takeRestaged(),
                connector ->
                        store.partsOf(connector).map(CommittedState::describe).toList());
    }

    @Override
    public KnownRevisions knownRevisions() {
        return new RevisionScan(store);
    }

    @Override
    public long heapBytes() {
        return Weight.of(store);
    }

    private static StoredPart describe(PartStore stored) {
        Part part = stored.part();
        StoredPart.State state = switch (stored.stage()) {
            case RUNNING -> StoredPart.State.RUNNING;
            case PAUSED, FROZEN -> StoredPart.State.FROZEN;
            case FILLING, STOCKED, LEFT, DISCARDED -> StoredPart.State.IDLE;
        };
        return new StoredPart(
                part.connector(),
                part.deployment(),
                part.shard(),
                stored.location().moves(),
                state);
    }

    @Override
    public @Nullable KeptTakes takes(String connector, String port, String client) {
        return LedgerTakes.find(store, connector, port, client);
    }

    @Override
    public Snapshot snapshot() {
        Store copy = store.copy();
        return new Snapshot() {
            @Override
            public void writeTo(OutputStream out) throws IOException {
                copy.writeTo(out);
            }

            @Override
            public Set<Chunk> chunks() {
                return copy.chunks();
            }

            @Override
            public long heapBytes() {
                return copy.parts().stream().mapToLong(Weight::ofEnded).sum();
            }
        };
    }

    @Override
    public Loader load() {
        var reader = new BackupReader(store.shard(), spill, sink);
        return new Loader() {
            @Override
            public void add(ByteString piece) throws IOException {
                reader.add(piece);
            }

            @Override
            public ShardState finish(long backupTerm) throws IOException {
                return new CommittedState(reader.finish(store, backupTerm), spill, sink);
            }
        };
    }

    @Override
    public Engine lead(long term, long nowNanos, PartMemory partMemory, Predicate<PartId> halted) {
        return new Leader(store.copyForLeader(), store.skippedTerms() + term, nowNanos, partMemory, halted);
    }

    @Override
    public Engine rehearse(long nowNanos, Predicate<PartId> halted) {
        return new Leader(
                store.copyOfLatest(REHEARSED_PARTS),
                store.skippedTerms() + 1,
                nowNanos,
                PartMemory.WITHOUT_EXCESS,
                halted);
    }

    @Override
    public List<Fragment> rehearsedFragments() {
        return store.latestParts(REHEARSED_PARTS).stream()
                .flatMap(stored -> stored.part().fragments().stream())
                .toList();
    }
}
