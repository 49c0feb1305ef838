package dev.tidelock.sim.cluster;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.tidelock.engine.Chunk;
import dev.tidelock.engine.ChunkIo;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.Items;
import dev.tidelock.model.Value;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** The leaders' way to {@link ChunkFiles}, which is slow and fails at times. Chunks are tiny, so that short buffers have some. */
final class ChunkDisk {
    private static final int CALLS_FOR_EACH_FAILURE = 10;

    /** More than one simulated item takes of the heap, and less than two. */
    private static final int OVER_ONE_ITEM_BYTES = 100;

    /** After so many, chunks may be large for a moment, so that the small ones are merged. */
    private static final int WRITES_FOR_EACH_MERGE = 16;

    private final World world;
    private final SplittableRandom random;
    private final boolean seals;

    /** The chunks that have been asked for, and not yet read with success. */
    private final Map<Chunk, Long> readsBegunNanos = new HashMap<>();

    /** The reads that the disk has yet to answer. */
    private final Multiset<Chunk> reading = HashMultiset.create();

    private long readAnsweredNanos = Long.MIN_VALUE;

    ChunkDisk(World world, SplittableRandom random, boolean maySeal) {
        this.world = world;
        this.random = random;
        this.seals = random.nextBoolean() && maySeal;
    }

    /** How long the disk has kept a leader waiting for that item. It is 0 unless the disk owes an answer now. */
    long readingNanos(Items items, long index) {
        long nowNanos = world.clock.nanos();
        return ChunkFiles.describe(items, index) instanceof Effect.AppendChunk sealed
                        && reading.contains(sealed.chunk())
                ? nowNanos - readsBegunNanos.getOrDefault(sealed.chunk(), nowNanos)
                : 0;
    }

    /** Whether it has had a read to do at any time since then. */
    boolean hasReadSince(long nanos) {
        return !reading.isEmpty() || readAnsweredNanos >= nanos;
    }

    ChunkIo connect(Consumer<Runnable> inputs) {
        long chunkBytes = random.nextBoolean() ? 1 : OVER_ONE_ITEM_BYTES;
        long slowestNanos = (random.nextInt(4) == 0 ? 100 : 3) * Clock.MILLISECOND;
        return new ChunkIo() {
            private long writes;
            private long largeUntilNanos = Long.MIN_VALUE;

            @Override
            public long chunkBytes() {
                return world.clock.nanos() < largeUntilNanos ? 20 * OVER_ONE_ITEM_BYTES : chunkBytes;
            }

            @Override
            public long headBytes() {
                return seals ? 1 : Long.MAX_VALUE;
            }

            @Override
            public void write(List<Value> items, Consumer<Chunk> written, Runnable failed) {
                if (++writes % WRITES_FOR_EACH_MERGE == 0) {
                    largeUntilNanos = world.clock.nanos() + 2 * slowestNanos;
                }
                answer("write", () -> {}, () -> written.accept(world.chunks.write(items)), failed);
            }

            @Override
            public void read(Chunk chunk, Consumer<List<Value>> loaded, Runnable failed) {
                readsBegunNanos.putIfAbsent(chunk, world.clock.nanos());
                reading.add(chunk);
                answer(
                        "read",
                        () -> {
                            reading.remove(chunk);
                            readAnsweredNanos = world.clock.nanos();
                        },
                        () -> {
                            readsBegunNanos.remove(chunk);
                            loaded.accept(world.chunks.read(chunk));
                        },
                        failed);
            }

            private void answer(String call, Runnable over, Runnable succeeded, Runnable failed) {
                boolean fails = random.nextInt(CALLS_FOR_EACH_FAILURE) == 0;
                if (fails) {
                    world.count("chunk's " + call + " fails");
                }
                world.clock.after(random.nextLong(slowestNanos), () -> {
                    over.run();
                    inputs.accept(fails ? failed : succeeded);
                });
            }
        };
    }
}
