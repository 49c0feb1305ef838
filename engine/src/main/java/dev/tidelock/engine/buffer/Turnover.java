package dev.tidelock.engine.buffer;

import dev.tidelock.engine.end.LiveEnd;
import dev.tidelock.engine.turn.Chore;
import java.util.concurrent.TimeUnit;

/**
 * The places of a buffer that came free lately. While its reader keeps up, as many more are about to. They count for longer than a round
 * takes, or rounds could never reserve as many as are freed.
 */
final class Turnover {
    private static final long BEYOND_VOTES_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

    private final LiveEnd end;
    private final Chore startAgeing;
    private long recent;
    private long newest;

    Turnover(LiveEnd end) {
        this.end = end;
        this.startAgeing = new Chore(end.region.context.reporting::add, this::startAgeing);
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
        end.region.context.timers.after(end.voteNanos + BEYOND_VOTES_NANOS, () -> recent -= places);
    }
}
