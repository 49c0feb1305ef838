package dev.tidelock.sim.servers.judge;

/** From when a call was first sent to when its answer came. Whatever it did happened in between. */
public record Span(long sentNanos, long answeredNanos) {
    public static final long NEVER = Long.MAX_VALUE;

    public boolean precedes(Span other) {
        return answeredNanos < other.sentNanos;
    }

    public boolean overlaps(Span other) {
        return !precedes(other) && !other.precedes(this);
    }

    @Override
    public String toString() {
        return "%.3f..%s"
                .formatted(sentNanos / 1e9, answeredNanos == NEVER ? "" : "%.3f".formatted(answeredNanos / 1e9));
    }
}
