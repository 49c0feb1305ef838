package dev.tidelock.engine.part;

import dev.tidelock.engine.Pool;
import dev.tidelock.engine.turn.Context;

/**
 * Something in a {@link Budget} that steps fill, and that can be held back: a buffer, a cell, a table, or a client's kept
 * outcomes. Its owner calls {@link #weigh} after each change, and lets nothing in while it {@link #isOverLimit}.
 */
public abstract class Occupant {
    protected final Account.Use use;

    private final Context context;
    private long heapBytes;
    private long progressNanos;
    private boolean overLimit;

    @SuppressWarnings("this-escape") // The account only lists it.
    protected Occupant(LivePart part, Budget.Kind kind) {
        this.context = part.context;
        this.use = part.account.of(kind);
        use.join(this);
    }

    /** {@link #isOverLimit} has changed, although the occupant's contents have not. */
    protected abstract void reviewed();

    /** Whether it may grow. An occupant with a limit of its own adds that. */
    protected boolean hasRoom() {
        return use.allows(heapBytes);
    }

    /** It can grow by at least so much, and still {@linkplain #hasRoom have room}. That may be negative. */
    public long roomBytes() {
        return use.roomBytes(heapBytes);
    }

    public final long heapBytes() {
        return heapBytes;
    }

    public final boolean isOverLimit() {
        return overLimit;
    }

    /** Whether it may not even grow in order to shrink later. */
    public final boolean isFarOverLimit() {
        return overLimit && use.isOverdrawn();
    }

    /** Returns whether {@link #isOverLimit} has changed. */
    public final boolean weigh(long newHeapBytes) {
        if (newHeapBytes < heapBytes || heapBytes == 0) {
            progressNanos = context.nowNanos;
        }
        use.add(newHeapBytes - heapBytes);
        heapBytes = newHeapBytes;
        return judge();
    }

    /** The occupant is gone, and must be empty. */
    public void close() {
        use.leave(this);
    }

    final void rejudge() {
        if (judge()) {
            reviewed();
        }
    }

    /** It has been held back for a moment. */
    void relieve() {
        rejudge();
    }

    private boolean judge() {
        if (hasRoom() != overLimit) {
            return false;
        }
        overLimit = !overLimit;
        use.setHeldBack(this, overLimit);
        return true;
    }

    /**
     * One whose contents can go to the disk. It counts as stalled since it last shrank. {@link #evict} may be called again before
     * the disk has answered, and must then return what is on its way.
     */
    public abstract static class Paged extends Occupant implements Pool.Evictable {
        protected Paged(LivePart part, Budget.Kind kind) {
            super(part, kind);
        }

        @Override
        public long stalledSinceNanos(long nowNanos) {
            return heapBytes() == 0 ? NOT_STALLED : super.progressNanos;
        }

        /** Others may never free what it waits for, so it makes its own room. */
        @Override
        final void relieve() {
            rejudge();
            if (heapBytes() > 0 && !use.allows(heapBytes())) {
                var _ = evict();
            }
        }
    }
}
