package dev.tidelock.engine.end;

import java.util.concurrent.TimeUnit;

/** When steps have used an end, as far as one leader has heard. Times are on the clock of {@code Context.ticket}. */
public final class Usage {
    private static final long BURST_NANOS = TimeUnit.MICROSECONDS.toNanos(100);

    private final long firstTicket;
    private long lastTicket;

    /** The longest time between two uses. It fades with each burst of uses. */
    private long pauseNanos;

    Usage(long nowTicket) {
        firstTicket = nowTicket;
    }

    public void note(long nowTicket) {
        long sinceLast = unusedNanos(nowTicket);
        pauseNanos = Math.max(sinceLast, sinceLast < BURST_NANOS ? pauseNanos : pauseNanos / 2);
        lastTicket = nowTicket;
    }

    /** 0 if it has not been used. */
    public long lastTicket() {
        return lastTicket;
    }

    /** How long it may take to be used again, to judge by the recent past. */
    public long pauseNanos(long nowTicket) {
        return Math.max(pauseNanos, unusedNanos(nowTicket));
    }

    private long unusedNanos(long nowTicket) {
        return nowTicket - Math.max(firstTicket, lastTicket);
    }
}
