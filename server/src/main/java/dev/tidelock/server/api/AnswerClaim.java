package dev.tidelock.server.api;

import static dev.tidelock.cluster.memory.SharedPool.PATIENCE_NANOS;

import dev.tidelock.cluster.memory.SharedPool;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Room in the pool of answers for one large answer at a time, from before it is made until it is written. All of a
 * connection's claims count as one holder. It belongs to that connection's thread.
 */
public final class AnswerClaim extends SharedPool.Claim {
    /** For an answer that may be unread although its connection moves. */
    private static final long LONGEST_WRITE_NANOS = TimeUnit.MINUTES.toNanos(1);

    private final Outlet outlet;
    private final BooleanSupplier mayBeUnread;
    private long heldBytes;

    /**
     * Both functions are called on any thread.
     *
     * @param mayBeUnread false if the answer is known to wait only for its turn on the connection
     */
    public AnswerClaim(SharedPool answers, Outlet outlet, BooleanSupplier mayBeUnread, Runnable onEvicted) {
        answers.super(onEvicted);
        this.outlet = outlet;
        this.mayBeUnread = mayBeUnread;
    }

    /** Whether an answer of this size may be made now, in place of any before. If not, ask again soon. */
    public boolean tryHold(String connector, long answerBytes) {
        if (answerBytes > heldBytes) {
            release();
            heldBytes = tryHold(connector, outlet.heldBytes.get(), answerBytes) ? answerBytes : 0;
        }
        return answerBytes <= heldBytes;
    }

    /** From now on the answer waits only for its client. One whose size could not be known before is counted here. */
    public void startWriting(long answerBytes) {
        heldBytes = Math.max(heldBytes, answerBytes);
        hold(heldBytes);
        awaitClient();
    }

    /** It is called after every answer, and takes no lock for a small one. */
    @Override
    public void release() {
        if (heldBytes > 0) {
            heldBytes = 0;
            super.release();
        }
    }

    /** Nothing is gained by evicting an answer for another that would wait for the same connection. */
    @Override
    protected long stalledSinceNanos(long sinceNanos, long nowNanos, SharedPool.Claim rival) {
        long writingNanos = nowNanos - sinceNanos;
        boolean still = writingNanos >= PATIENCE_NANOS && !outlet.hasMovedWithin(PATIENCE_NANOS, nowNanos);
        boolean stalled = mayBeUnread.getAsBoolean()
                ? still || writingNanos >= LONGEST_WRITE_NANOS
                : still && !(rival instanceof AnswerClaim other && outlet.equals(other.outlet));
        return stalled ? sinceNanos : NOT_STALLED;
    }

    @Override
    protected void changed(long moreBytes) {
        outlet.heldBytes.addAndGet(moreBytes);
    }
}
