package dev.tidelock.engine.negotiate;

import dev.tidelock.automaton.search.Step;
import dev.tidelock.engine.end.Custody;
import dev.tidelock.engine.end.Hold;
import dev.tidelock.engine.end.Lane;
import dev.tidelock.engine.end.LiveEnd;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides, oldest first, what becomes of each enabled step that the {@link Planner} finds. A step fires if all its ends are held
 * here. Otherwise it is an <i>attempt</i>: its ends are asked for, and withheld from younger steps. A step that a lower fragment
 * can decide is left to that, unless this one {@linkplain Survey needs} one of its ends.
 *
 * <p>Nothing is kept of an attempt but its ends. Any news of one puts them all back into the search, which finds the oldest
 * steps again. So attempts cannot wait for each other in a cycle, and none outlives its requests.
 *
 * <p>In a mesh, a step is left to the homes of its sources, and the {@link Bidder} says whether another fragment's is older.
 */
final class Attempts {
    private final View view;
    private final AbsentRivals absentRivals;
    private final Lender lender;
    private final RackDoubts rackDoubts;

    /** Null in a tree. */
    private final @Nullable Bidder bidder;

    /** In a mesh, by attempted end: since when the oldest request has waited for which it is to be asked. */
    private final Map<Integer, Long> asks = new HashMap<>(0);

    /** Out of the search, and no reason either. */
    private final BitSet withheld = new BitSet();

    /** The ends of steps that are left to lower fragments. They are out of the search. */
    private final BitSet left = new BitSet();

    /** The ends of the attempts that have been found since the search began afresh. */
    private final BitSet found = new BitSet();

    /** Those, and the ends of earlier attempts that the search may yet find again. */
    private final BitSet attempted = new BitSet();

    /** How many places attempts need at each sink that is held here. Younger steps may have the rest. */
    private final Map<Integer, Integer> owed = new HashMap<>(0);

    private final BlockedBuffers buffers = new BlockedBuffers();
    private boolean outdated;
    private boolean exhausted;
    private boolean awaitsSearch;
    private boolean awaitsTurn;
    private boolean hasFired;
    private boolean lastWasOwn;
    private boolean hasFiredOwn;

    Attempts(View view, AbsentRivals absentRivals, Lender lender, @Nullable Bidder bidder) {
        this.bidder = bidder;
        this.lender = lender;
        this.absentRivals = absentRivals;
        this.view = view;
        rackDoubts = new RackDoubts(view);
    }

    boolean hides(int end) {
        return withheld.get(end) || left.get(end);
    }

    boolean withholds(int end) {
        return withheld.get(end) || (left.get(end) && (bidder != null || view.holds(view.end(end))));
    }

    boolean isLeftBelow(int end) {
        return left.get(end);
    }

    boolean isAttempted(int end) {
        return attempted.get(end);
    }

    boolean areUnderWay() {
        return !attempted.isEmpty();
    }

    IntStream attemptedEnds() {
        return attempted.stream();
    }

    void forEachAsk(ObjLongConsumer<LiveEnd> ask) {
        asks.keySet().removeIf(end -> !attempted.get(end));
        asks.forEach((end, since) -> ask.accept(view.end(end), since));
    }

    /** The ends of lower steps that an attempt relies on. They only look empty here, since they are out of the search. */
    IntStream contestedEnds() {
        return found.stream().filter(left::get);
    }

    /** Whether the last search found no step that may fire. */
    boolean isExhausted() {
        return exhausted;
    }

    /** Whether the last search found no step, though it had those ends. In a tree, or where others may be reasons, it must have had all. */
    boolean isAtRest(List<Integer> ends) {
        if (bidder == null || view.scope.prospects().hasRivals()) {
            return exhausted && withheld.isEmpty() && left.isEmpty();
        }
        return exhausted && ends.stream().noneMatch(this::hides);
    }

    void noteNews(int end) {
        exhausted = false;
        outdated |= hides(end) || found.get(end) || rackDoubts.holdStepsBack();
    }

    /** What decided the fate of earlier steps has changed. */
    void reconsider() {
        outdated = true;
    }

    /** To be called before steps are planned. Slow searches go on until one has fired, or news could keep them at the oldest step. */
    void beginPass() {
        hasFiredOwn = false;
        exhausted = false;
        if (outdated && (hasFired || !awaitsSearch)) {
            outdated = false;
            hasFired = false;
            awaitsTurn = false;
            withheld.or(left);
            withheld.stream().forEach(view::wake);
            withheld.clear();
            left.clear();
            found.clear();
            owed.clear();
        }
    }

    /** The finder has no step, or none yet. */
    void noteNoStep() {
        awaitsSearch = view.finder.isSearching();
        exhausted = !awaitsSearch && !outdated;
        if (exhausted) {
            attempted.and(found);
            rackDoubts.retain(withheld::get);
            view.waits.noteNoStep();
        }
        buffers.release(end -> !isAttempted(end.viewIndex));
    }

    /** Whether another pass is due, though no more news comes. */
    boolean isDue() {
        return outdated && !awaitsSearch;
    }

    /** Whether that step, and any like it, is to fire if its ends are held here. */
    boolean isUncontested(Step step) {
        return (bidder == null || ends(step).allMatch(end -> bidder.isAloneAt(view.end(end))))
                && !view.scope.hasShared()
                && attempted.isEmpty()
                && view.waits.isIdle()
                && absentRivals.isEmpty()
                && view.halfDoubts.isIdle()
                && !lender.isJudging();
    }

    /** Returns whether the step is to fire now. If not, the search will not find it again until there is news. */
    boolean admit(Step step) {
        view.scope.learnFrom(step);
        if (view.hasRacks && awaitsDoubt(step)) {
            return false;
        }
        boolean held = !usesDrainingLane(step);
        for (int index = 0; index < step.size(); index++) {
            held &= view.holds(view.end(step.involved(index)));
        }
        if (held && bidder == null && isUncontested(step)) {
            hasFired = true;
            return true;
        }
        OptionalLong since = bidder == null ? OptionalLong.empty() : bidder.since(view, step);
        if (bidder != null && since.isEmpty()) {
            // Their homes see to them. Their partners stay in the search.
            uses(step).filter(end -> view.end(end).kind().source()).forEach(left::set);
            return false;
        }
        lastWasOwn = view.scope.isOwn(step);
        if (!lastWasOwn && !isToBeDecidedHere(step, held)) {
            leave(step);
            return false;
        }
        int[] outOfTurn = IntStream.concat(
                        view.waits.rotation.outOfTurn(step),
                        IntStream.range(0, step.uses())
                                .filter(use -> absentRivals.goBefore(view, step, use))
                                .map(step::end))
                .toArray();
        awaitsTurn |= outOfTurn.length > 0;
        int[] taken = outOfTurn.length > 0
                ? outOfTurn
                : IntStream.concat(
                                IntStream.range(0, step.uses())
                                        .filter(use -> isOwed(step.end(use))
                                                || awaitsVerdict(step, use)
                                                || view.waits.keepsFrom(step, use))
                                        .map(step::end),
                                ends(step).filter(end -> buffers.mayPassOver(view.end(end))))
                        .toArray();
        if (taken.length > 0) {
            IntStream.of(taken).forEach(withheld::set);
            ask(step);
            return false;
        }
        if (bidder != null) {
            held = held && ends(step).allMatch(end -> bidder.mayTrust(view.end(end), since.orElseThrow()));
            if (!bid(bidder, step, since.orElseThrow(), held)) {
                return false;
            }
        }
        if (!held) {
            attempt(step);
            return false;
        }
        ends(step).filter(end -> !found.get(end)).forEach(attempted::clear);
        outdated |= awaitsTurn;
        view.waits.noteStep(step);
        hasFiredOwn |= lastWasOwn;
        hasFired = true;
        return true;
    }

    boolean passesItemOver(Step step) {
        return view.hasRacks && rackDoubts.passingEnds(step).length > 0;
    }

    /** A rack whose step must wait is out of the search until there is news. */
    private boolean awaitsDoubt(Step step) {
        List<LiveEnd> awaited = rackDoubts.awaitedBy(step);
        if (!awaited.isEmpty()) {
            IntStream.of(rackDoubts.passingEnds(step)).forEach(withheld::set);
            ask(step);
            awaited.forEach(end -> note(end.viewIndex));
        }
        return !awaited.isEmpty();
    }

    /** Notes what the step is to ask for. Returns false if it is outranked, and those ends are then out of the search. */
    private boolean bid(Bidder own, Step step, long since, boolean held) {
        int[] lost = own.outranked(view, step, since).toArray();
        if (lost.length == 0 && held) {
            own.noteStep(view, step, since);
            return true;
        }
        (lost.length == 0 ? ends(step) : IntStream.of(lost)).forEach(end -> {
            note(end);
            asks.merge(end, since, Math::min);
        });
        IntStream.of(lost).forEach(withheld::set);
        return lost.length == 0;
    }

    /** What an earlier search asked for at the end counts no more. */
    private void note(int end) {
        if (!found.get(end)) {
            found.set(end);
            attempted.set(end);
            asks.remove(end);
        }
    }

    /** The step that was last admitted has joined a round. */
    void noteRound(List<Hold> holds, long round) {
        if (bidder != null) {
            bidder.noteRound(holds, round);
        }
        if (lastWasOwn && view.scope.hasShared()) {
            for (Hold hold : holds) {
                if (hold.end() instanceof MirrorEnd mirror) {
                    mirror.ownRound = round;
                }
            }
        }
    }

    /**
     * An own step may have ended the need, so after one the survey must confirm it before more is asked for. Ends that own rounds hold
     * are of no use to a lower fragment, and an attempt that has begun is carried through.
     */
    private boolean isToBeDecidedHere(Step lower, boolean held) {
        return ((held || !hasFiredOwn) && ends(lower).anyMatch(view.survey::needs))
                || ends(lower).allMatch(end -> attempted.get(end) || view.survey.isInOwnRound(end));
    }

    private boolean awaitsVerdict(Step step, int use) {
        Lane lane = lender.isJudging() ? view.finder.lane(step.end(use), step.choice(use)) : null;
        return lane != null && lender.awaitsVerdict(lane);
    }

    private boolean usesDrainingLane(Step step) {
        for (int use = 0; use < step.uses(); use++) {
            Lane lane = view.finder.lane(step.end(use), step.choice(use));
            if (lane != null && lane.isDraining()) {
                return true;
            }
        }
        return false;
    }

    private boolean isOwed(int index) {
        LiveEnd end = view.end(index);
        return owed.containsKey(index) && end.free - end.reserved <= owed.get(index);
    }

    private void leave(Step step) {
        uses(step).forEach(left::set);
        ends(step).filter(end -> view.end(end).custody == Custody.HERE).forEach(left::set);
    }

    private void ask(Step step) {
        ends(step).forEach(this::note);
        ends(step).mapToObj(view::end).filter(LiveEnd::isBlockedBriefly).forEach(buffers::ask);
    }

    private void attempt(Step step) {
        ask(step);
        uses(step).forEach(index -> {
            LiveEnd end = view.end(index);
            if (!end.kind().sink() || !view.holds(end)) {
                withheld.set(index);
            } else if (!end.definition.lossy()) {
                owed.merge(index, 1, Integer::sum);
            }
        });
        if (uses(step).noneMatch(withheld::get)) {
            uses(step).forEach(withheld::set);
        }
    }

    private static IntStream uses(Step step) {
        return IntStream.range(0, step.uses()).map(step::end);
    }

    private static IntStream ends(Step step) {
        return IntStream.range(0, step.size()).map(step::involved);
    }
}
