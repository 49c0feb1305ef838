package dev.tidelock.client;

/** Runs some work at each tick of a {@link Loop}, apart from those that it sleeps through. Owned by that loop. */
final class Ticker {
    private static final long NEVER = -1;

    private final Loop loop;
    private final Runnable work;
    private volatile long startTick = NEVER;
    private long dueTick = NEVER;

    Ticker(Loop loop, Runnable work) {
        this.loop = loop;
        this.work = work;
    }

    /** Also after a {@link #stop}. */
    void start() {
        startTick = startTick == NEVER ? loop.tick() : startTick;
        runAt(loop.tick() + 1);
        loop.tickerStarted();
    }

    void stop() {
        if (dueTick != NEVER) {
            dueTick = NEVER;
            loop.tickerStopped();
        }
    }

    /** Since its start, asleep or not. Any thread may ask. */
    long ticks() {
        return startTick == NEVER ? 0 : loop.tick() - startTick;
    }

    /** Skips the next so many ticks, up to {@link Loop#LONGEST_SLEEP_TICKS}. 0 wakes it. */
    void sleep(int ticks) {
        if (dueTick != NEVER) {
            runAt(loop.tick() + 1 + Math.min(ticks, Loop.LONGEST_SLEEP_TICKS));
        }
    }

    void runIfDue() {
        if (dueTick == loop.tick()) {
            work.run();
            if (dueTick == loop.tick()) {
                sleep(0);
            }
        }
    }

    private void runAt(long tick) {
        if (dueTick != tick) {
            dueTick = tick;
            loop.visitAt(tick, this);
        }
    }
}
