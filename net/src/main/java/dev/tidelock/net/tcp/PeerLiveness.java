package dev.tidelock.net.tcp;

import dev.tidelock.net.WakingClock;
import java.util.concurrent.TimeUnit;

/**
 * The failure detector's view of one peer. Any bytes are a sign of life, and each side answers messages with some bytes
 * within a tick and a half: with a receipt, if it has nothing else to say. The loop owns all but what is volatile.
 */
final class PeerLiveness {
    private static final long BASE_PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(400);
    private static final long RECEIPT_AFTER_NANOS = WakingClock.TICK_NANOS / 2;
    private static final long LATEST_RECEIPT_NANOS = RECEIPT_AFTER_NANOS + WakingClock.TICK_NANOS;

    /** Closing loses messages, so a connection is kept for this long after its server is suspected. */
    private static final long HANG_UP_AFTER_NANOS = TimeUnit.MILLISECONDS.toNanos(800);

    private static final long NONE = Long.MIN_VALUE;

    private final WakingClock clock;
    private final Stalls ownStalls;
    private final Stalls peersStalls;
    private volatile long heardNanos = NONE;
    private long owingSinceNanos = NONE;
    private long awaitingSinceNanos = NONE;
    private long longestWaitNanos;

    PeerLiveness(WakingClock clock, Stalls ownStalls) {
        this.clock = clock;
        this.ownStalls = ownStalls;
        peersStalls = new Stalls(clock::now);
    }

    /** Any thread. */
    long suspectedFromNanos() {
        long heard = heardNanos;
        return heard == NONE ? 0 : clock.reaches(heard + patienceNanos());
    }

    boolean wasHeardWithin(long nanos) {
        return heardNanos != NONE && clock.now() - heardNanos < nanos;
    }

    /** Bytes have arrived. Receipts alone need no answer. */
    void heard(boolean needsAnswer) {
        long now = clock.now();
        heardNanos = now;
        if (awaitingSinceNanos != NONE) {
            longestWaitNanos = Math.max(longestWaitNanos, now - awaitingSinceNanos);
            awaitingSinceNanos = NONE;
        }
        if (needsAnswer && owingSinceNanos == NONE) {
            owingSinceNanos = now;
        }
    }

    void sent(boolean needsAnswer) {
        owingSinceNanos = NONE;
        if (needsAnswer && awaitingSinceNanos == NONE) {
            awaitingSinceNanos = clock.now();
        }
    }

    void lost() {
        heardNanos = NONE;
        owingSinceNanos = NONE;
        awaitingSinceNanos = NONE;
    }

    void tick() {
        peersStalls.note(longestWaitNanos - LATEST_RECEIPT_NANOS);
        longestWaitNanos = 0;
    }

    boolean isReceiptDue() {
        return owingSinceNanos != NONE && clock.now() - owingSinceNanos >= RECEIPT_AFTER_NANOS;
    }

    boolean hasFallenSilent() {
        return awaitingSinceNanos != NONE && clock.now() - awaitingSinceNanos > patienceNanos() + HANG_UP_AFTER_NANOS;
    }

    private long patienceNanos() {
        return peersStalls.patienceNanos(ownStalls.patienceNanos(BASE_PATIENCE_NANOS));
    }
}
