package dev.tidelock.engine.negotiate;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import dev.tidelock.automaton.Patience;
import dev.tidelock.automaton.search.Step;
import dev.tidelock.engine.Host;
import dev.tidelock.engine.end.Allowance;
import dev.tidelock.engine.end.Aside;
import dev.tidelock.engine.end.Lane;
import dev.tidelock.engine.end.LiveEnd;
import dev.tidelock.engine.end.Region;
import dev.tidelock.engine.turn.Chore;
import dev.tidelock.engine.turn.Counter;
import dev.tidelock.engine.turn.FairSemaphore;
import dev.tidelock.model.Value;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Gets a view's next step from its automaton. A search that outlasts its {@link Allowance} is made again {@link Aside},
 * and so are those after it until one is quick. The region waits meanwhile, and nobody else does, unless
 * many regions of its connector search so at once.
 */
final class Finder {
    private static final int LITTLE_BYTES = 16 << 10;

    private record Found(boolean step, long tookNanos) {}

    Step step = new Step();

    private final Region region;
    private final View view;
    private final UndecidedTakes undecided;
    private final Allowance allowance;
    private final Chore watch;
    private final FairSemaphore.Ticket place;
    private boolean slow;
    private boolean cancelled;
    private long searchedWithinBytes;
    private long parkedBytes;
    private @Nullable Aside<Found> search;

    /** What the latest search read, if it was made aside. */
    private @Nullable Snapshot snapshot;

    /** A search aside has left a step that has yet to be checked. */
    private boolean unchecked;

    /** A search aside has found no step, nothing has changed since, and the planner has yet to hear of that. */
    private boolean foundNone;

    /** The racks, after news has outdated a step that relied on what they lack. The next search aside holds them still, or changes could outdate every one. */
    private List<LiveEnd> restless = List.of();

    Finder(Region region, View view, UndecidedTakes undecided) {
        this.undecided = undecided;
        this.region = region;
        this.view = view;
        this.allowance = new Allowance(region.context);
        this.watch = new Chore(region.context.timers.afterMillis(100), this::cancelIfPointless);
        this.place = region.part.searchesAside.new Ticket(() -> {
            region.schedule();
            watch.schedule();
        });
    }

    boolean isSearching() {
        return search != null || place.isWaiting();
    }

    /** Whether its searches are too long for a turn. */
    boolean isSlow() {
        return slow;
    }

    /** Whether {@link #step} was found on a snapshot, so that the automaton may not have seen its rivals. */
    boolean foundAside() {
        return snapshot != null;
    }

    /** Returns whether {@link #step} is a step that is allowed now. If a search is going on, the region runs again after it. */
    boolean next(boolean withOptions) {
        if (isSearching()) {
            return false;
        }
        if (unchecked) {
            unchecked = false;
            unpark();
            place.leave();
            boolean allowed = requireNonNull(snapshot).stillAllows(step);
            if (allowed && !view.sleepers.isOvertaken(step, snapshot, allowance.renew(view.size()))) {
                return true;
            }
            region.context.count(Counter.OUTDATED_SEARCHES);
            restless = allowed || step.reasons() > 0
                    ? view.bufferEnds.stream()
                            .filter(end -> end.rackLane() != null)
                            .toList()
                    : List.of();
        }
        snapshot = null;
        if (foundNone) {
            foundNone = false;
            if (region.part.budget.stepBytes() <= searchedWithinBytes) {
                return false;
            }
        }
        if (allowance.renew(view.size()).covers(0) && !slow) {
            try {
                step.limit(region.part.budget.stepBytes());
                step.wantOptions(withOptions);
                step.propose(true);
                do {
                    view.sleepers.prepare(step, allowance);
                    boolean found = view.automaton.next(step, allowance);
                    view.blockages.collect(view, view, step);
                    if (view.sleepers.conclude(step, found, null, allowance)) {
                        place.leave();
                        if (!found) {
                            refuseUndecided();
                        }
                        return found;
                    }
                } while (!allowance.runsOut(0));
            } catch (Patience.RanOut _) {
                view.sleepers.collect(step, null, allowance);
            }
            slow = true;
        }
        // The last step's values must not stay alive while the region waits behind many others.
        step = new Step();
        step.wantOptions(withOptions);
        step.propose(region.coordinatesOthers());
        if (place.enter()) {
            searchAside();
        }
        return false;
    }

    /** The lane whose item or room the step has chosen at an end. */
    @Nullable
    Lane lane(int end, int choice) {
        return snapshot == null || !view.end(end).kind().source() ? view.lane(end, choice) : snapshot.lane(end, choice);
    }

    void noteNews() {
        foundNone = false;
    }

    void cancel() {
        cancelled = true;
        if (search != null) {
            search.cancel();
        } else {
            place.leave();
        }
    }

    private void searchAside() {
        region.context.count(Counter.SEARCHES_ASIDE);
        Host host = region.context.host;
        view.sleepers.prepareAside(step, allowance.renew(view.size()));
        restless.forEach(rack -> rack.holdStill(true));
        Snapshot seen = new Snapshot(view);
        Step next = step;
        searchedWithinBytes = region.part.budget.stepBytes();
        next.limit(searchedWithinBytes);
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
        if (found == null || cancelled) {
            view.sleepers.collect(step, requireNonNull(snapshot), allowance.renew(view.size()));
        }
        boolean stands = found != null
                && !cancelled
                && view.sleepers.conclude(step, found.step(), requireNonNull(snapshot), allowance.renew(view.size()));
        slow = found != null && !allowance.covers(found.tookNanos());
        unchecked = found != null && found.step() && stands;
        if (unchecked) {
            watch.schedule();
        } else {
            place.leave();
        }
        foundNone = !woken && !unchecked && stands;
        if (found != null && !cancelled) {
            view.blockages.collect(view, requireNonNull(snapshot), step);
        }
        if (stands && !unchecked && region.part.isRunning()) {
            refuseUndecided();
        }
        region.schedule();
        // After that, so that the step fires first.
        restless.forEach(rack -> rack.holdStill(false));
        restless = List.of();
    }

    private void refuseUndecided() {
        for (int port : step.undecidedTakes()) {
            undecided.refuseFirstAt(view.end(port));
        }
    }

    private boolean holdsMuch() {
        return IntStream.range(0, step.uses())
                        .mapToObj(step::value)
                        .mapToLong(value -> value == null ? 0 : value.size())
                        .sum()
                > LITTLE_BYTES;
    }

    /** Returns whether the shard has room to keep a step that cannot fire yet. */
    private boolean park() {
        if (parkedBytes == 0) {
            Set<Value> values = Sets.newIdentityHashSet();
            IntStream.range(0, step.uses())
                    .mapToObj(step::value)
                    .filter(Objects::nonNull)
                    .forEach(values::add);
            long bytes = values.stream().mapToLong(Value::size).sum();
            parkedBytes = region.part.budget.tryPark(bytes) ? bytes : 0;
        }
        return parkedBytes > 0;
    }

    private void unpark() {
        region.part.budget.unpark(parkedBytes);
        parkedBytes = 0;
    }

    /** As after an outdated search, the automaton finds it again. */
    private void dropStep() {
        region.context.count(Counter.OUTDATED_SEARCHES);
        unchecked = false;
        unpark();
        snapshot = null;
        step = new Step();
        place.leave();
        if (!cancelled) {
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
        } else if (unchecked && holdsMuch()) {
            if (!cancelled && region.part.isRunning() && park()) {
                watch.schedule();
            } else {
                dropStep();
            }
        } else if (!place.isWaiting()) {
            // A region that may not fire for now keeps no other from searching.
            place.leave();
        }
    }
}
