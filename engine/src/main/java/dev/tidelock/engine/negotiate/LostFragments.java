package dev.tidelock.engine.negotiate;

import dev.tidelock.engine.end.Region;
import dev.tidelock.model.Cut;
import java.util.concurrent.TimeUnit;

/**
 * A fragment drops out of the tree whenever its shard has a new leader, and so do those behind it. They are unknown, and not absent, until
 * they are back, silent, or overdue.
 */
final class LostFragments {
    static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long WISHES_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final Negotiation negotiation;
    private final Region region;
    private long changedNanos;
    private long newPathNanos;

    LostFragments(Negotiation negotiation) {
        this.negotiation = negotiation;
        this.region = negotiation.region;
        this.changedNanos = region.context.nowNanos;
    }

    void notePieces() {
        changedNanos = region.context.nowNanos;
    }

    void noteNewPath() {
        changedNanos = region.context.nowNanos;
        newPathNanos = changedNanos;
    }

    /** Whether a fragment that is out of sight may have a step for an end that is held here. */
    boolean mayHaveSteps() {
        return areExpectedBack() || mayNotHaveAsked();
    }

    /** Those above must hear of an end before they can ask for it. */
    private boolean mayNotHaveAsked() {
        return negotiation.path().size() > 1 && region.context.nowNanos - newPathNanos < WISHES_NANOS;
    }

    private boolean areExpectedBack() {
        return region.context.nowNanos - changedNanos < PATIENCE_NANOS
                && negotiation.mirrors.pieces().stream()
                        .flatMap(piece -> piece.fragment.cuts().stream())
                        .map(Cut::neighbour)
                        .anyMatch(shard -> !negotiation.introductions.isPlaced(shard));
    }
}
