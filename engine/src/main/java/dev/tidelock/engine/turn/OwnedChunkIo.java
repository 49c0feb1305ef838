package dev.tidelock.engine.turn;

import dev.tidelock.engine.Chunk;
import dev.tidelock.engine.ChunkIo;
import dev.tidelock.model.Value;
import java.util.List;
import java.util.function.Consumer;

/** Runs each answer of the host's disk for the {@link Owner} that asked. */
record OwnedChunkIo(ChunkIo disk, Owner owner) implements ChunkIo {
    @Override
    public long chunkBytes() {
        return disk.chunkBytes();
    }

    @Override
    public int chunkGrowth() {
        return disk.chunkGrowth();
    }

    @Override
    public long headBytes() {
        return disk.headBytes();
    }

    @Override
    public void write(List<Value> items, Consumer<Chunk> written, Runnable failed) {
        disk.write(items, owner.bindAnswer(written), owner.bind(failed));
    }

    @Override
    public void read(Chunk chunk, Consumer<List<Value>> loaded, Runnable failed) {
        disk.read(chunk, owner.bindAnswer(loaded), owner.bind(failed));
    }

    @Override
    public void readItems(List<Place> places, Consumer<List<Value>> loaded, Runnable failed) {
        disk.readItems(places, owner.bindAnswer(loaded), owner.bind(failed));
    }
}
