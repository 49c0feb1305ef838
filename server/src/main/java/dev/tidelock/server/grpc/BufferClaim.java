package dev.tidelock.server.grpc;

import dev.tidelock.cluster.memory.SharedPool;
import java.util.function.LongSupplier;

/** Lets the pool of network buffers end a stream that may hold some. The buffers are counted together, so it holds nothing itself. */
final class BufferClaim extends SharedPool.Claim {
    /** What one stream holds is not known. If it is less than this, the excess grows, and with it the streams that go. */
    private static final int GUESSED_BYTES = 512 << 10;

    private final LongSupplier stalledSinceNanos;

    /** Both functions are called on any thread. The first may give {@link #NOT_STALLED}. */
    BufferClaim(SharedPool network, LongSupplier stalledSinceNanos, Runnable onEvicted) {
        network.super(onEvicted);
        this.stalledSinceNanos = stalledSinceNanos;
    }

    @Override
    protected long stalledSinceNanos(long sinceNanos, long nowNanos, SharedPool.Claim rival) {
        return stalledSinceNanos.getAsLong();
    }

    @Override
    public long evict() {
        return super.evict() + GUESSED_BYTES;
    }
}
