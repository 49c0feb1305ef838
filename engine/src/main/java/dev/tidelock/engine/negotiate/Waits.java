package dev.tidelock.engine.negotiate;

import dev.tidelock.automaton.Patience;
import dev.tidelock.automaton.search.Ends;
import dev.tidelock.automaton.search.Prospects;
import dev.tidelock.automaton.search.Step;
import dev.tidelock.engine.end.Custody;
import dev.tidelock.engine.end.Lane;
import dev.tidelock.engine.end.LiveEnd;
import dev.tidelock.engine.end.Region;
import dev.tidelock.engine.turn.Chore;
import dev.tidelock.engine.turn.Context;
import dev.tidelock.engine.turn.Counter;
import dev.tidelock.engine.turn.Timers;
import dev.tidelock.model.End;
import dev.tidelock.model.Settings;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Helps a request whose partners never wait together, because younger steps use each as it comes. Once it has been passed at every
 * end that it lacks, it waits for the rarest of them. When that is back, all are kept from younger steps: for as long as the others
 * should take, and at most for the request's age or the connector's patience, besides the round trips. After a wait in vain, the next
 * comes when its age has doubled. No other request waits for the same partner until that has been back, and no step is kept back twice.
 * So patience adds one wait at most to the bound on progress.
 *
 * <p>The search goes by the age of sources, so a take whose partners have met could still lose them to a younger put. It is therefore
 * <i>overdue</i>: the search starts from it when its age comes up.
 */
final class Waits {
    private static final int REVIEWS_IN_PATIENCE = 20;
    private static final int ENDS_EXAMINED_AT_A_TIME = 16;

    /** The request's end, two partners and a rival. With one partner, the oldest request is served anyway. */
    private static final int FEWEST_ENDS = 4;

    /** In times that a vote may take: for a loan, and for the rounds under way. */
    private static final int VOTES_IN_A_WAIT = 2;

    private final class Wait {
        final Lane lane;
        final long since;
        final List<Integer> ends;
        final long passedSince;

        /** Of the ends at which the request has been passed. */
        int rarest;

        /** Whether the rarest end is back, or about to be. */
        boolean keeps;

        /** The ends of the steps that it has kept back. */
        final BitSet delayed = new BitSet();

        /** The sources at which only some items may suit the request. */
        final List<Integer> sifted;

        /** Those that have had another item, in this wait or an earlier one of the request. */
        final BitSet mixed = new BitSet();

        long keptSince;
        Timers.Timer timer;

        Wait(Lane lane, List<Integer> ends) {
            this.lane = lane;
            this.since = lane.since;
            this.ends = ends;
            this.passedSince = passedSince(lane);
            this.sifted = sightings.sifted(lane, ends);
            lastPause(lane).ifPresent(pause -> mixed.or(pause.mixed));
            this.rarest = findRarest();
            this.timer = context.timers.after(2 * Math.max(age(lane), patienceNanos), this::giveUp);
        }

        /** How long an end may take to come back. Where only some items suit, one is known to have come since the last wait. */
        private long pauseNanos(int end, long nowTicket) {
            return Math.max(view.end(end).usage.pauseNanos(nowTicket), mixed.get(end) ? nowTicket - passedSince : 0);
        }

        private int findRarest() {
            long nowTicket = context.ticket();
            return ends.stream()
                    .filter(end -> view.end(end).usage.lastTicket() > passedSince)
                    .max(Comparator.comparingLong(end -> pauseNanos(end, nowTicket)))
                    .orElseThrow();
        }

        /** Of two ends that are about as rare, each might otherwise yield to the other just as it comes back. */
        private void reviseRarest() {
            int other = findRarest();
            long nowTicket = context.ticket();
            if (2 * pauseNanos(other, nowTicket) > 3 * pauseNanos(rarest, nowTicket)) {
                rarest = other;
            }
        }

        void proceed() {
            reviseRarest();
            boolean isMoot =
                    !lane.isFree() || lane.since > since || ends.stream().anyMatch(end -> view.isOutranked(end, since));
            if (isMoot || isMet()) {
                if (!isMoot && !lane.end.kind().source()) {
                    overdue.add(this);
                }
                if (!delayed.isEmpty()) {
                    helped.put(lane.end, ends);
                }
                end();
            } else if (!keeps && (isBack(rarest) || pauseNanos(rarest, context.ticket()) < roundTripsNanos(ends))) {
                context.count(Counter.WAITS);
                keeps = true;
                keptSince = context.nowNanos;
                setLimit();
            }
        }

        private void setLimit() {
            timer.cancel();
            long keepNanos = Math.min(2 * Math.min(longestPauseNanos(), age(lane) / 2), patienceNanos);
            timer = context.timers.after(
                    Math.max(0, keptSince + keepNanos + roundTripsNanos(ends) - context.nowNanos), this::giveUp);
        }

        private boolean isMet() {
            return ends.stream().allMatch(this::isAtHand);
        }

        private boolean isAtHand(int end) {
            return view.holds(view.end(end)) && !view.end(end).isBlocked() && isBack(end);
        }

        private boolean isBack(int index) {
            LiveEnd end = view.end(index);
            Patience limit = new WorkLimit(view);
            return end.hasSupply()
                    && (!sifted.contains(index)
                            || view.isDiscarded()
                            || end.lanes().stream()
                                    .anyMatch(item -> item.isFree() && sightings.suits(lane, ends, item, limit)));
        }

        /** Whether the item is no partner. The wait then allows for a longer pause at its source. */
        boolean letsGo(Lane item) {
            int source = item.end.viewIndex;
            if (!sifted.contains(source)
                    || (!keeps && mixed.get(source))
                    || sightings.suits(lane, ends, item, new WorkLimit(view))) {
                return false;
            }
            if (!mixed.get(source)) {
                mixed.set(source);
                if (keeps) {
                    setLimit();
                }
            }
            return true;
        }

        private long longestPauseNanos() {
            return ends.stream()
                    .filter(end -> !isAtHand(end))
                    .mapToLong(end -> pauseNanos(end, context.ticket()))
                    .max()
                    .orElse(0);
        }

        private void giveUp() {
            helped.remove(lane.end);
            end();
            if (keeps) {
                // It was in vain for the step's other requests too, which would otherwise each wait in turn.
                ends.stream()
                        .map(end -> view.end(end).first())
                        .filter(Objects::nonNull)
                        .forEach(this::pause);
            }
        }

        private void end() {
            timer.cancel();
            ends.forEach(waits::remove);
            if (keeps && !isMet()) {
                long nowTicket = context.ticket();
                Stream.concat(ends.stream(), delayed.stream().boxed()).forEach(end -> inVain.put(end, nowTicket));
            }
            pause(lane);
            planAfresh();
        }

        private void pause(Lane request) {
            long nowTicket = context.ticket();
            pauses.put(
                    request.end,
                    new Pause(
                            nowTicket,
                            nowTicket + (keeps ? age(request) : 0),
                            request.end.equals(lane.end) ? mixed : new BitSet()));
        }
    }

    /** When the last wait for a request was over, and when the next may begin. */
    private record Pause(long fromTicket, long untilTicket, BitSet mixed) {}

    final Rotation rotation;
    private final Region region;
    private final Context context;
    private final View view;
    private final Sightings sightings;
    private final Chore review;
    private final long patienceNanos;

    /** Where no distance keeps partners out of step, most meet by themselves. A request then gets its first wait only at this age. */
    private final long leastAgeNanos;

    /** By each of their ends. */
    private final Map<Integer, Wait> waits = new LinkedHashMap<>(0);

    /** The waits of takes that have been met, oldest first, until the search has got to them. */
    private final Queue<Wait> overdue = new PriorityQueue<>(1, Comparator.comparingLong(wait -> wait.since));

    private final Map<LiveEnd, Pause> pauses = new HashMap<>(0);
    private final Map<LiveEnd, Long> waitsBegun = new HashMap<>(0);

    /** When a wait last ended in vain that needed an end, or kept one of its steps back. */
    private final Map<Integer, Long> inVain = new HashMap<>(0);

    /** The far ports whose clients may be about to ask again, and since when. */
    private final Map<Integer, Long> expected = new HashMap<>(0);

    /** The ends at which the last wait was needed and was not in vain. They are examined before every pass, and others now and then. */
    private final Map<LiveEnd, List<Integer>> helped = new LinkedHashMap<>(0);

    private int nextExamined;

    Waits(Region region, View view) {
        this.region = region;
        this.context = region.context;
        this.view = view;
        this.sightings = new Sightings(view, this::passedSince);
        this.rotation = new Rotation(view, context, this::planAfresh);
        // A bag or pool gives its oldest item that can flow, and keeps none back for a request that cannot.
        this.patienceNanos = view.ends().anyMatch(end -> end.definition.isRack())
                ? 0
                : TimeUnit.MILLISECONDS.toNanos(
                        region.part.store.part().settings().patienceMs());
        long usualNanos = TimeUnit.MILLISECONDS.toNanos(Settings.DEFAULT.patienceMs());
        this.review = new Chore(work -> context.timers.after(patienceNanos / REVIEWS_IN_PATIENCE, work), this::review);
        boolean hasFarBuffers = region.part.isSpread
                && view.ends()
                                .filter(end -> end.kind() == End.Kind.PUSH || end.kind() == End.Kind.POP)
                                .count()
                        > 1;
        this.leastAgeNanos = region.coordinatesOthers() || hasFarBuffers ? 0 : Math.min(patienceNanos, usualNanos);
    }

    boolean isIdle() {
        return waits.isEmpty() && overdue.isEmpty() && rotation.isIdle();
    }

    interface Keeper {
        /**
         * The end must be held here.
         *
         * @param since of the request for which it is kept
         * @param mayServe false if it has only items that do not suit that request
         */
        void keep(int end, long since, BooleanSupplier mayServe);
    }

    void forEachKept(Keeper keeper) {
        rotation.forEachClaim((end, since) -> keeper.keep(end, since, () -> true));
        overdue.forEach(wait -> wait.ends.forEach(end -> keeper.keep(end, wait.since, () -> true)));
        waits.forEach((end, wait) -> {
            if (wait.keeps || wait.rarest == end) {
                keeper.keep(end, wait.since, () -> !view.end(end).hasSupply() || wait.isBack(end));
            }
        });
    }

    /** See {@link Ends#overdueSink}. */
    int overdueSink() {
        Wait oldest = overdue.peek();
        return oldest == null ? Ends.NONE : oldest.lane.end.viewIndex;
    }

    /** The step is to fire. Unless its items are older, the search has got to the oldest overdue take, and served it if it could. */
    void noteStep(Step step) {
        Wait oldest = overdue.peek();
        if (oldest != null
                && IntStream.range(0, step.uses())
                        .filter(use -> view.end(step.end(use)).kind().source())
                        .mapToObj(use -> view.finder.lane(step.end(use), step.choice(use)))
                        .noneMatch(lane -> lane != null && lane.since < oldest.since)) {
            overdue.remove();
        }
        overdue.removeIf(wait -> IntStream.range(0, step.uses()).anyMatch(use -> wait.ends.contains(step.end(use))));
    }

    /** No step may fire. */
    void noteNoStep() {
        overdue.clear();
    }

    /** Whether the step must leave the end of that use to an older request. Within one fragment, a request that has timed out waits for none. */
    boolean keepsFrom(Step step, int keptUse) {
        Wait wait = waits.get(step.end(keptUse));
        if (wait == null) {
            return false;
        }
        Lane item = view.finder.lane(step.end(keptUse), step.choice(keptUse));
        if ((item != null && wait.letsGo(item)) || !wait.keeps) {
            return false;
        }
        boolean local = true;
        boolean closing = false;
        for (int use = 0; use < step.uses(); use++) {
            Lane lane = view.finder.lane(step.end(use), step.choice(use));
            if (lane != null
                    && (lane.equals(wait.lane)
                            || lane.since < inVainTicket(step.end(use))
                            || (lane.since < wait.since && !wait.equals(waits.get(step.end(use)))))) {
                return false;
            }
            local &= view.end(step.end(use)).piece.isOwn();
            closing |= lane != null && lane.isClosing();
        }
        if (local && closing) {
            return false;
        }
        IntStream.range(0, step.uses()).map(step::end).forEach(wait.delayed::set);
        return true;
    }

    /**
     * A request that has timed out gets no verdict while a step at those ends is undecided. Within one fragment, the waits that may be the
     * cause give up.
     */
    void giveWay(List<Integer> ends) {
        if (waits.isEmpty()
                || !view.attempts.isExhausted()
                || !ends.stream().allMatch(end -> view.end(end).piece.isOwn())) {
            return;
        }
        waits.values().stream()
                .distinct()
                .filter(wait -> region.coordinatesOthers()
                        ? ends.stream().anyMatch(wait.delayed::get)
                        : !wait.delayed.isEmpty())
                .toList()
                .forEach(Wait::giveUp);
    }

    private long inVainTicket(int end) {
        return inVain.getOrDefault(end, Long.MIN_VALUE);
    }

    /**
     * A request at that far port has been dismissed. A client that polls is now away for a round trip, so two of them might never be
     * heard together. A request that lacks only such ports gets its verdict that much later.
     */
    void expectBack(LiveEnd port) {
        int end = port.viewIndex;
        if (patienceNanos > 0 && !expected.containsKey(end)) {
            expected.put(end, context.ticket());
            context.timers.after(Math.min(port.piece.votes.lateNanos(), patienceNanos), () -> {
                expected.remove(end);
                region.schedule();
            });
        }
    }

    /** Whether the port has been expected since before that ticket. */
    boolean isExpectedBack(int end, long ticket) {
        return expected.getOrDefault(end, Long.MAX_VALUE) < ticket;
    }

    /** To be called before steps are planned. */
    void beginPass() {
        if (!helped.isEmpty() && patienceNanos > 0) {
            examine(helped.keySet().stream()
                    .map(LiveEnd::first)
                    .filter(Objects::nonNull)
                    .filter(this::isDue)
                    .toList());
        }
        if (!sightings.isEmpty()) {
            WorkLimit limit = new WorkLimit(view);
            sightings.showNext(ENDS_EXAMINED_AT_A_TIME, lane -> !isDue(lane) || examineBesideItem(lane, limit));
        }
        if (!waits.isEmpty()) {
            waits.values().stream().distinct().toList().forEach(Wait::proceed);
        }
        if (!helped.isEmpty() || !rotation.isIdle()) {
            rotation.beginPass(helped);
        }
        if (view.size() >= FEWEST_ENDS && patienceNanos > 0) {
            review.schedule();
        }
    }

    long roundTripsNanos(List<Integer> ends) {
        return VOTES_IN_A_WAIT
                * ends.stream()
                        .map(end -> view.end(end).piece)
                        .filter(piece -> !piece.isOwn())
                        .mapToLong(piece -> piece.votes.lateNanos())
                        .max()
                        .orElse(0);
    }

    private void planAfresh() {
        view.attempts.reconsider();
        region.schedule();
    }

    private long age(Lane lane) {
        return context.ticket() - unservedSince(lane);
    }

    private void review() {
        if (view.isDiscarded() || !region.part.isRunning()) {
            return;
        }
        long latestUse =
                view.ends().mapToLong(end -> end.usage.lastTicket()).max().orElse(0);
        List<Lane> passed = new ArrayList<>();
        for (int seen = 0; seen < view.size() && passed.size() < ENDS_EXAMINED_AT_A_TIME; seen++) {
            nextExamined = (nextExamined + 1) % view.size();
            Lane lane = view.end(nextExamined).first();
            if (lane != null && isDue(lane) && latestUse > passedSince(lane) && age(lane) >= leastAgeNanos) {
                passed.add(lane);
            }
        }
        examine(passed);
    }

    private void examine(List<Lane> requests) {
        Patience limit = new WorkLimit(view);
        Patience limitOfGuesses = new WorkLimit(view);
        for (Lane lane : requests.stream()
                .sorted(Comparator.comparingLong(request -> request.since))
                .toList()) {
            try {
                stepFor(lane, limit).ifPresent(step -> begin(lane, step.ends()));
            } catch (Patience.RanOut _) {
                guessFor(lane, limitOfGuesses).ifPresent(step -> begin(lane, step.ends()));
            }
        }
    }

    /** Returns whether the limit sufficed. */
    private boolean examineBesideItem(Lane lane, WorkLimit limit) {
        boolean hasWholeTurn = limit.isUntouched();
        try {
            stepFor(lane, limit).ifPresent(step -> begin(lane, step.ends()));
            return true;
        } catch (Patience.RanOut _) {
            if (hasWholeTurn) {
                sightings.supposeSuited(lane);
            }
            return false;
        }
    }

    private boolean isDue(Lane lane) {
        LiveEnd end = lane.end;
        return !end.definition.lossy()
                && view.answersFor(end)
                && end.custody != Custody.ABOVE
                && !waits.containsKey(end.viewIndex)
                && lastPause(lane)
                        .filter(pause -> pause.untilTicket > context.ticket())
                        .isEmpty();
    }

    /** Each request begins anew. */
    private Optional<Pause> lastPause(Lane lane) {
        return Optional.ofNullable(pauses.get(lane.end)).filter(pause -> pause.fromTicket >= unservedSince(lane));
    }

    static long unservedSince(Lane lane) {
        return Math.max(lane.since, lane.end.usage.lastTicket());
    }

    /** A partner that has been used since then has passed the request. */
    private long passedSince(Lane lane) {
        Pause pause = pauses.get(lane.end);
        return Math.max(unservedSince(lane), pause == null ? 0 : pause.fromTicket);
    }

    private Optional<Prospects.Candidate> stepFor(Lane lane, Patience limit) {
        return view.scope
                .prospects()
                .given(new Outlook(view), endsThatPassed(lane), limit)
                .leanCandidate(lane.end.viewIndex)
                .filter(step -> sightings.confirm(lane, step) && isWorthWait(lane, step));
    }

    /** For items that cost too much to judge in a turn. Any items are supposed, and the steps that they might take get a wait in turn. */
    private Optional<Prospects.Candidate> guessFor(Lane lane, Patience limit) {
        Set<Prospects.Candidate> steps = new LinkedHashSet<>();
        try {
            Prospects prospects =
                    view.scope.prospects().given(Ends.IDLE, endsThatPassed(lane).or(new Outlook(view)::ready), limit);
            if (!lane.end.kind().source()) {
                // An item that waits for more partners than these has guesses of its own.
                return prospects.leanCandidate(lane.end.viewIndex).filter(step -> isWorthWait(lane, step));
            }
            var _ = prospects.candidate(
                    lane.end.viewIndex,
                    step -> isWorthWait(lane, step) && steps.add(step) && steps.size() == view.size());
        } catch (Patience.RanOut _) {
            // Those found so far must do.
        }
        return steps.stream()
                .skip(steps.isEmpty() ? 0 : waitsBegun.getOrDefault(lane.end, 0L) % steps.size())
                .findFirst();
    }

    private IntPredicate endsThatPassed(Lane lane) {
        long since = passedSince(lane);
        return end -> hasPassed(view.end(end), Math.max(since, inVainTicket(end)));
    }

    /** A lower fragment waits for its own steps, unless it is steps from here that pass them. */
    private boolean isWorthWait(Lane lane, Prospects.Candidate step) {
        long since = passedSince(lane);
        List<LiveEnd> ends = step.ends().stream().map(view::end).toList();
        return ends.stream().filter(end -> !end.definition.lossy()).count() >= FEWEST_ENDS - 1
                && ends.stream()
                        .noneMatch(
                                end -> waits.containsKey(end.viewIndex) || view.isOutranked(end.viewIndex, lane.since))
                && (ends.stream().anyMatch(end -> end.servedTicket > since) || view.scope.isOwn(step))
                && ends.stream().anyMatch(end -> end.usage.lastTicket() > since);
    }

    /** What a lower fragment uses behind a watch that still stands could not have served the request. */
    private static boolean hasPassed(LiveEnd end, long sinceTicket) {
        return end.usage.lastTicket() > sinceTicket
                && Outlook.isInService(end)
                && (end.servedTicket > sinceTicket || !Sightings.isSieved(end));
    }

    private void begin(Lane lane, List<Integer> ends) {
        Wait wait = new Wait(lane, ends);
        ends.forEach(end -> waits.put(end, wait));
        waitsBegun.merge(lane.end, 1L, Long::sum);
        region.schedule();
    }
}
