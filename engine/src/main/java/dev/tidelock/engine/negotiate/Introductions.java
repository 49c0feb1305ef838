package dev.tidelock.engine.negotiate;

import dev.tidelock.engine.end.LiveEnd;
import dev.tidelock.engine.end.Region;
import dev.tidelock.engine.turn.Chain;
import java.util.concurrent.TimeUnit;

/**
 * Keeps a fragment that has just begun to run, after a failover, a move or a change, from passing older requests of which it
 * has yet to hear. It offers and plans nothing until it knows its place in the tree, and the fragments below it have offered. Its ends then
 * begin as a loan to the root.
 */
final class Introductions {
    /** A neighbour that has not answered by then is taken to be down. It has as long as for its first vote. */
    private static final long SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

    private static final long LONGEST_NANOS = TimeUnit.MILLISECONDS.toNanos(700);

    /** A part must run again within 2 s of a failure. This leaves the time for a step and its answer between far sites. */
    private static final long AFTER_FAILURE_NANOS = TimeUnit.MILLISECONDS.toNanos(1200);

    /** A shard that had no leader for longer lacked its majority, or the fragment has begun for another cause. */
    private static final long FAILOVER_NANOS = TimeUnit.SECONDS.toNanos(3);

    private enum Phase {
        UNBEGUN,
        LISTENING,

        OVER
    }

    private final Negotiation negotiation;
    private final Region region;
    private Phase phase;
    private long beganNanos;
    private long allowedNanos;

    Introductions(Negotiation negotiation) {
        this.negotiation = negotiation;
        this.region = negotiation.region;

        this.phase = negotiation.tree.neighbours().isEmpty() ? Phase.OVER : Phase.UNBEGUN;
    }

    boolean areOver() {
        return phase == Phase.OVER;
    }

    /** To be called before steps are planned. */
    void proceed() {
        if (areOver() || !region.part.isRunning()) {
            return;
        }
        if (phase == Phase.UNBEGUN) {
            phase = Phase.LISTENING;
            beganNanos = region.context.nowNanos;
            allowedNanos = allowedNanos();
            region.context.timers.after(SILENCE_NANOS, this::noteNews);
            region.context.timers.after(allowedNanos, this::noteNews);
        }
        long ageNanos = region.context.nowNanos - beganNanos;
        boolean late = ageNanos >= allowedNanos;
        if (phase == Phase.LISTENING && (late || hasHeardAll(ageNanos))) {
            phase = Phase.OVER;
            negotiation.lender.lendAllToRoot();
            negotiation.offers.reportPieces();
        }
    }

    /** A neighbour has spoken or gone, or time has passed. */
    void noteNews() {
        if (!areOver()) {
            region.schedule();
        }
    }

    private long allowedNanos() {
        long vacantNanos = beganNanos - region.context.vacantSinceNanos.orElse(beganNanos);
        return vacantNanos > FAILOVER_NANOS
                ? LONGEST_NANOS
                : Math.clamp(AFTER_FAILURE_NANOS - vacantNanos, 0, LONGEST_NANOS);
    }

    private boolean hasHeardAll(long ageNanos) {
        return negotiation.tree.neighbours().stream().allMatch(neighbour -> isPlaced(neighbour, ageNanos))
                && negotiation.subtree.pieces().stream()
                        .filter(piece -> !piece.isOwn())
                        .flatMap(piece -> piece.ends.stream())
                        .noneMatch(this::isHeldForPredecessor);
    }

    /** Whether it is known to be above this fragment, below it, or down. */
    private boolean isPlaced(int neighbour, long ageNanos) {
        return negotiation.path().contains(neighbour)
                || negotiation.piece(neighbour) != null
                || (ageNanos >= SILENCE_NANOS
                        && !region.context.links.isUp(region.part.whereabouts.shardOf(neighbour)));
    }

    /** Its fragment is asking what became of an earlier leader's round, and will offer it again if that came to nothing. */
    private boolean isHeldForPredecessor(LiveEnd end) {
        Chain owner = end.knownOwner();
        return owner != null && owner.shard() == region.part.self.shard() && !owner.equals(region.part.self);
    }
}
