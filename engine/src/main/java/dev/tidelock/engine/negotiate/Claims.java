package dev.tidelock.engine.negotiate;

import dev.tidelock.automaton.Obstacle;
import dev.tidelock.automaton.Patience;
import dev.tidelock.engine.end.Lane;
import dev.tidelock.engine.end.LiveEnd;
import dev.tidelock.engine.end.Region;
import dev.tidelock.engine.end.VoteTiming;
import dev.tidelock.engine.proto.Messages;
import dev.tidelock.engine.turn.Context;
import dev.tidelock.engine.turn.Counter;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps wide steps from starving. A lower fragment fires what it can at once, so its requests may never last long
 * enough for a step that is decided higher up. When such a step has waited, its coordinator makes a claim: for a short
 * while the subtree decides nothing, and all its requests are served from here, oldest first.
 */
final class Claims {
    private static final long WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(25);
    private static final long LONGEST_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int ENDS_EXAMINED_AT_A_TIME = 16;

    private final Negotiation negotiation;
    private final Region region;
    private final Context context;
    private final Set<Object> claimsFromAbove = new HashSet<>(0);
    private boolean watching;
    private boolean shortRound;
    private long pauseNanos = WAIT_NANOS;
    private int nextExamined;
    /** What has waited since this ticket had a claim that did not help, and gets no other until the pause is over. */
    private long futileTicket;

    private long pausedUntilNanos = Long.MIN_VALUE;

    Claims(Negotiation negotiation) {
        this.negotiation = negotiation;
        this.region = negotiation.region;
        this.context = region.context;
    }

    boolean isYielding() {
        return !claimsFromAbove.isEmpty();
    }

    void receive(Messages.Claim claim) {
        Object lease = new Object();
        claimsFromAbove.add(lease);
        context.timers.after(claim.getNanos(), () -> {
            claimsFromAbove.remove(lease);
            region.schedule();
        });
        tellChildren(claim);
    }

    /** Whoever made the claims may be out of reach now. */
    void noteNewPath() {
        if (isYielding()) {
            claimsFromAbove.clear();
            region.schedule();
        }
    }

    /** A lower step that took one of its ends may have been heard of at any time during the round. */
    void noteShortRound(List<LiveEnd> ends) {
        long nowTicket = context.ticket();
        if (ends.stream()
                .anyMatch(end -> end instanceof MirrorEnd mirror
                        && nowTicket - mirror.busyTicket < mirror.piece.votes.lateNanos())) {
            noteBusy();
        }
        shortRound = watching;
    }

    /** A lower fragment has decided a step. */
    void noteBusy() {
        if (!watching) {
            watching = true;
            long ticket = context.ticket();
            context.timers.after(WAIT_NANOS, () -> consider(ticket));
        }
    }

    private void consider(long ticket) {
        LiveEnd starved = isYielding() || !region.part.isRunning() ? null : starvedSince(ticket);
        if (starved == null && (!shortRound || isYielding())) {
            watching = false;
            return;
        }
        long claimNanos = VoteTiming.claimNanos(negotiation.subtree.pieces());
        context.count(Counter.CLAIMS);
        negotiation.timeVotes();
        tellChildren(Messages.Claim.newBuilder().setNanos(claimNanos).build());
        context.timers.after(claimNanos, () -> {
            // A claim that did not help is tried less and less often, but a new request does not wait for that.
            if (starved != null && hasWaitedSince(starved, ticket)) {
                pauseNanos = Math.min(LONGEST_PAUSE_NANOS, 2 * pauseNanos);
                pausedUntilNanos = context.nowNanos + pauseNanos;
                futileTicket = ticket;
            } else if (!isPausing()) {
                pauseNanos = WAIT_NANOS;
            }
            watching = false;
            shortRound = false;
        });
    }

    private boolean isPausing() {
        return context.nowNanos < pausedUntilNanos;
    }

    /** An end that has waited since then, and lacks only ends that lower fragments keep using. */
    private @Nullable LiveEnd starvedSince(long ticket) {
        View view = negotiation.view();
        Patience patience = new Allowance(context).renew(view);
        int examined = 0;
        for (int seen = 0; seen < view.size() && examined < ENDS_EXAMINED_AT_A_TIME; seen++) {
            nextExamined = (nextExamined + 1) % view.size();
            LiveEnd end = view.end(nextExamined);
            if (view.ready(nextExamined)
                    && hasWaitedSince(end, ticket)
                    && !(isPausing() && hasWaitedSince(end, futileTicket))) {
                examined++;
                if (lacksBusyEnd(view, nextExamined, ticket, patience)) {
                    return end;
                }
            }
        }
        return null;
    }

    /** If there is no time to find out, a claim is tried. */
    private static boolean lacksBusyEnd(View view, int end, long ticket, Patience patience) {
        try {
            return view.automaton.explain(end, patience).stream()
                    .filter(obstacle -> isBusy(view, obstacle, ticket))
                    .anyMatch(obstacle ->
                            !Reservations.areBehindOneChild(List.of(view.end(end), view.end(obstacle.end()))));
        } catch (Patience.RanOut _) {
            return true;
        }
    }

    private static boolean hasWaitedSince(LiveEnd end, long ticket) {
        Lane first = end.first();
        return first != null && first.since <= ticket;
    }

    private static boolean isBusy(View view, Obstacle obstacle, long ticket) {
        return obstacle.kind() == Obstacle.Kind.END
                && view.end(obstacle.end()) instanceof MirrorEnd mirror
                && mirror.busyTicket >= ticket;
    }

    private void tellChildren(Messages.Claim claim) {
        negotiation
                .tree
                .children()
                .forEach(child ->
                        region.send(child, Messages.Message.newBuilder().setClaim(claim)));
    }
}
