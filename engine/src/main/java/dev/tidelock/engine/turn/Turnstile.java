package dev.tidelock.engine.turn;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/** Lets only a few in at a time, in the order in which they asked. */
public final class Turnstile {
    private final SequencedSet<Ticket> waiting = new LinkedHashSet<>(0);
    private int free;

    public Turnstile(int places) {
        free = places;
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
            if (!inside && free > 0) {
                free--;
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
                free++;
            } else if (!waiting.isEmpty()) {
                waiting.remove(this);
            }
            inside = false;
        }
    }
}
