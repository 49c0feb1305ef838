package dev.tidelock.server.api;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Bounds the large answers that a server has made for its clients and not yet written. Room is reserved before an answer
 * is made. Requests never count here, since an answer may be what they wait for.
 *
 * <p>No connector gets more than it leaves for the others, and no connection more than half of that. While an answer
 * waits for room, clients that have stopped reading are shed.
 */
public final class AnswerBudget {
    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** For an answer that may be unread although its connection moves. */
    private static final long LONGEST_WRITE_NANOS = TimeUnit.MINUTES.toNanos(1);

    private static final long LOOK_EVERY_NANOS = PATIENCE_NANOS / 20;

    private final long limitBytes;
    private final LongSupplier clock;

    // Guarded by this.
    private final Map<String, Long> heldBytesAt = new HashMap<>();
    private final Set<Claim> beingWritten = new LinkedHashSet<>();
    private long heldBytes;
    private long lookedAtNanos;

    public AnswerBudget(long limitBytes) {
        this(limitBytes, System::nanoTime);
    }

    AnswerBudget(long limitBytes, LongSupplier clock) {
        this.limitBytes = limitBytes;
        this.clock = clock;
        lookedAtNanos = clock.getAsLong();
    }

    /**
     * Both functions are called on any thread.
     *
     * @param mayBeUnread false if the answer is known to wait only for its turn on the connection
     * @param shed must lead to the claim's release
     */
    public Claim claim(Outlet outlet, BooleanSupplier mayBeUnread, Runnable shed) {
        return new Claim(outlet, mayBeUnread, shed);
    }

    private synchronized boolean tryAdd(Claim claim, String connector, long bytes) {
        long hoardBytes = Math.max(heldBytesAt.getOrDefault(connector, 0L), 2 * claim.outlet.heldBytes);
        if (heldBytes > 0 && hoardBytes + bytes > limitBytes - heldBytes - bytes) {
            return false;
        }
        add(claim, connector, bytes);
        return true;
    }

    private synchronized void add(Claim claim, String connector, long bytes) {
        claim.connector = connector;
        claim.bytes += bytes;
        claim.outlet.heldBytes += bytes;
        heldBytes += bytes;
        heldBytesAt.merge(connector, bytes, (held, more) -> held + more == 0 ? null : held + more);
    }

    /** Returns whether the limit holds. */
    private synchronized boolean watch(Claim claim) {
        claim.writingSinceNanos = clock.getAsLong();
        beingWritten.add(claim);
        return heldBytes <= limitBytes;
    }

    private synchronized void remove(Claim claim) {
        beingWritten.remove(claim);
        add(claim, claim.connector, -claim.bytes);
    }

    private synchronized List<Claim> takeStalled(Outlet asking) {
        long nowNanos = clock.getAsLong();
        if (nowNanos - lookedAtNanos < LOOK_EVERY_NANOS) {
            return List.of();
        }
        lookedAtNanos = nowNanos;
        List<Claim> stalled = beingWritten.stream()
                .filter(claim -> claim.isStalled(nowNanos, asking))
                .toList();
        stalled.forEach(beingWritten::remove);
        return stalled;
    }

    private void shedStalled(Outlet asking) {
        takeStalled(asking).forEach(claim -> claim.shed.run());
    }

    /** Room for one answer at a time. It belongs to its connection's thread. */
    public final class Claim {
        private final Outlet outlet;
        private final BooleanSupplier mayBeUnread;
        private final Runnable shed;
        private String connector = "";
        private long bytes;
        private long writingSinceNanos;

        private Claim(Outlet outlet, BooleanSupplier mayBeUnread, Runnable shed) {
            this.outlet = outlet;
            this.mayBeUnread = mayBeUnread;
            this.shed = shed;
        }

        /** Whether an answer of this size may be made now, in place of any before. If not, ask again soon. */
        public boolean tryHold(String forConnector, long answerBytes) {
            if (answerBytes <= bytes) {
                return true;
            }
            release();
            boolean held = tryAdd(this, forConnector, answerBytes);
            if (!held) {
                shedStalled(outlet);
            }
            return held;
        }

        /** From now on the answer waits only for its client. One whose size could not be known before is counted here. */
        public void startWriting(long answerBytes) {
            add(this, connector, Math.max(0, answerBytes - bytes));
            if (!watch(this)) {
                shedStalled(outlet);
            }
        }

        public void release() {
            if (bytes > 0) {
                remove(this);
                connector = "";
            }
        }

        /** Nothing is gained by shedding an answer for another that would wait for the same connection. */
        private boolean isStalled(long nowNanos, Outlet asking) {
            long writingNanos = nowNanos - writingSinceNanos;
            boolean still = writingNanos >= PATIENCE_NANOS && !outlet.hasMovedWithin(PATIENCE_NANOS, nowNanos);
            return mayBeUnread.getAsBoolean()
                    ? still || writingNanos >= LONGEST_WRITE_NANOS
                    : still && !outlet.equals(asking);
        }
    }
}
