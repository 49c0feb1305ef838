package dev.tidelock.engine.turn;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Lets only a few in at a time, in the order in which they asked. One place is its own, so that it never waits for another
 * turnstile, and it borrows the rest.
 */
public final class FairSemaphore {
    /** The places that several turnstiles share. */
    public static final class Pool {
        private int free;

        Pool(int places) {
            free = places;
        }
    }

    private final SequencedSet<Ticket> waiting = new LinkedHashSet<>(0);
    private final int places;
    private Pool pool;
    private int taken;

    public FairSemaphore(int places, Pool pool) {
        this.places = places;
        this.pool = pool;
    }

    /** Gives back what it has borrowed, and borrows no more. */
    public void close() {
        pool.free += Math.max(0, taken - 1);
        pool = new Pool(0);
    }

    /** One user's standing. */
    public final class Ticket {
        private final Runnable admitted;
        private boolean inside;

        /** @param admitted runs when it is let in after waiting */
        public Ticket(Runnable admitted) {
            this.admitted = admitted;
        }

        /** Returns whether it is inside. If not, it waits. */
        public boolean enter() {
            if (!inside && (taken == 0 || (taken < places && pool.free > 0))) {
                pool.free -= taken++ == 0 ? 0 : 1;
                inside = true;
            } else if (!inside) {
                waiting.add(this);
            }
            return inside;
        }

        public boolean isWaiting() {
            return !waiting.isEmpty() && waiting.contains(this);
        }

        /** Gives up its place, inside or in the queue. */
        public void leave() {
            if (inside && !waiting.isEmpty()) {
                Ticket next = waiting.removeFirst();
                next.inside = true;
                next.admitted.run();
            } else if (inside) {
                pool.free += --taken == 0 ? 0 : 1;
            } else if (!waiting.isEmpty()) {
                waiting.remove(this);
            }
            inside = false;
        }
    }
}
