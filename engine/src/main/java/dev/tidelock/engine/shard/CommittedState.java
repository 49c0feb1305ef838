package dev.tidelock.engine.shard;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.tidelock.engine.Engine;
import dev.tidelock.engine.KeptTakes;
import dev.tidelock.engine.Overflow;
import dev.tidelock.engine.Quarters;
import dev.tidelock.engine.ShardState;
import dev.tidelock.engine.StoredPart;
import dev.tidelock.engine.Turn;
import dev.tidelock.engine.store.BackupReader;
import dev.tidelock.engine.store.PartStore;
import dev.tidelock.engine.store.RecordReader;
import dev.tidelock.engine.store.Spill;
import dev.tidelock.engine.store.Store;
import dev.tidelock.engine.store.Weight;
import dev.tidelock.model.Part;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A copy's committed state. */
public final class CommittedState implements ShardState {
    private final Store store;
    private final Spill spill;

    private CommittedState(Store store, Spill spill) {
        this.spill = spill;
        this.store = store;
    }

    public static ShardState empty(int shard) {
        return empty(shard, Overflow.NONE);
    }

    public static ShardState empty(int shard, Overflow overflow) {
        return new CommittedState(new Store(shard), new Spill(overflow));
    }

    public static ShardState restore(InputStream snapshot) throws IOException {
        return restore(snapshot, Overflow.NONE);
    }

    public static ShardState restore(InputStream snapshot, Overflow overflow) throws IOException {
        Spill spill = new Spill(overflow);
        return new CommittedState(Store.readFrom(snapshot, spill), spill);
    }

    @Override
    public void apply(ByteString record) {
        RecordReader.read(record, store::apply);
        spill.review(store, record.size());
    }

    @Override
    public void applyOwn(Turn turn) {
        requireNonNull(((TurnResult) turn).written()).replay(store::apply);
        spill.review(store, requireNonNull(turn.record()).size());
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
        return store.copy()::writeTo;
    }

    @Override
    public Loader load() {
        var reader = new BackupReader(store.shard(), spill);
        return new Loader() {
            @Override
            public void add(ByteString piece) throws IOException {
                reader.add(piece);
            }

            @Override
            public ShardState finish(long backupTerm) throws IOException {
                return new CommittedState(reader.finish(store, backupTerm), spill);
            }
        };
    }

    @Override
    public Engine lead(long term, long nowNanos, Quarters quarters) {
        return new Leader(store.copy(), store.skippedTerms() + term, nowNanos, quarters);
    }
}
