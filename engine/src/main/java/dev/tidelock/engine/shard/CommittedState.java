package dev.tidelock.engine.shard;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.tidelock.engine.Engine;
import dev.tidelock.engine.KeptTakes;
import dev.tidelock.engine.Quarters;
import dev.tidelock.engine.ShardState;
import dev.tidelock.engine.Turn;
import dev.tidelock.engine.store.RecordReader;
import dev.tidelock.engine.store.Store;
import java.io.IOException;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;

/** A copy's committed state. */
public final class CommittedState implements ShardState {
    private final Store store;

    private CommittedState(Store store) {
        this.store = store;
    }

    public static ShardState empty(int shard) {
        return new CommittedState(new Store(shard));
    }

    public static ShardState restore(InputStream snapshot) throws IOException {
        return new CommittedState(Store.readFrom(snapshot));
    }

    @Override
    public void apply(ByteString record) {
        RecordReader.read(record, store::apply);
    }

    @Override
    public void applyOwn(Turn turn) {
        requireNonNull(((TurnResult) turn).written()).replay(store::apply);
    }

    @Override
    public long installs() {
        return store.installs();
    }

    @Override
    public boolean hasPart(long deployment) {
        return store.hasPart(deployment);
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
    public Engine lead(long term, long nowNanos, Quarters quarters) {
        return new Leader(store.copy(), term, nowNanos, quarters);
    }
}
