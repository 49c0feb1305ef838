package dev.tidelock.engine.end;

import dev.tidelock.automaton.Patience;
import dev.tidelock.engine.turn.Context;

/** How long an automaton may search within a turn. A wide region has longer, since its steps take that long to apply. */
public final class Allowance implements Patience {
    private static final int ENDS_PER_TURN = 1000;
    private static final long UNSTARTED = Long.MIN_VALUE;

    private final Context context;
    private long allowedNanos;
    private long startNanos;

    public Allowance(Context context) {
        this.context = context;
    }

    /** The time runs from the first question, which spares short searches the clock. */
    public Allowance renew(int ends) {
        allowedNanos = context.host.turnNanos() * (1 + ends / ENDS_PER_TURN);
        startNanos = UNSTARTED;
        return this;
    }

    /** Whether a search that took so long would have been well within it. */
    public boolean covers(long tookNanos) {
        return tookNanos < allowedNanos / 2;
    }

    @Override
    public boolean runsOut(long aheadNanos) {
        long nowNanos = context.host.nanos();
        startNanos = startNanos == UNSTARTED ? nowNanos : startNanos;
        return nowNanos + aheadNanos - startNanos > allowedNanos;
    }
}
