package dev.tidelock.engine.turn;

import dev.tidelock.engine.PartId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Delayed work. Requests arrive between turns, when the time is not known, so delays start at the next turn. */
public final class Timers {
    /** How long past its timeout an operation may wait for a definite answer that is not known to be coming. */
    private static final long GRACE_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

    private static final int GRACES_IN_A_TURN = 4096;

    public final class Timer implements Comparable<Timer> {
        private final long order = ++made;
        private final @Nullable PartId part = owner.get();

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

        /** Of two that have started, the one that is due first. */
        @Override
        public int compareTo(Timer other) {
            return nanos == other.nanos ? Long.compare(order, other.order) : Long.compare(nanos, other.nanos);
        }

        public void cancel() {
            if (work != null) {
                work = null;
                cancelled++;
            }
        }
    }

    private final List<Timer> unstarted = new ArrayList<>();
    private final PriorityQueue<Timer> started = new PriorityQueue<>();

    // Their delays are equal, so they end in the order in which they began.
    private final List<Timer> unstartedGraces = new ArrayList<>();
    private final Queue<Timer> graces = new ArrayDeque<>();

    private final Owner owner;
    private long made;

    /** Timers that are cancelled and still queued. Taking them out one by one would need a search for each. */
    private int cancelled;

    Timers(Owner owner) {
        this.owner = owner;
    }

    public Timer after(long delayNanos, Runnable work) {
        Timer timer = new Timer(delayNanos, work);
        unstarted.add(timer);
        return timer;
    }

    /** A flood leaves a great many of these, so each turn ends only some, and they may end late. */
    public Timer afterGrace(Runnable work) {
        Timer timer = new Timer(GRACE_NANOS, work);
        unstartedGraces.add(timer);
        return timer;
    }

    /** A queue for a {@link Chore} that is to run after a fixed delay. */
    public Consumer<Runnable> afterMillis(long delayMillis) {
        return work -> after(TimeUnit.MILLISECONDS.toNanos(delayMillis), work);
    }

    public void start(long nowNanos) {
        start(unstarted, started, nowNanos);
        start(unstartedGraces, graces, nowNanos);
        if (cancelled > (started.size() + graces.size()) / 2) {
            started.removeIf(timer -> timer.work == null);
            graces.removeIf(timer -> timer.work == null);
            cancelled = 0;
        }
    }

    private static void start(List<Timer> timers, Queue<Timer> queue, long nowNanos) {
        if (timers.isEmpty()) {
            return;
        }
        for (Timer timer : timers) {
            timer.nanos += nowNanos;
            timer.isStarted = true;
            queue.add(timer);
        }
        timers.clear();
    }

    public void runDue(long nowNanos) {
        runDue(started, Integer.MAX_VALUE, nowNanos);
        runDue(graces, GRACES_IN_A_TURN, nowNanos);
    }

    private void runDue(Queue<Timer> queue, int most, long nowNanos) {
        for (int count = 0; count < most && !queue.isEmpty() && queue.peek().nanos <= nowNanos; count++) {
            Timer timer = queue.remove();
            Runnable work = timer.work;
            timer.work = null;
            if (work == null) {
                cancelled--;
            } else {
                owner.runFor(timer.part, work);
            }
        }
    }

    boolean hasUnstarted() {
        return !unstarted.isEmpty() || !unstartedGraces.isEmpty();
    }

    public long dueNanos(long latestNanos) {
        return dueNanos(started, dueNanos(graces, latestNanos));
    }

    private static long dueNanos(Queue<Timer> queue, long latestNanos) {
        return queue.isEmpty() ? latestNanos : Math.min(latestNanos, queue.peek().nanos);
    }
}
