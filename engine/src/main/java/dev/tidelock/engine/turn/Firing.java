package dev.tidelock.engine.turn;

import dev.tidelock.engine.Host;
import dev.tidelock.engine.PartId;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Shares a turn's time between the parts that have regions to run. Each gets a slice, and one that uses it up waits
 * behind those that did not. So a quiet connector is served in the next turn, however many others are busy.
 * Busy parts together get as long as all else on the thread takes, or they would starve just when it is short of time.
 */
public final class Firing {
    private static final int SLICES_IN_A_TURN = 4;

    /** Quiet parts may make a turn so many times longer. It takes in all requests that have come, and must keep up with those. */
    private static final int LONGER_FOR_QUIET_PARTS = 5;

    /** So may busy ones. */
    private static final int LONGER_FOR_BUSY_PARTS = 5;

    /** One part's regions that may be able to fire. */
    public final class Queue implements Consumer<Runnable> {
        private final Deque<Runnable> regions = new ArrayDeque<>(1);
        private final PartId id;

        public Queue(PartId id) {
            this.id = id;
        }

        @Override
        public void accept(Runnable region) {
            if (regions.isEmpty() && running != this) {
                quiet.add(this);
            }
            regions.add(region);
        }

        /** For work that belongs to the steps just made. */
        public void acceptFirst(Runnable work) {
            accept(work);
            regions.addFirst(regions.removeLast());
        }

        /** Has these regions, which are all queued, run in this order. The others keep their places. */
        public void reorder(List<? extends Runnable> queued) {
            Iterator<? extends Runnable> next = queued.iterator();
            for (int left = regions.size(); left > 0; left--) {
                Runnable region = regions.remove();
                regions.add(queued.contains(region) ? next.next() : region);
            }
        }
    }

    private final Supplier<Host> host;
    private final Journal journal;
    private final Owner owner;
    private final Deque<Queue> quiet = new ArrayDeque<>();
    private final Deque<Queue> busy = new ArrayDeque<>();
    private @Nullable Queue running;
    private long latestNanos;
    private long sliceEndNanos;
    private boolean behind;

    Firing(Supplier<Host> host, Journal journal, Owner owner) {
        this.owner = owner;
        this.host = host;
        this.journal = journal;
    }

    public void run() {
        if (hasWork()) {
            long beganNanos = host.get().nanos();
            long othersSinceNanos = behind ? latestNanos : beganNanos;
            latestNanos = beganNanos;
            long endNanos = latestNanos + host.get().turnNanos();
            long quietEndNanos =
                    latestNanos + LONGER_FOR_QUIET_PARTS * host.get().turnNanos();
            while (!quiet.isEmpty() && latestNanos <= quietEndNanos && !journal.isFull()) {
                runSlice(quiet.remove());
            }
            if (!busy.isEmpty()) {
                long mostNanos = LONGER_FOR_BUSY_PARTS * host.get().turnNanos();
                endNanos = Math.max(endNanos, latestNanos + Math.min(latestNanos - othersSinceNanos, mostNanos));
            }
            for (boolean first = true;
                    hasWork() && (first || latestNanos < endNanos) && !journal.isFull();
                    first = false) {
                runSlice(busy.isEmpty() ? quiet.remove() : busy.remove());
            }
        }
        behind = hasWork();
    }

    /** Whether the region that is running should stop, and schedule itself again. */
    public boolean isSliceOver() {
        latestNanos = host.get().nanos();
        return latestNanos >= sliceEndNanos || journal.isFull();
    }

    /** Whether the last turn left regions that it had no time or room for. */
    public boolean isBehind() {
        return behind;
    }

    public boolean hasWork() {
        return !(quiet.isEmpty() && busy.isEmpty());
    }

    private void runSlice(Queue part) {
        running = part;
        sliceEndNanos = latestNanos + host.get().turnNanos() / SLICES_IN_A_TURN;
        boolean over;
        do {
            owner.runFor(part.id, part.regions.remove());
            over = isSliceOver();
        } while (!over && !part.regions.isEmpty());
        running = null;
        if (!part.regions.isEmpty()) {
            busy.add(part);
        }
    }
}
