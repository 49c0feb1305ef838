package dev.tidelock.sim.cluster;

import java.util.PriorityQueue;

/** Simulated time, and everything that is due to happen. */
public final class Clock {
    public static final long MILLISECOND = 1_000_000;

    private record Event(long nanos, long order, Runnable work) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return nanos != other.nanos ? Long.compare(nanos, other.nanos) : Long.compare(order, other.order);
        }
    }

    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private long nanos;
    private long order;

    public long nanos() {
        return nanos;
    }

    public void at(long dueNanos, Runnable work) {
        events.add(new Event(Math.max(nanos, dueNanos), order++, work));
    }

    public void after(long delayNanos, Runnable work) {
        at(nanos + delayNanos, work);
    }

    public void runFor(long durationNanos) {
        long endNanos = nanos + durationNanos;
        while (!events.isEmpty() && events.peek().nanos() <= endNanos) {
            Event event = events.remove();
            nanos = event.nanos();
            event.work().run();
        }
        nanos = endNanos;
    }
}
