package dev.tidelock.engine.buffer;

import dev.tidelock.engine.turn.Chore;
import dev.tidelock.engine.turn.Context;
import java.util.concurrent.TimeUnit;

/** The places of a buffer that came free lately. While its reader keeps up, as many more are about to. */
final class Turnover {
    private static final long RECENT_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

    private final Context context;
    private final Chore startAgeing;
    private long recent;
    private long newest;

    Turnover(Context context) {
        this.context = context;
        this.startAgeing = new Chore(context.reporting::add, this::startAgeing);
    }

    long places() {
        return recent;
    }

    void add(long places) {
        recent += places;
        newest += places;
        startAgeing.schedule();
    }

    private void startAgeing() {
        long places = newest;
        newest = 0;
        context.timers.after(RECENT_NANOS, () -> recent -= places);
    }
}
