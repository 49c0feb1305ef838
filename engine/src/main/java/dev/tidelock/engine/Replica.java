package dev.tidelock.engine;

import com.google.protobuf.ByteString;
import dev.tidelock.engine.store.RecordReader;
import dev.tidelock.engine.store.Store;

/** A copy's committed state. */
final class Replica implements ShardState {
    private final Store store;

    Replica(Store store) {
        this.store = store;
    }

    @Override
    public void apply(ByteString record) {
        RecordReader.read(record, store::apply);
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
    public Snapshot snapshot() {
        return store.copy()::writeTo;
    }

    @Override
    public Engine lead(long term, long nowNanos) {
        return new Leader(store.copy(), term, nowNanos);
    }
}
