package dev.tidelock.bench;

/** When an entry is active. Times are nanoseconds since the warm-up began. */
record Burst(long onNanos, long offNanos) {
    static final Burst ALWAYS = new Burst(Long.MAX_VALUE / 2, 0);

    boolean pauses() {
        return offNanos > 0;
    }

    double dutyCycle() {
        return (double) onNanos / (onNanos + offNanos);
    }

    boolean isOn(long nanos) {
        return !pauses() || nanos % (onNanos + offNanos) < onNanos;
    }

    long nextChange(long nanos) {
        long cycleStart = nanos - nanos % (onNanos + offNanos);
        return cycleStart + (isOn(nanos) ? onNanos : onNanos + offNanos);
    }

    /** How long the entry has been active by then. */
    long activeBy(long nanos) {
        long cycle = onNanos + offNanos;
        return pauses() ? nanos / cycle * onNanos + Math.min(nanos % cycle, onNanos) : nanos;
    }

    /** The time at which the entry has been active for this long. */
    long after(long activeNanos) {
        return pauses() ? activeNanos / onNanos * (onNanos + offNanos) + activeNanos % onNanos : activeNanos;
    }
}
