package dev.tidelock.engine.negotiate;

import dev.tidelock.automaton.Patience;
import dev.tidelock.engine.end.Lane;
import dev.tidelock.engine.end.LiveEnd;
import dev.tidelock.engine.end.Region;
import dev.tidelock.engine.turn.Chore;
import dev.tidelock.engine.turn.Context;
import dev.tidelock.engine.turn.Counter;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Brings together the ends of a step that needs several busy ones. Younger steps take each as it comes, so no leader may
 * ever see them all free at once. For the request that has waited longest, they are {@linkplain Reservations reserved}, and
 * kept from all steps until each is ready. That lasts for a few round trips at most, and is tried less often if it fails.
 */
final class Gathering {
    private static final long REVIEW_MILLIS = 50;
    private static final int ENDS_EXAMINED_AT_A_TIME = 16;

    /** An end that has not been used for so long is not waited for, unless an attempt lasts longer. */
    private static final long BUSY_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** In times that a vote may take: for the reservation, for the rounds under way, and for the step's own. */
    private static final int ATTEMPT_VOTES = 3;

    private static final int LONGEST_PAUSE_ATTEMPTS = 16;

    /** @param ends those of the step, the lane's included */
    private record Attempt(Lane lane, long position, List<LiveEnd> ends, long untilTicket) {}

    private final Negotiation negotiation;
    private final Region region;
    private final Context context;
    private final Chore review;

    /** The ticket before which an end gets no other attempt. */
    private final Map<LiveEnd, Long> pauses = new HashMap<>(0);

    private @Nullable Attempt attempt;
    private long shortRoundTicket;

    Gathering(Negotiation negotiation) {
        this.negotiation = negotiation;
        this.region = negotiation.region;
        this.context = region.context;
        this.review = new Chore(context.timers.afterMillis(REVIEW_MILLIS), this::review);
    }

    List<LiveEnd> ends() {
        return attempt == null ? List.of() : attempt.ends();
    }

    /** The view is being dropped. */
    void forget() {
        attempt = null;
        pauses.clear();
    }

    void noteShortRound() {
        shortRoundTicket = context.ticket();
    }

    /** To be called before steps are planned. */
    void noteActivity() {
        if (attempt != null) {
            pursue(attempt);
        }
        if (negotiation.seesOthers()) {
            review.schedule();
        }
    }

    private void pursue(Attempt current) {
        View view = negotiation.view();
        Lane lane = current.lane();
        boolean served = lane.position() > current.position() || !(lane.isFree() || lane.isHeld());
        boolean over = served || context.ticket() > current.untilTicket();
        boolean open = over || lane.isHeld() || current.ends().stream().allMatch(end -> isThereToStay(end, view));
        current.ends().forEach(end -> view.withhold(end.viewIndex, !open));
        if (over) {
            if (served) {
                pauses.remove(lane.end);
            }
            attempt = null;
            negotiation.reservations.tellChildren(false);
        }
    }

    /** A request that expires before a round can reach it is of no help. */
    private static boolean isThereToStay(LiveEnd end, View view) {
        Lane first = end.first();
        return view.isAvailable(end.viewIndex)
                && (first == null || end.piece.isOwn() || first.nanosLeft() > end.piece.votes.lateNanos() / 2);
    }

    private void review() {
        if (attempt == null && region.part.isRunning()) {
            begin(negotiation.view(), context.ticket());
        }
        if (attempt != null) {
            region.schedule();
        }
    }

    private void begin(View view, long nowTicket) {
        long voteNanos = negotiation.subtree.pieces().stream()
                .filter(piece -> !piece.isOwn())
                .mapToLong(piece -> piece.votes.lateNanos())
                .max()
                .orElse(0);
        long attemptNanos = ATTEMPT_VOTES * voteNanos;
        long busyNanos = Math.max(BUSY_NANOS, attemptNanos);
        pauses.values().removeIf(ticket -> ticket < nowTicket);
        // A request may then be in one round after another, with partners that expire.
        boolean fallingShort = nowTicket - shortRoundTicket < busyNanos;
        List<Lane> waiting = IntStream.range(0, view.size())
                .mapToObj(view::end)
                .filter(end -> !end.definition.lossy() && !end.leftToParent && !pauses.containsKey(end))
                .flatMap(end -> fallingShort && end.isHeld() ? end.lanes().stream() : Stream.ofNullable(end.first()))
                .filter(lane -> lane.waitingSince() < nowTicket - voteNanos)
                .filter(lane -> nowTicket - lastUse(lane.end) > voteNanos
                        || (fallingShort && nowTicket - lane.waitingSince() > attemptNanos))
                .sorted(Comparator.comparingLong(Lane::waitingSince))
                .limit(ENDS_EXAMINED_AT_A_TIME)
                .toList();
        Patience patience = new Allowance(context).renew(view);
        for (Lane lane : waiting) {
            long waitedNanos = nowTicket - lane.waitingSince();
            List<LiveEnd> ends = step(lane.end, view, nowTicket - busyNanos, patience);
            long unusedNanos = fallingShort ? waitedNanos : Math.min(waitedNanos, nowTicket - lastUse(lane.end));
            // A child that may see the whole step has the first try. Otherwise a lone partner is reserved anyway.
            if (ends.size() > 1
                    && (Reservations.areBehindOneChild(ends) ? unusedNanos > 2 * attemptNanos : ends.size() > 2)) {
                context.count(Counter.GATHERINGS);
                negotiation.timeVotes();
                // The ends are withheld from others meanwhile, so a slow fragment that the step lacks must not count.
                long ownNanos = ATTEMPT_VOTES
                        * ends.stream()
                                .filter(MirrorEnd.class::isInstance)
                                .mapToLong(end -> ((MirrorEnd) end).piece.votes.lateNanos())
                                .max()
                                .orElse(voteNanos);
                attempt = new Attempt(lane, lane.position(), ends, nowTicket + ownNanos);
                pauses.put(
                        lane.end,
                        nowTicket + attemptNanos + Math.min(waitedNanos, LONGEST_PAUSE_ATTEMPTS * attemptNanos));
                negotiation.reservations.tellChildren(false);
                return;
            }
            pauses.put(lane.end, nowTicket + Math.min(waitedNanos / 2, BUSY_NANOS));
        }
    }

    /** The ends of a step that the waiting one could have with ready and busy ones. */
    private static List<LiveEnd> step(LiveEnd waiting, View view, long busyTicket, Patience patience) {
        try {
            List<Integer> partners = view.automaton.partners(
                    waiting.viewIndex,
                    index -> index == waiting.viewIndex
                            || (!view.end(index).leftToParent && lastUse(view.end(index)) > busyTicket),
                    patience);
            return Stream.concat(Stream.of(waiting), partners.stream().map(view::end))
                    .toList();
        } catch (Patience.RanOut _) {
            return List.of();
        }
    }

    private static long lastUse(LiveEnd end) {
        return Math.max(end.servedTicket, end instanceof MirrorEnd mirror ? mirror.busyTicket : 0);
    }
}
