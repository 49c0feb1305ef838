package dev.tidelock.engine.negotiate;

import dev.tidelock.engine.end.LiveEnd;
import dev.tidelock.engine.end.Region;
import dev.tidelock.engine.turn.Chain;
import dev.tidelock.engine.turn.Context;
import java.util.concurrent.TimeUnit;

/**
 * Keeps a fragment that has just begun to run, after a failover, a move or a change, from passing older requests of which it
 * has yet to hear. It offers and plans nothing until it knows its place in the tree, and the fragments below it have offered. Its ends then
 * begin as a loan to the root. It waits for no silent neighbour, and no longer than the promise on failovers allows.
 */
final class Introductions {
    /** A part must run again within 2 s of a failure. The rest is for turns and for clients. */
    private static final long FAILOVER_NANOS = TimeUnit.MILLISECONDS.toNanos(1800);

    /** In commits: a loan, the first step and its answer. */
    private static final int COMMITS_TO_ANSWER = 3;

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

    /** Until the first commit is over, the time so far stands in for it. */
    private long commitNanos = Long.MAX_VALUE;

    Introductions(Negotiation negotiation) {
        this.negotiation = negotiation;
        this.region = negotiation.region;

        this.phase = negotiation.overlay.neighbours().isEmpty() ? Phase.OVER : Phase.UNBEGUN;
    }

    boolean areOver() {
        return phase == Phase.OVER;
    }

    /** In a mesh, two new leaders would otherwise wait for each other's offers. Nobody can use its ends until it lends them. */
    boolean allowOffers() {
        return areOver()
                || (region.isMesh() && phase == Phase.LISTENING && !negotiation.absentRivals.awaitsRepeatToOffer());
    }

    /** To be called before steps are planned. */
    void proceed() {
        if (areOver() || !region.part.isRunning()) {
            return;
        }
        if (phase == Phase.UNBEGUN) {
            begin();
        }
        long ageNanos = region.context.nowNanos - beganNanos;
        boolean late = ageNanos + COMMITS_TO_ANSWER * Math.min(ageNanos, commitNanos) >= allowedNanos;
        if (late || hasHeardAll()) {
            phase = Phase.OVER;
            negotiation.lending.begin();
        }
        if (allowOffers()) {
            negotiation.offers.reportPieces();
        }
    }

    /** A neighbour has spoken or gone, or time has passed. */
    void noteNews() {
        if (!areOver()) {
            region.schedule();
        }
    }

    /** If the shard has had no leader for longer than a failover may take, haste cannot keep that promise any more. */
    private void begin() {
        Context context = region.context;
        phase = Phase.LISTENING;
        beganNanos = context.nowNanos;
        long vacantNanos = beganNanos - context.vacantSinceNanos.orElse(beganNanos);
        allowedNanos = FAILOVER_NANOS - (vacantNanos < FAILOVER_NANOS ? vacantNanos : 0);
        context.timers.after(Math.ceilDiv(allowedNanos, 1 + COMMITS_TO_ANSWER), this::noteNews);
        context.afterCommit(() -> {
            commitNanos = context.nowNanos - beganNanos;
            context.timers.after(Math.max(0, allowedNanos - (1 + COMMITS_TO_ANSWER) * commitNanos), this::noteNews);
        });
    }

    private boolean hasHeardAll() {
        return negotiation.overlay.neighbours().stream().allMatch(this::isPlaced)
                && !negotiation.absentRivals.awaitsRepeatToOffer()
                && negotiation.mirrors.pieces().stream()
                        .filter(piece -> !piece.isOwn())
                        .flatMap(piece -> piece.ends.stream())
                        .noneMatch(this::isHeldForPredecessor);
    }

    /** Whether it is known to be above this fragment, in its sight, of no concern to it, or down. */
    boolean isPlaced(int neighbour) {
        return negotiation.path().contains(neighbour)
                || !negotiation.overlay.expects(neighbour)
                || negotiation.piece(neighbour) != null
                || region.context.links.isSilent(region.part.partLocations.shardOf(neighbour));
    }

    /** Its fragment is asking what became of an earlier leader's round, and will offer it again if that came to nothing. */
    private boolean isHeldForPredecessor(LiveEnd end) {
        Chain owner = end.knownOwner();
        return owner != null && owner.shard() == region.part.self.shard() && !owner.equals(region.part.self);
    }
}
