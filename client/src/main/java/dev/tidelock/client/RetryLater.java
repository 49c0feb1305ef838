package dev.tidelock.client;

import java.time.Duration;

/** A {@link Worker}'s handler throws this to fail an attempt and postpone the next, and with it the job's key. */
public final class RetryLater extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final Duration delay;

    public RetryLater(String message, Duration delay) {
        super(message);
        if (delay.isNegative()) {
            throw new IllegalArgumentException("the delay cannot be negative: " + delay);
        }
        this.delay = delay;
    }

    public Duration delay() {
        return delay;
    }
}
