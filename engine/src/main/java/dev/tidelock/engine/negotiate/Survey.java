package dev.tidelock.engine.negotiate;

import dev.tidelock.automaton.FreeReading;
import dev.tidelock.automaton.Patience;
import dev.tidelock.automaton.search.Prospects;
import dev.tidelock.automaton.search.Sieve;
import dev.tidelock.engine.end.Custody;
import dev.tidelock.engine.end.LiveEnd;
import dev.tidelock.engine.end.NextItems;
import dev.tidelock.engine.proto.Messages.Loans.Want;
import dev.tidelock.model.End;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Works out which shared ends a fragment must borrow or watch, and has it return the rest.
 *
 * <p>A fragment answers for its own steps, and for every step at an end that it <i>needs</i>. A lower fragment uses a request as it
 * comes, so such a step could be enabled again and again and never be seen here. For each, the fragment therefore keeps a reason: it
 * watches one end that the step lacks. If the step lacks none, it needs them all.
 */
final class Survey {
    private final Negotiation negotiation;
    private final View view;
    private final Borrower borrower;
    private final Outlook outlook;
    private final Siftings siftings = new Siftings();
    private BitSet needed = new BitSet();

    /** The watches that this survey has chosen. */
    private final Map<Integer, Want> watches = new LinkedHashMap<>(0);

    /** Needed ends whose other steps have yet to be surveyed. */
    private final Deque<Integer> unsurveyed = new ArrayDeque<>(0);

    Survey(Negotiation negotiation, View view) {
        this.negotiation = negotiation;
        this.view = view;
        this.borrower = negotiation.borrower;
        this.outlook = new Outlook(view) {
            @Override
            public boolean ready(int end) {
                return (!view.scope.isShared(end) || needs(end))
                        && view.end(end).custody != Custody.ABOVE
                        && super.ready(end);
            }
        };
    }

    boolean needs(int end) {
        return needed.get(end);
    }

    /** Whether an undecided round has an own step at that shared end. */
    boolean isInOwnRound(int end) {
        return negotiation.commit.coordinator.isUndecided(mirror(end).ownRound);
    }

    /** To be called after steps are planned. */
    void run() {
        if (!view.scope.hasShared()) {
            return;
        }
        BitSet before = needed;
        needed = new BitSet();
        List<MirrorEnd> spare = new ArrayList<>();
        try {
            Patience limit = new FreeReading(new WorkLimit(view));
            withdrawIdleWatches(limit);
            findNeeds(limit);
            borrower.sharedEnds().stream()
                    .filter(end -> isSpare(end.viewIndex, limit))
                    .forEach(spare::add);
        } catch (Patience.RanOut _) {
            giveUp(before);
        }
        if (needed.stream().anyMatch(view.attempts::isLeftBelow)) {
            // The steps that were left below are to be decided here after all.
            view.attempts.reconsider();
            spare.clear();
        }
        IntStream.concat(needed.stream(), view.attempts.attemptedEnds()).forEach(end -> borrower.ask(view.end(end)));
        spare.forEach(borrower::giveBack);
        watches.forEach((end, want) -> borrower.want(mirror(end), want, sieve(end, want)));
        watches.clear();
        unsurveyed.clear();
    }

    /** A watch that trips in vain costs a lower step a round trip. They stand while rounds go on, whose clients may be about to ask again. */
    private void withdrawIdleWatches(Patience limit) {
        if (!negotiation.commit.coordinator.isSettled()
                || view.scope.sharedEnds().noneMatch(end -> mirror(end).isWatched())) {
            return;
        }
        IntPredicate isEmpty = end -> view.scope.isShared(end) && !view.end(end).hasSupply();
        Prospects prospects = view.scope.prospects().given(outlook, view.scope::isShared, limit);
        boolean idle = prospects.gates().stream()
                .allMatch(gate -> prospects
                        .candidate(gate, Scope.orLast(step -> isAwaited(step, isEmpty) && view.scope.isOwn(step)))
                        .isEmpty());
        if (idle && view.waits.isIdle()) {
            view.scope.sharedEnds().forEach(end -> borrower.withdrawWatch(mirror(end)));
        }
    }

    private MirrorEnd mirror(int sharedEnd) {
        return (MirrorEnd) view.end(sharedEnd);
    }

    private void findNeeds(Patience limit) {
        view.waits.forEachKept((end, _, _) -> need(end));
        view.attempts.contestedEnds().forEach(this::need);
        // A search from a source is short, whereas one from a gate looks at every source behind it.
        for (MirrorEnd end : borrower.sharedEnds()) {
            int source = end.viewIndex;
            if (!end.kind().source() || !isOpen(source, Want.WATCH_SIEVED)) {
                continue;
            }
            if (isInOwnRound(source)
                    && sieve(source, Want.WATCH_SIEVED) != null
                    && isLacking(source, Want.WATCH_SIEVED)) {
                // It has just had such a step, so a search would most likely find it again.
                watches.put(source, Want.WATCH_SIEVED);
            } else {
                keepReasons(source, Want.WATCH_SIEVED, limit);
            }
        }
        if (view.scope.sharedEnds().anyMatch(end -> isOpen(end, Want.WATCH_SIEVED))) {
            view.scope.prospects().gates().forEach(gate -> keepReasons(gate, Want.WATCH_SIEVED, limit));
        }
        while (!unsurveyed.isEmpty()) {
            keepReasons(unsurveyed.remove(), Want.WATCH, limit);
        }
    }

    /** Watches stand, so the next survey gets further. If there is no new one, this fragment decides every step for now. */
    private void giveUp(BitSet before) {
        if (watches.keySet().stream().anyMatch(end -> view.end(end).custody != Custody.HERE)) {
            needed.or(before);
            // A watch adds nothing to an ask, and that loan brings the next survey.
            if (watches.keySet().stream()
                    .anyMatch(end -> view.end(end).custody != Custody.HERE && mirror(end).want != Want.ASK)) {
                negotiation.region.schedule();
            }
        } else {
            IntStream.range(0, view.size()).forEach(this::need);
        }
    }

    private void keepReasons(int through, Want want, Patience limit) {
        List<Integer> ends;
        do {
            ends = watchLacks(through, want, limit);
            ends.forEach(this::need);
        } while (!ends.isEmpty());
    }

    /**
     * Watches an end that is lacking for each step through an end or gate, until it meets one that lacks none. Returns that step's open ends.
     *
     * @param want the weakest watch that will do. A sieve passes only the items of own steps, so then only those count.
     */
    private List<Integer> watchLacks(int through, Want want, Patience limit) {
        IntPredicate open = end -> (end != through || want == Want.WATCH_SIEVED) && isOpen(end, want);
        IntPredicate supposed = open.or(
                end -> end == through && want == Want.WATCH && view.end(end).hasSupply());
        Predicate<Prospects.Candidate> unseen = candidate ->
                candidate.ends().stream().anyMatch(open::test) && (want == Want.WATCH || view.scope.isOwn(candidate));
        while (true) {
            List<Integer> ends = view
                    .scope
                    .prospects()
                    .given(outlook, supposed, limit)
                    .candidate(
                            through,
                            Scope.orLast(candidate ->
                                    isAwaited(candidate, end -> isOpen(end, want) && isLacking(end, want))
                                            && unseen.test(candidate)))
                    .filter(unseen)
                    .stream()
                    .flatMap(candidate -> candidate.ends().stream())
                    .filter(open::test)
                    .toList();
            Optional<Integer> lacking = ends.stream()
                    .filter(end -> isLacking(end, want))
                    .min(Comparator.comparingLong(end -> view.end(end).usage.lastTicket()));
            if (lacking.isEmpty()) {
                return ends;
            }
            watches.put(lacking.get(), sieve(lacking.get(), want) == null ? Want.WATCH : want);
        }
    }

    /** Of two ends that are both empty, the first to have something must wait for the other, and will be seen. */
    private boolean isAwaited(Prospects.Candidate candidate, IntPredicate isEmpty) {
        List<Integer> queues = candidate.ends().stream()
                .filter(end -> !view.end(end).isAlwaysSupplied())
                .toList();
        return queues.size() < 2 || !queues.stream().allMatch(isEmpty::test);
    }

    /** Whether a lower fragment could use what comes to the end, once it is returned, before that is heard of here. */
    private boolean isOpen(int index, Want enough) {
        if (!view.scope.isShared(index) || needed.get(index)) {
            return false;
        }
        MirrorEnd end = mirror(index);
        Want standing = end.want == Want.ASK ? Want.NOTHING : end.want;
        return standing.compareTo(enough) < 0
                && watches.getOrDefault(index, Want.NOTHING).compareTo(enough) < 0
                && (Outlook.isInService(end) || awaitsRoom(end));
    }

    /** A lossy sink that may not lose, since its buffer is being emptied, lacks room like any other. */
    private static boolean awaitsRoom(LiveEnd end) {
        return end.definition.lossy() && !end.isWanted() && !Outlook.isInService(end);
    }

    /** The holder of an end above answers for its steps, until it has returned it. */
    private boolean isLacking(int index, Want want) {
        Sieve sieve = sieve(index, want);
        return view.end(index).custody == Custody.ABOVE
                || !view.end(index).hasSupply()
                || awaitsRoom(view.end(index))
                || (sieve != null
                        && siftings.of(view.end(index), sieve).verdict(negotiation.region::schedule)
                                == NextItems.Verdict.NONE_PASSES);
    }

    private @Nullable Sieve sieve(int end, Want want) {
        return want == Want.WATCH_SIEVED && view.end(end).kind().source()
                ? view.scope.prospects().sieve(end)
                : null;
    }

    private void need(int end) {
        if (view.scope.isShared(end) && !needed.get(end)) {
            needed.set(end);
            unsurveyed.add(end);
        }
    }

    /**
     * Two kinds of ends stay though they are not needed, which saves asking for them again: one whose own step is under way, and one
     * whose request can go nowhere until a watched end has something.
     */
    private boolean isSpare(int index, Patience limit) {
        LiveEnd end = view.end(index);
        if (needed.get(index) || view.attempts.isAttempted(index)) {
            return false;
        }
        if (view.attempts.isLeftBelow(index)) {
            return true;
        }
        if (isInOwnRound(index)) {
            return !watchLacks(index, Want.WATCH, limit).isEmpty();
        }
        return watches.containsKey(index)
                || end.first() == null
                || !Outlook.isInService(end)
                || end.definition.node() == End.NO_NODE
                || view.scope
                        .prospects()
                        .given(outlook, other -> isOpen(other, Want.WATCH), limit)
                        .candidate(index, _ -> true)
                        .isPresent();
    }
}
