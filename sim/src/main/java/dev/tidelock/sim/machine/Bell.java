package dev.tidelock.sim.machine;

import static dev.tidelock.sim.cluster.Clock.MILLISECOND;

import dev.tidelock.net.Loop;
import dev.tidelock.sim.cluster.Clock;
import java.util.function.BooleanSupplier;

/** A loop's alarm, on the simulated clock. It fails the run if it rings without end. */
public final class Bell implements Loop.Alarm {
    private static final long CYCLE_NANOS = 10_000;
    private static final int SPINS_ALLOWED = 1000;

    private final Clock clock;
    private final BooleanSupplier dead;
    private final Runnable action;
    private long atNanos = Loop.NEVER;
    private long lookNanos = Loop.NEVER;
    private long rungNanos;
    private int spins;
    private boolean closed;

    public Bell(Clock clock, BooleanSupplier dead, Runnable action) {
        this.clock = clock;
        this.dead = dead;
        this.action = action;
    }

    @Override
    public void set(long nanos) {
        atNanos = nanos;
        long dueNanos = Math.max(nanos, clock.nanos() + CYCLE_NANOS);
        if (dueNanos < lookNanos) {
            lookNanos = dueNanos;
            clock.at(dueNanos, this::look);
        }
    }

    private void look() {
        if (closed || dead.getAsBoolean() || clock.nanos() != lookNanos) {
            return;
        }
        lookNanos = Loop.NEVER;
        if (clock.nanos() < atNanos) {
            set(atNanos);
            return;
        }
        spins = clock.nanos() - rungNanos < MILLISECOND / 10 ? spins + 1 : 0;
        if (spins >= SPINS_ALLOWED) {
            throw new AssertionError("NO_SPINNING: an alarm has rung " + spins + " times in a row");
        }
        rungNanos = clock.nanos();
        atNanos = Loop.NEVER;
        action.run();
    }

    @Override
    public void close() {
        closed = true;
    }
}
