package dev.tidelock.engine.buffer;

import dev.tidelock.engine.turn.Chain;
import dev.tidelock.engine.turn.Context;
import dev.tidelock.engine.turn.Timers;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Another shard acknowledges its step before the decision reaches a buffer. So while its rounds hold one end, the others may have an item
 * or a place that they do not show. Only the rounds that were under way at a given time are waited for.
 */
final class FarUses {
    /** A coordinator that is out of reach after so long has left its rounds in doubt. */
    private static final long PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final BufferEnd end;
    private final Context context;
    private final Runnable whenOver;

    /** All rounds that held the end at this ticket have let go. */
    private long overTicket = Long.MIN_VALUE;

    private long askedTicket;
    private int usesLeft;
    private boolean inDoubt;

    /** Runs while uses are waited for. */
    private Timers.@Nullable Timer patience;

    FarUses(BufferEnd end, Runnable whenOver) {
        this.end = end;
        this.context = end.region.context;
        this.whenOver = whenOver;
    }

    /** Whether one of the far rounds that hold the end may have been decided by that ticket. */
    boolean mayPrecede(long ticket) {
        if (ticket <= overTicket || (inDoubt && !reachesOwner())) {
            return false;
        }
        if (patience == null) {
            askedTicket = context.ticket();
            usesLeft = end.uses;
            patience = context.timers.after(PATIENCE_NANOS, this::checkReach);
        }
        return true;
    }

    boolean areInDoubt() {
        return inDoubt;
    }

    void released(int uses) {
        inDoubt = false;
        usesLeft -= uses;
        if (patience != null && usesLeft <= 0) {
            patience.cancel();
            finish();
        }
    }

    private boolean reachesOwner() {
        Chain owner = end.owner;
        return owner != null && end.region.reaches(owner.shard());
    }

    private void checkReach() {
        if (!end.region.part.isAlive()) {
            return;
        }
        if (reachesOwner()) {
            patience = context.timers.after(PATIENCE_NANOS, this::checkReach);
        } else {
            inDoubt = true;
            finish();
        }
    }

    private void finish() {
        patience = null;
        overTicket = askedTicket;
        whenOver.run();
    }
}
