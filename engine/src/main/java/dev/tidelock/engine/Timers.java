package dev.tidelock.engine;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Delayed work. Requests arrive between turns, when the time is not known, so delays start at the next turn. */
final class Timers {
    private record Timer(long nanos, long order, Runnable work) {}

    private final List<Timer> unstarted = new ArrayList<>();
    private final PriorityQueue<Timer> started =
            new PriorityQueue<>(Comparator.comparingLong(Timer::nanos).thenComparingLong(Timer::order));
    private long order;

    void after(long delayNanos, Runnable work) {
        unstarted.add(new Timer(delayNanos, order++, work));
    }

    /** A queue for a {@link Chore} that is to run after a fixed delay. */
    Consumer<Runnable> afterMillis(long delayMillis) {
        return work -> after(TimeUnit.MILLISECONDS.toNanos(delayMillis), work);
    }

    void start(long nowNanos) {
        unstarted.forEach(timer -> started.add(new Timer(nowNanos + timer.nanos(), timer.order(), timer.work())));
        unstarted.clear();
    }

    void runDue(long nowNanos) {
        while (!started.isEmpty() && started.peek().nanos() <= nowNanos) {
            started.remove().work().run();
        }
    }

    boolean hasUnstarted() {
        return !unstarted.isEmpty();
    }

    long dueNanos(long latestNanos) {
        return started.isEmpty()
                ? latestNanos
                : Math.min(latestNanos, started.peek().nanos());
    }
}
