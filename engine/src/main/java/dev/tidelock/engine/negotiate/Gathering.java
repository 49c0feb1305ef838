package dev.tidelock.engine.negotiate;

import dev.tidelock.automaton.Patience;
import dev.tidelock.engine.end.Lane;
import dev.tidelock.engine.end.LiveEnd;
import dev.tidelock.engine.end.Overdue;
import dev.tidelock.engine.end.Region;
import dev.tidelock.engine.turn.Chore;
import dev.tidelock.engine.turn.Context;
import dev.tidelock.engine.turn.Counter;
import dev.tidelock.model.End;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Brings together the ends of a step that needs several busy ones. Younger steps take each as it comes, so no leader may
 * ever see them all free at once. For the request that has waited longest, they are {@linkplain Reservations reserved}, and
 * kept from all steps until each is ready. That lasts for a few round trips at most, and is tried less often if it fails.
 * Ends that rivals have for longer are left to {@link Lookouts}.
 */
final class Gathering {
    private static final long REVIEW_MILLIS = 50;
    private static final int ENDS_EXAMINED_AT_A_TIME = 16;

    /** An end that has not been used for so long is not waited for, unless an attempt lasts longer. */
    private static final long BUSY_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** In times that a vote may take: for the reservation, for the rounds under way, and for the step's own. */
    private static final int ATTEMPT_VOTES = 3;

    private static final int LONGEST_PAUSE_ATTEMPTS = 16;

    /** Paces the attempts of a fragment that sees no other. They only look for missing buffers, and withhold nothing. */
    private static final long LONE_VOTE_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

    /** A waiting end, two buffers that it needs, and a rival. */
    private static final int FEWEST_ENDS = 4;

    /** @param ends those of the step, the lane's included */
    record Goal(Lane lane, long position, List<LiveEnd> ends, long attemptNanos) {
        /** Whether the request has been served, or has gone. */
        boolean isReached() {
            return lane.position() > position || !(lane.isFree() || lane.isHeld());
        }
    }

    private record Attempt(Goal goal, long untilTicket) {}

    private final Negotiation negotiation;
    private final Region region;
    private final Context context;
    private final Chore review;
    private final Lookouts lookouts = new Lookouts();

    /** Whether its own steps compete for buffers that other shards may fill or empty. */
    private final boolean hasFarBuffers;

    /** The ticket before which an end gets no other attempt. */
    private final Map<LiveEnd, Long> pauses = new HashMap<>(0);

    /** The ends whose last gathered step no child could have found. */
    private final Set<LiveEnd> unseenByChild = new HashSet<>(0);

    private @Nullable Attempt attempt;

    /** Whether the attempt has had all its ends at once. */
    private boolean gathered;

    private long shortRoundTicket;

    Gathering(Negotiation negotiation) {
        this.negotiation = negotiation;
        this.region = negotiation.region;
        this.context = region.context;
        this.review = new Chore(context.timers.afterMillis(REVIEW_MILLIS), this::review);
        this.hasFarBuffers = region.part.isSpread
                && region.own.fragment.ends().size() >= FEWEST_ENDS
                && region.own.fragment.ends().stream()
                                .filter(end -> isBuffer(end.kind()))
                                .count()
                        > 1;
    }

    /** Those that are to be reserved. */
    Stream<LiveEnd> ends() {
        return Stream.concat(inAttempt().stream(), lookouts.ends());
    }

    boolean isAttempting(LiveEnd end) {
        return inAttempt().contains(end);
    }

    private List<LiveEnd> inAttempt() {
        return attempt == null ? List.of() : attempt.goal().ends();
    }

    /** The view is being dropped. */
    void forget() {
        attempt = null;
        pauses.clear();
        lookouts.forget();
        unseenByChild.clear();
    }

    void noteShortRound() {
        shortRoundTicket = context.ticket();
    }

    /** To be called before steps are planned. */
    void noteActivity() {
        if (attempt != null) {
            pursue(attempt);
        }
        if (!lookouts.isIdle()) {
            keepLookouts(negotiation.view(), context.ticket());
        }
        if (negotiation.seesOthers() || hasFarBuffers) {
            review.schedule();
        }
    }

    private void keepLookouts(View view, long nowTicket) {
        if (lookouts.endPointless(nowTicket)) {
            negotiation.reservations.tellChildren(false);
        }
        Goal due = attempt == null ? lookouts.due(view) : null;
        if (due != null) {
            pursue(start(due, nowTicket));
        }
        lookouts.keep(view, inAttempt(), nowTicket);
    }

    private Attempt start(Goal goal, long nowTicket) {
        context.count(Counter.GATHERINGS);
        Attempt started = new Attempt(goal, nowTicket + goal.attemptNanos());
        attempt = started;
        gathered = false;
        negotiation.reservations.tellChildren(false);
        return started;
    }

    private void pursue(Attempt current) {
        View view = negotiation.view();
        Goal goal = current.goal();
        long nowTicket = context.ticket();
        boolean served = goal.isReached();
        boolean over = served || nowTicket > current.untilTicket();
        boolean underWay = goal.lane().isHeld() && !goal.lane().end.broken;
        boolean open = underWay || goal.ends().stream().allMatch(end -> isThereToStay(end, view));
        gathered |= open;
        goal.ends().forEach(end -> view.withhold(end.viewIndex, !open && !over));
        if (over) {
            if (served) {
                pauses.remove(goal.lane().end);
            }
            List<LiveEnd> missing = goal.ends().stream()
                    .filter(end -> !view.isAvailable(end.viewIndex))
                    .toList();
            if (served || gathered || isLeftToChild(goal, missing) || !lookouts.await(goal, missing, nowTicket)) {
                lookouts.end(goal, nowTicket);
            }
            attempt = null;
            negotiation.reservations.tellChildren(false);
        }
    }

    /** A port that stayed reserved here would keep a child from deciding the step itself, whenever its client comes. */
    private boolean isLeftToChild(Goal goal, List<LiveEnd> missing) {
        return Reservations.areBehindOneChild(goal.ends())
                && !unseenByChild.contains(goal.lane().end)
                && missing.stream().anyMatch(end -> end.kind().port());
    }

    /** A request that expires before a round can reach it is of no help. Its port is reserved, so it outstays its timeout. */
    private static boolean isThereToStay(LiveEnd end, View view) {
        Lane first = end.first();
        return view.isAvailable(end.viewIndex)
                && (first == null
                        || end.piece.isOwn()
                        || first.nanosLeft() > end.piece.votes.lateNanos() / 2 - Overdue.RESERVED_STAY_NANOS);
    }

    private void review() {
        if (attempt == null && region.part.isRunning()) {
            begin(negotiation.view(), context.ticket());
        }
        if (attempt != null || !lookouts.isIdle()) {
            region.schedule();
        }
    }

    private void begin(View view, long nowTicket) {
        long voteNanos = negotiation.subtree.pieces().stream()
                .filter(piece -> !piece.isOwn())
                .mapToLong(piece -> piece.votes.lateNanos())
                .max()
                .orElse(LONE_VOTE_NANOS);
        long attemptNanos = ATTEMPT_VOTES * voteNanos;
        long busyNanos = Math.max(BUSY_NANOS, attemptNanos);
        pauses.values().removeIf(ticket -> ticket < nowTicket);
        // A request may then be in one round after another, with partners that expire.
        boolean fallingShort = nowTicket - shortRoundTicket < busyNanos;
        List<Lane> waiting = IntStream.range(0, view.size())
                .mapToObj(view::end)
                .filter(end -> !end.definition.lossy() && !end.leftToParent && !pauses.containsKey(end))
                .filter(end -> !lookouts.holdsUp(end) && (negotiation.seesOthers() || end.kind() != End.Kind.PUSH))
                .flatMap(end -> fallingShort && end.isHeld() ? end.lanes().stream() : Stream.ofNullable(end.first()))
                .filter(lane -> lane.waitingSince() < nowTicket - voteNanos)
                .filter(lane -> nowTicket - lastService(lane.end) > voteNanos
                        || (fallingShort && nowTicket - lane.waitingSince() > attemptNanos))
                .sorted(Comparator.comparingLong(Lane::waitingSince))
                .limit(ENDS_EXAMINED_AT_A_TIME)
                .toList();
        Patience patience = new Allowance(context).renew(view);
        for (Lane lane : waiting) {
            long waitedNanos = nowTicket - lane.waitingSince();
            List<LiveEnd> ends = step(lane, view, nowTicket, busyNanos, patience);
            long unusedNanos = fallingShort ? waitedNanos : Math.min(waitedNanos, nowTicket - lastService(lane.end));
            boolean isOverdue = unusedNanos > 2 * attemptNanos;
            if (ends.size() > 1 && isWorthGathering(lane, ends, isOverdue, fallingShort, nowTicket)) {
                noteWhetherChildSees(ends, view, patience);
                negotiation.timeVotes();
                // The ends are withheld from others meanwhile, so a slow fragment that the step lacks must not count.
                long ownNanos = ATTEMPT_VOTES
                        * ends.stream()
                                .filter(MirrorEnd.class::isInstance)
                                .mapToLong(end -> ((MirrorEnd) end).piece.votes.lateNanos())
                                .max()
                                .orElse(negotiation.seesOthers() ? voteNanos : 0);
                start(new Goal(lane, lane.position(), ends, ownNanos), nowTicket);
                pauses.put(
                        lane.end,
                        nowTicket + attemptNanos + Math.min(waitedNanos, LONGEST_PAUSE_ATTEMPTS * attemptNanos));
                return;
            }
            pauses.put(lane.end, nowTicket + Math.min(waitedNanos / 2, BUSY_NANOS));
        }
    }

    /**
     * A child that may see the whole step has the first try, unless it is this leader's steps that take its ends. Otherwise a lone
     * partner is reserved anyway, if it is ever missed.
     */
    private boolean isWorthGathering(
            Lane lane, List<LiveEnd> ends, boolean isOverdue, boolean fallingShort, long nowTicket) {
        if (!negotiation.seesOthers()) {
            return ends.stream()
                            .filter(end -> Lookouts.isContestedBuffer(end, lane, nowTicket))
                            .count()
                    > 1;
        }
        if (Reservations.areBehindOneChild(ends)) {
            return isOverdue
                    || unseenByChild.contains(lane.end)
                    || (ends.size() > 2
                            && ends.stream().skip(1).anyMatch(end -> end.servedTicket > lane.waitingSince()));
        }
        return ends.size() > 2 || (fallingShort && isOverdue);
    }

    /** A step whose ends are all behind one child may still pass through the wires of other fragments. */
    private void noteWhetherChildSees(List<LiveEnd> ends, View view, Patience patience) {
        LiveEnd waiting = ends.getFirst();
        unseenByChild.remove(waiting);
        if (Reservations.areBehindOneChild(ends)) {
            try {
                if (view.ofBranch(waiting.piece.branch())
                        .partners(waiting.viewIndex, index -> ends.contains(view.end(index)), patience)
                        .isEmpty()) {
                    unseenByChild.add(waiting);
                }
            } catch (Patience.RanOut _) {
                // The child keeps its first try.
            }
        }
    }

    /** The ends of a step that the waiting one could have with ready and busy ones. */
    private static List<LiveEnd> step(Lane lane, View view, long nowTicket, long busyNanos, Patience patience) {
        LiveEnd waiting = lane.end;
        Predicate<LiveEnd> isBusy =
                end -> lastUse(end) > nowTicket - busyNanos || Lookouts.isContestedBuffer(end, lane, nowTicket);
        try {
            List<Integer> partners = view.automaton.partners(
                    waiting.viewIndex,
                    index -> index == waiting.viewIndex
                            || (!view.end(index).leftToParent && isBusy.test(view.end(index))),
                    patience);
            return Stream.concat(Stream.of(waiting), partners.stream().map(view::end))
                    .toList();
        } catch (Patience.RanOut _) {
            return List.of();
        }
    }

    /** A child's steps count when they are planned, and they may all fall short. */
    static long lastService(LiveEnd end) {
        return end instanceof MirrorEnd mirror ? Math.min(lastUse(end), mirror.movedTicket) : lastUse(end);
    }

    static boolean isBuffer(End.Kind kind) {
        return kind == End.Kind.PUSH || kind == End.Kind.POP;
    }

    static long lastUse(LiveEnd end) {
        return Math.max(end.servedTicket, end instanceof MirrorEnd mirror ? mirror.busyTicket : 0);
    }
}
