package dev.tidelock.engine.turn;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Delayed work. Requests arrive between turns, when the time is not known, so delays start at the next turn. */
public final class Timers {
    public final class Timer {
        private final long order = ++made;

        /** The delay, and once started the time. */
        private long nanos;

        private boolean isStarted;

        /** Null once it has run or is cancelled. */
        private @Nullable Runnable work;

        private Timer(long delayNanos, Runnable work) {
            this.nanos = delayNanos;
            this.work = work;
        }

        public long nanosLeft(long nowNanos) {
            return isStarted ? Math.max(0, nanos - nowNanos) : nanos;
        }

        public void cancel() {
            if (work != null) {
                work = null;
                cancelled++;
            }
        }
    }

    private final List<Timer> unstarted = new ArrayList<>();
    private final PriorityQueue<Timer> started = new PriorityQueue<>(
            Comparator.<Timer>comparingLong(timer -> timer.nanos).thenComparingLong(timer -> timer.order));
    private long made;

    /** Timers that are cancelled and still queued. Taking them out one by one would need a search for each. */
    private int cancelled;

    public Timer after(long delayNanos, Runnable work) {
        Timer timer = new Timer(delayNanos, work);
        unstarted.add(timer);
        return timer;
    }

    /** A queue for a {@link Chore} that is to run after a fixed delay. */
    public Consumer<Runnable> afterMillis(long delayMillis) {
        return work -> after(TimeUnit.MILLISECONDS.toNanos(delayMillis), work);
    }

    public void start(long nowNanos) {
        for (Timer timer : unstarted) {
            timer.nanos += nowNanos;
            timer.isStarted = true;
            started.add(timer);
        }
        unstarted.clear();
        if (cancelled > started.size() / 2) {
            started.removeIf(timer -> timer.work == null);
            cancelled = 0;
        }
    }

    public void runDue(long nowNanos) {
        while (!started.isEmpty() && started.peek().nanos <= nowNanos) {
            Timer timer = started.remove();
            Runnable work = timer.work;
            timer.work = null;
            if (work == null) {
                cancelled--;
            } else {
                work.run();
            }
        }
    }

    boolean hasUnstarted() {
        return !unstarted.isEmpty();
    }

    public long dueNanos(long latestNanos) {
        return started.isEmpty() ? latestNanos : Math.min(latestNanos, started.peek().nanos);
    }
}
