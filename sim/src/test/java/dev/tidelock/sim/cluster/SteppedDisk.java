package dev.tidelock.sim.cluster;

import dev.tidelock.engine.Chunk;
import dev.tidelock.engine.ChunkIo;
import dev.tidelock.model.Value;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;

/** A {@link Lockstep} cluster with a disk for chunks, which answers only in {@link #run}: between ticks, the latest call first. */
class SteppedDisk implements ChunkIo {
    final Lockstep cluster;
    final Deque<Runnable> calls = new ArrayDeque<>();
    boolean failing;
    boolean full;

    SteppedDisk(String definition, String placement) {
        this(new Lockstep(definition, placement));
    }

    SteppedDisk(Lockstep cluster) {
        this.cluster = cluster;
        attach();
    }

    @Override
    public long headBytes() {
        return 4 << 20;
    }

    @Override
    public void write(List<Value> items, Consumer<Chunk> written, Runnable failed) {
        calls.add(failing || full ? failed : () -> written.accept(cluster.chunks.write(items)));
    }

    @Override
    public void read(Chunk chunk, Consumer<List<Value>> loaded, Runnable failed) {
        calls.add(failing || !cluster.chunks.has(chunk) ? failed : () -> loaded.accept(cluster.chunks.read(chunk)));
    }

    final void attach() {
        cluster.shards().forEach(shard -> cluster.host(shard).machine.chunks = this);
    }

    void run(int ticks) {
        run(ticks, () -> {});
    }

    void run(int ticks, Runnable eachTick) {
        cluster.run(ticks, () -> {
            while (!calls.isEmpty()) {
                calls.removeLast().run();
            }
            eachTick.run();
        });
    }
}
