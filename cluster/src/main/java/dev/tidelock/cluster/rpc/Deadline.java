package dev.tidelock.cluster.rpc;

import dev.tidelock.net.environment.Time;
import java.time.Duration;

/** A moment on the monotonic clock. */
public record Deadline(long nanos) {
    public static Deadline after(Duration duration) {
        return new Deadline(Time.nanos() + duration.toNanos());
    }

    public boolean passed() {
        return Time.nanos() - nanos >= 0;
    }

    public Duration left() {
        return Duration.ofNanos(Math.max(0, nanos - Time.nanos()));
    }
}
