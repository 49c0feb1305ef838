package dev.tidelock.server.grpc;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The memory of gRPC's network buffers. It reserves little more than has been in use at one time, so a limit on what is
 * in use also bounds what is reserved. Any thread.
 */
final class BufferPool extends PooledByteBufAllocator {
    /** One buffer keeps a whole chunk reserved, and the rest of that chunk serves only the threads of its arena. */
    private static final int ARENAS = 1;

    /** Chunks of 2 MiB, as in the pool that gRPC would make. */
    private static final int CHUNK_ORDER = 8;

    /** For each size and thread. Cached buffers do not count as in use. */
    private static final int CACHED_BUFFERS = 32;

    /** Adding up what is in use takes the pool's lock, so it is due once for this much that is allocated. */
    private static final int COUNT_EVERY_BYTES = 1 << 20;

    private final AtomicLong uncountedBytes = new AtomicLong();
    private final Runnable count;

    BufferPool(Runnable count) {
        super(true, 0, ARENAS, defaultPageSize(), CHUNK_ORDER, CACHED_BUFFERS, CACHED_BUFFERS, false);
        this.count = count;
    }

    @Override
    protected ByteBuf newDirectBuffer(int initialCapacity, int maxCapacity) {
        if (uncountedBytes.addAndGet(initialCapacity) >= COUNT_EVERY_BYTES) {
            uncountedBytes.set(0);
            count.run();
        }
        return super.newDirectBuffer(initialCapacity, maxCapacity);
    }
}
