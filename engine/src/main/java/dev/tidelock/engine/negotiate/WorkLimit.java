package dev.tidelock.engine.negotiate;

import dev.tidelock.automaton.Patience;

/** Limits the questions of one turn by the work that they count, so that their answers do not depend on the machine's load. */
final class WorkLimit implements Patience {
    private static final long LEAST_NANOS = 4_000_000;
    private static final long NANOS_PER_END = 4000;

    private long leftNanos;
    private boolean untouched = true;

    WorkLimit(View view) {
        leftNanos = LEAST_NANOS + NANOS_PER_END * view.size();
    }

    boolean isUntouched() {
        return untouched;
    }

    @Override
    public boolean runsOut(long aheadNanos) {
        untouched = false;
        leftNanos -= aheadNanos;
        return leftNanos < 0;
    }
}
