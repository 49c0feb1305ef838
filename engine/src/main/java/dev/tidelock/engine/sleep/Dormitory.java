package dev.tidelock.engine.sleep;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Multimap;
import dev.tidelock.automaton.Effort;
import dev.tidelock.automaton.Patience;
import dev.tidelock.automaton.cel.ExpressionException;
import dev.tidelock.automaton.cel.Fit;
import dev.tidelock.automaton.match.Stuck;
import dev.tidelock.automaton.match.Wish;
import dev.tidelock.engine.end.LiveEnd;
import dev.tidelock.engine.end.OwnEnd;
import dev.tidelock.engine.end.Waiter;
import dev.tidelock.model.Value;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The sleepers of one region, and what wakes each. No candidate has a sleeper in it, unless a {@link Call} has yet to come to one of them.
 *
 * <p>A new item or a free place can serve only a few, so it wakes them one at a time, oldest first, and the rest sleep on once it is gone.
 */
public final class Dormitory implements Waiter.Listener {
    /** A new leader repeats so many tests of a pool's items within about a tenth of a second. */
    private static final long TESTS_WORTH_SAVING = 50_000;

    /** A new item, or an end that has become ready, on its way through a watch. */
    private static final class Call {
        final Watch watch;
        final Watch.Cursor cursor;

        /** Null for an end. */
        final @Nullable Arrival arrival;

        /** The last that it has woken, until that has left or sleeps again. */
        @Nullable
        Waiter woken;

        Call(Watch watch, Watch.Cursor cursor, @Nullable Arrival arrival) {
            this.watch = watch;
            this.cursor = cursor;
            this.arrival = arrival;
        }
    }

    private static final class Arrival {
        boolean isGone;
        int calls;
        final Waiter waiter;

        Arrival(Waiter waiter) {
            this.waiter = waiter;
        }
    }

    /** Its region's ends, by their numbers in the automaton. */
    public interface Host {
        LiveEnd end(int end);

        boolean ready(int end);

        /** An item of that source is awake again. */
        void wake(int source);
    }

    private final Host host;
    private final Effort effort = new Effort();
    private final Map<Waiter, Sleeper> sleepers = new HashMap<>();

    /** By the end that they lack. */
    private final Map<Integer, Map<Watch.Key, Watch>> watches = new HashMap<>();

    private final List<Call> calls = new ArrayList<>();
    private final Multimap<Waiter, Call> callsByWoken = ArrayListMultimap.create();
    private final Map<Waiter, Arrival> arrivals = new HashMap<>();

    // Since the last search began.
    private final Set<Waiter> newItems = new LinkedHashSet<>();
    private final BitSet changedEnds = new BitSet();

    /** Those whose items have been tested since {@link #saveMisfits} last looked. */
    private final BitSet testedPools = new BitSet();

    private long searches = 1;
    private boolean isSearchingAside;
    private Consumer<Waiter> onWake = _ -> {};

    public Dormitory(Host host) {
        this.host = host;
    }

    @Override
    public void arrived(Waiter waiter) {
        if (isWatched(waiter.lane().end.viewIndex)) {
            newItems.add(waiter);
        }
    }

    @Override
    public void left(Waiter waiter) {
        newItems.remove(waiter);
        Arrival arrival = arrivals.remove(waiter);
        if (arrival != null) {
            arrival.isGone = true;
        }
        Sleeper sleeper = sleepers.get(waiter);
        if (sleeper != null) {
            forget(sleeper);
        }
        release(waiter);
    }

    public void noteChange(int end) {
        if (isWatched(end)) {
            changedEnds.set(end);
        }
    }

    public int size() {
        return sleepers.size();
    }

    /** Whether a sleeper may be owed the next step. */
    public boolean hasCalls() {
        return !calls.isEmpty();
    }

    /** Wakes the first of those whom the news may concern. What a search aside finds stuck has missed all that happens meanwhile. */
    public void beginSearch(boolean aside, Patience patience) {
        takeInNews(patience);
        searches++;
        isSearchingAside = aside;
    }

    /** Takes in what has happened since the last search began, and returns whether that has woken such a waiter. */
    public boolean wakesAny(Predicate<Waiter> wanted, Patience patience) {
        List<Waiter> woken = new ArrayList<>();
        onWake = woken::add;
        try {
            takeInNews(patience);
        } finally {
            onWake = _ -> {};
        }
        return woken.stream().anyMatch(wanted);
    }

    private void takeInNews(Patience patience) {
        effort.begin(patience);
        for (int end = changedEnds.nextSetBit(0); end >= 0; end = changedEnds.nextSetBit(0)) {
            changedEnds.clear(end);
            takeInChange(end);
        }
        if (!newItems.isEmpty()) {
            newItems.forEach(this::takeInArrival);
            newItems.clear();
        }
        var _ = advance(_ -> false);
    }

    /** The search has proved the waiter stuck. */
    public void putToSleep(Waiter waiter, List<Stuck.Lack> lacks, Patience patience) {
        if (sleepers.containsKey(waiter)) {
            return;
        }
        effort.begin(patience);
        Sleeper sleeper = new Sleeper(waiter, searches);
        sleepers.put(waiter, sleeper);
        waiter.setAsleep(true);
        release(waiter);
        Map<List<Object>, Stuck.Lack> distinct = new LinkedHashMap<>();
        for (Stuck.Lack lack : lacks) {
            // Wishes that differ by the partners tried are too many to keep.
            distinct.merge(
                    List.of(lack.end(), lack.need()), lack, (_, _) -> new Stuck.Lack(lack.end(), lack.need(), null));
        }
        distinct.values().forEach(lack -> watch(sleeper, lack));
    }

    /**
     * Wakes the next sleeper of each call whose last has gone back to sleep, or has been passed over. Returns whether there was any.
     *
     * @param passedOver null if the search has found no step. All that are called wake then.
     */
    public boolean endSearch(@Nullable Predicate<Waiter> passedOver, Patience patience) {
        isSearchingAside = false;
        effort.begin(patience);
        if (passedOver != null) {
            return advance(passedOver);
        }
        boolean any = false;
        for (Call call : calls) {
            any |= call.woken != null && isLive(call) && wake(call, Long.MAX_VALUE);
        }
        return advance(_ -> false) || any;
    }

    /** Between searches: has each pool save what none of its items fits, if to find that out again would cost more than to save it. */
    public void saveMisfits() {
        if (testedPools.isEmpty() || !calls.isEmpty() || !newItems.isEmpty()) {
            return;
        }
        for (int end = testedPools.nextSetBit(0); end >= 0; end = testedPools.nextSetBit(0)) {
            testedPools.clear(end);
            long tests = 0;
            long waiters = 0;
            for (Watch watch : watchesOf(end)) {
                tests += watch.key.ofPool() ? watch.unsavedTests : 0;
                waiters += watch.size;
            }
            if (tests >= Math.max(TESTS_WORTH_SAVING, 2 * waiters) && host.end(end) instanceof OwnEnd pool) {
                List<Value> asking = new ArrayList<>();
                for (Watch watch : watchesOf(end)) {
                    watch.unsavedTests = 0;
                    watch.forEachUnmet(asking::add);
                }
                requireNonNull(pool.rackLane()).saveMisfits(asking);
            }
        }
    }

    private boolean isWatched(int end) {
        return isSearchingAside || (!watches.isEmpty() && watches.containsKey(end));
    }

    private List<Watch> watchesOf(int end) {
        return List.copyOf(watches.getOrDefault(end, Map.of()).values());
    }

    private void watch(Sleeper sleeper, Stuck.Lack lack) {
        Wish wish = lack.wish();
        Fit.Mark mark = Watch.PLAIN;
        try {
            mark = wish == null ? mark : wish.fit().markAsking(wish.asking(), effort);
        } catch (ExpressionException _) {
            if (requireNonNull(wish).ofPool()) {
                // Nothing will ever fit.
                return;
            }
            wish = null;
        } catch (Patience.RanOut _) {
            wish = null;
        }
        if (lack.misfits() > 0) {
            testedPools.set(lack.end());
        }
        var key = new Watch.Key(
                sleeper.waiter.lane().end.viewIndex,
                lack.need(),
                wish == null ? null : wish.fit(),
                wish != null && wish.ofPool());
        watches.computeIfAbsent(lack.end(), _ -> new LinkedHashMap<>(2))
                .computeIfAbsent(key, _ -> new Watch(lack.end(), key))
                .add(sleeper, mark, wish, lack.misfits());
    }

    private void takeInChange(int end) {
        for (Watch watch : watchesOf(end)) {
            if (watch.key.need() == Stuck.Need.ANY_CHANGE) {
                var _ = wake(new Call(watch, watch.new Cursor(null, 0, searches, effort), null), Long.MAX_VALUE);
            } else if (watch.key.need() == Stuck.Need.READINESS && host.ready(end)) {
                Call call = new Call(watch, watch.new Cursor(null, 0, searches, effort), null);
                for (Call earlier : calls) {
                    if (earlier.watch.equals(watch) && earlier.woken != null) {
                        callsByWoken.remove(earlier.woken, earlier);
                    }
                }
                calls.removeIf(earlier -> earlier.watch.equals(watch));
                calls.add(call);
            }
        }
    }

    private void takeInArrival(Waiter item) {
        for (Watch watch : watchesOf(item.lane().end.viewIndex)) {
            if (watch.key.need() == Stuck.Need.NEW_ITEM) {
                Arrival arrival = arrivals.computeIfAbsent(item, Arrival::new);
                arrival.calls++;
                if (watch.key.ofPool()) {
                    testedPools.set(watch.end);
                }
                calls.add(new Call(watch, watch.new Cursor(item.item(), 0, searches, effort), arrival));
            }
        }
    }

    private boolean isLive(Call call) {
        return call.arrival == null ? host.ready(call.watch.end) : !call.arrival.isGone;
    }

    private boolean advance(Predicate<Waiter> passedOver) {
        boolean any = false;
        int kept = 0;
        for (Call call : calls) {
            boolean goesOn = isLive(call);
            if (goesOn && (call.woken == null || passedOver.test(call.woken))) {
                long many = !call.cursor.goesByAge()
                        ? Long.MAX_VALUE
                        : call.arrival == null ? Math.max(1, host.end(call.watch.end).free) : 1;
                goesOn = wake(call, many);
                any |= goesOn;
            }
            if (goesOn) {
                calls.set(kept++, call);
            } else {
                end(call);
            }
        }
        calls.subList(kept, calls.size()).clear();
        return any;
    }

    private void end(Call call) {
        callsByWoken.remove(call.woken, call);
        if (call.arrival != null && --call.arrival.calls == 0) {
            arrivals.remove(call.arrival.waiter, call.arrival);
        }
    }

    /** Returns whether it has woken any. */
    private boolean wake(Call call, long most) {
        Waiter last = null;
        Sleeper next;
        for (long left = most; left > 0 && (next = call.cursor.next(effort)) != null; left--) {
            last = next.waiter;
            wakeWithPartners(next);
        }
        callsByWoken.remove(call.woken, call);
        call.woken = most == Long.MAX_VALUE ? null : last;
        if (call.woken != null) {
            callsByWoken.put(call.woken, call);
        }
        return last != null;
    }

    /** Those that have gone to sleep since it did have not been tried with it. */
    private void wakeWithPartners(Sleeper first) {
        Deque<Sleeper> woken = new ArrayDeque<>(1);
        forget(first);
        for (Sleeper sleeper = first; sleeper != null; sleeper = woken.poll()) {
            int source = sleeper.waiter.lane().end.viewIndex;
            sleeper.waiter.setAsleep(false);
            host.wake(source);
            onWake.accept(sleeper.waiter);
            for (Watch watch : watchesOf(source)) {
                if (watch.key.need() == Stuck.Need.NEW_ITEM && watch.key.source() != source) {
                    Watch.Cursor partners = watch.new Cursor(sleeper.waiter.item(), sleeper.search, searches, effort);
                    for (Sleeper partner; (partner = partners.next(effort)) != null; ) {
                        forget(partner);
                        woken.add(partner);
                    }
                }
            }
        }
    }

    private void forget(Sleeper sleeper) {
        sleepers.remove(sleeper.waiter);
        for (Watch.Place place : sleeper.places) {
            Watch watch = place.watch();
            watch.remove(place);
            if (watch.isEmpty()) {
                Map<Watch.Key, Watch> ofEnd = requireNonNull(watches.get(watch.end));
                ofEnd.remove(watch.key);
                if (ofEnd.isEmpty()) {
                    watches.remove(watch.end);
                }
            }
        }
    }

    /** The calls that have woken the waiter may go on. */
    private void release(Waiter waiter) {
        if (!callsByWoken.isEmpty()) {
            callsByWoken.removeAll(waiter).forEach(call -> call.woken = null);
        }
    }
}
