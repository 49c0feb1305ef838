package dev.tidelock.engine.negotiate;

import static java.util.Objects.requireNonNull;

import dev.tidelock.automaton.Patience;
import dev.tidelock.automaton.Step;
import dev.tidelock.engine.Host;
import dev.tidelock.engine.end.Lane;
import dev.tidelock.engine.end.Region;
import dev.tidelock.engine.turn.Chore;
import dev.tidelock.engine.turn.Counter;
import org.jspecify.annotations.Nullable;

/**
 * Gets a view's next step from its automaton. A search that outlasts its {@link Allowance} is made again {@link Aside},
 * and so are those after it until one is quick. The region waits meanwhile, and nobody else does.
 */
final class Finder {
    private record Found(boolean step, long tookNanos) {}

    Step step = new Step();

    private final Region region;
    private final View view;
    private final Allowance allowance;
    private final Chore watch;
    private boolean slow;
    private @Nullable Aside<Found> search;

    /** What the latest search read, if it was made aside. */
    private @Nullable Snapshot snapshot;

    /** A search aside has left a step that has yet to be checked. */
    private boolean unchecked;

    Finder(Region region, View view) {
        this.region = region;
        this.view = view;
        this.allowance = new Allowance(region.context);
        this.watch = new Chore(region.context.timers.afterMillis(100), this::cancelIfPointless);
    }

    boolean isSearching() {
        return search != null;
    }

    /** Whether its searches are too long for a turn. */
    boolean isSlow() {
        return slow;
    }

    /** Returns whether {@link #step} is a step that is allowed now. If a search is going on, the region runs again after it. */
    boolean next() {
        if (search != null) {
            return false;
        }
        if (unchecked) {
            unchecked = false;
            if (requireNonNull(snapshot).stillAllows(step)) {
                return true;
            }
            region.context.count(Counter.OUTDATED_SEARCHES);
        }
        snapshot = null;
        if (allowance.renew(view).covers(0) && !slow) {
            try {
                return view.automaton.next(step, allowance);
            } catch (Patience.RanOut _) {
                slow = true;
            }
        }
        searchAside();
        return false;
    }

    /** The lane whose item or room the step has chosen at an end. */
    @Nullable
    Lane lane(int end, int choice) {
        return snapshot == null || !view.end(end).kind().source()
                ? view.end(end).choice(choice)
                : snapshot.lane(end, choice);
    }

    void cancel() {
        if (search != null) {
            search.cancel();
        }
    }

    private void searchAside() {
        region.context.count(Counter.SEARCHES_ASIDE);
        Host host = region.context.host;
        Snapshot seen = new Snapshot(view);
        // The last step's values must not stay alive while the search waits behind those of many other regions.
        Step next = new Step();
        step = next;
        Aside<Found> started = new Aside<>(
                patience -> {
                    long startNanos = host.nanos();
                    boolean found = view.automaton.next(next, seen, patience);
                    return new Found(found, host.nanos() - startNanos);
                },
                this::searched);
        snapshot = seen;
        search = started;
        view.holdWakes();
        watch.schedule();
        started.start(region);
    }

    private void searched(@Nullable Found found) {
        search = null;
        boolean woken = view.releaseWakes();
        slow = found != null && !allowance.covers(found.tookNanos());
        unchecked = found != null && found.step();
        if (woken || unchecked || found == null) {
            region.schedule();
        }
    }

    private void cancelIfPointless() {
        if (search != null && snapshot != null) {
            if (!region.part.isRunning() || snapshot.isDeserted()) {
                search.cancel();
            } else {
                watch.schedule();
            }
        }
    }
}
