package dev.tidelock.cluster.memory;

import dev.tidelock.engine.Pool;
import dev.tidelock.net.environment.Time;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Pool} for network threads, which hold its memory through {@link Claim}s and never wait. Each change takes a lock, so
 * callers leave small requests uncounted.
 */
public final class SharedPool {
    /** A client that has made no progress for so long has stalled. */
    public static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final LongSupplier clock;

    // Guarded by this.
    private final Pool pool;
    private final Map<String, Long> bytesByOwner = new HashMap<>();
    private final List<Runnable> untold = new ArrayList<>();
    private LongConsumer onUse = _ -> {};
    private @Nullable Claim asker;
    private long nextSearchNanos = Long.MIN_VALUE;

    private volatile long usedBytes;

    public SharedPool(LongSupplier limit) {
        this(limit, Time::nanos);
    }

    public SharedPool(LongSupplier limit, LongSupplier clock) {
        this.pool = new Pool(limit);
        this.clock = clock;
    }

    /**
     * A pool for holders that cannot be turned away before they hold, and that something else bounds. It has whatever this one's
     * own holders leave, but takes at most half from those.
     */
    public SharedPool upToHalf() {
        Claim half = new Claim();
        AtomicLong countedBytes = new AtomicLong();
        SharedPool inner = new SharedPool(() -> Math.max(0, limitBytes() - usedBytes + countedBytes.get()), clock);
        inner.onUse = bytes -> {
            countedBytes.set(Math.min(bytes, limitBytes() / 2));
            half.hold(countedBytes.get());
        };
        return inner;
    }

    public long usedBytes() {
        return usedBytes;
    }

    public long limitBytes() {
        return pool.limitBytes();
    }

    /** Whether anybody may grow. It takes no lock. */
    public boolean isAmple() {
        return usedBytes <= limitBytes() / 4 * 3;
    }

    public synchronized long bytesOf(String owner) {
        return bytesByOwner.getOrDefault(owner, 0L);
    }

    /** Those that the change evicts hear of it once the lock is free. */
    private boolean change(BooleanSupplier change) {
        boolean result;
        List<Runnable> evicted;
        synchronized (this) {
            result = change.getAsBoolean();
            evicted = List.copyOf(untold);
            untold.clear();
        }
        evicted.forEach(Runnable::run);
        return result;
    }

    /** What one connection, stream or request holds. Once it has been evicted it gets nothing more. */
    public class Claim implements Pool.Evictable {
        private final Runnable onEvicted;
        private String owner = "";
        private long bytes;
        private long waitingSinceNanos;
        private boolean evicted;

        /** For one that is never evicted. */
        public Claim() {
            this(() -> {});
        }

        /** {@code onEvicted} is run on any thread, must not block, and must have the memory dropped. */
        public Claim(Runnable onEvicted) {
            this.onEvicted = onEvicted;
        }

        /**
         * Holds so much in place of what it has, if the rule of fairness allows that. Stalled claims make way.
         *
         * @param newOwner its connector, or empty
         * @param holderBytes what counts as its own for that rule
         */
        public final boolean tryHold(String newOwner, long holderBytes, long newBytes) {
            return change(() -> {
                if (!evicted) {
                    evictOthers(shortfallBytes(newOwner, holderBytes, newBytes - bytes));
                }
                if (evicted || shortfallBytes(newOwner, holderBytes, newBytes - bytes) > 0) {
                    return false;
                }
                set(0);
                owner = newOwner;
                set(newBytes);
                return true;
            });
        }

        /** Counts what is there already. Past the limit, stalled claims make way. */
        public final void hold(long newBytes) {
            var _ = change(() -> {
                boolean grows = newBytes > bytes;
                set(evicted ? 0 : newBytes);
                evictOthers(grows ? usedBytes - limitBytes() : 0);
                return true;
            });
        }

        public final boolean mayGrow() {
            synchronized (SharedPool.this) {
                return pool.allows(bytesOf(owner), bytes, 0);
            }
        }

        /** It waits for its client from now on, and may be evicted if that stalls. To be called again at each progress. */
        public final void awaitClient() {
            synchronized (SharedPool.this) {
                waitingSinceNanos = clock.getAsLong();
                nextSearchNanos = Long.MIN_VALUE;
                if (!evicted) {
                    pool.watch(this);
                }
            }
        }

        /** Ends {@link #awaitClient}, and returns whether it still has its memory. */
        public final boolean keep() {
            synchronized (SharedPool.this) {
                pool.unwatch(this);
                return !evicted;
            }
        }

        public void release() {
            synchronized (SharedPool.this) {
                pool.unwatch(this);
                set(0);
                owner = "";
            }
        }

        @Override
        public final long stalledSinceNanos(long nowNanos) {
            return asker == null || equals(asker) ? NOT_STALLED : stalledSinceNanos(waitingSinceNanos, nowNanos, asker);
        }

        @Override
        public long evict() {
            long freedBytes = bytes;
            evicted = true;
            pool.unwatch(this);
            set(0);
            untold.add(onEvicted);
            return freedBytes;
        }

        /** Under the pool's lock, on any thread. It has awaited its client since the first time, and the rival needs room. */
        protected long stalledSinceNanos(long sinceNanos, long nowNanos, Claim rival) {
            return nowNanos - sinceNanos >= PATIENCE_NANOS ? sinceNanos : NOT_STALLED;
        }

        /** Under the pool's lock, on any thread. */
        protected void changed(long moreBytes) {}

        /** An owner counts with what it asks for, so large claims leave room for small ones. */
        private long shortfallBytes(String newOwner, long holderBytes, long moreBytes) {
            return pool.shortfallBytes(newOwner.isEmpty() ? 0 : bytesOf(newOwner) + moreBytes, holderBytes, moreBytes);
        }

        private void evictOthers(long lackingBytes) {
            if (lackingBytes > 0 && clock.getAsLong() >= nextSearchNanos) {
                asker = this;
                if (!pool.evict(lackingBytes, clock.getAsLong())) {
                    nextSearchNanos = clock.getAsLong() + PATIENCE_NANOS / 100;
                }
                asker = null;
            }
        }

        private void set(long newBytes) {
            long moreBytes = newBytes - bytes;
            bytes = newBytes;
            pool.add(moreBytes);
            usedBytes = pool.usedBytes();
            onUse.accept(usedBytes);
            if (!owner.isEmpty() && moreBytes != 0) {
                bytesByOwner.merge(owner, moreBytes, (held, more) -> held + more == 0 ? null : held + more);
            }
            changed(moreBytes);
        }
    }
}
