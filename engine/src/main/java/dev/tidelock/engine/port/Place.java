package dev.tidelock.engine.port;

import dev.tidelock.engine.part.LogicalClock;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.turn.Context;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a {@link ClientLane}'s place in the order of service through failovers and changes.
 *
 * <p>A place is logged as a stamp of the {@link LogicalClock}: with its request if that is saved, and otherwise if it has rivals. A repeat
 * only says how long it has waited. That leaves out its own way, which is long at a server that has just started, so it places only a
 * request that has no stamp. Such a one came after all that have.
 *
 * <p>The stamp belongs to the seq. If a fault takes the request away, whichever request comes for that seq within a lease has its place.
 */
final class Place {
    /** An unsaved request's place is logged once it has been first for so long, so that a client in full flow writes none. */
    private static final long LOG_AFTER_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** A client needs so long to find a new leader, and as long again as the outage has lasted. */
    private static final long RETURN_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final long LONGEST_RETURN_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A step must have its answer so long after a failure. */
    private static final long FAILOVER_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** The part of that time in which a repeat may be waited for. */
    private static final long SPARE_NANOS = TimeUnit.MILLISECONDS.toNanos(1300);

    private static final long NO_SEQ = 0;

    private final ClientLane lane;

    /** Runs while the log has a place whose request is away. */
    private @Nullable Absence absence;

    /** A place whose lease is over. Only a repeat that says that it is older than this leader gets it back. */
    private Effect.@Nullable Since lapsed;

    /** The place that the first request had before it was away, or under an earlier leader or deployment. */
    private Effect.@Nullable Since restored;

    /** Whether younger requests wait for the one that is away. */
    private boolean expected;

    private long timedSeq = NO_SEQ;

    Place(ClientLane lane) {
        this.lane = lane;
    }

    /** To be called as the ports open, once the saved requests wait again. */
    void restore() {
        endAbsence();
        restored = logged();
        notePresence();
        save();
        Effect.Since place = logged();
        if (absence != null && place != null && lane.port.mayHaveRivals()) {
            expected = true;
            lane.port.region.expectRepeat(lane.port, () -> clock().ticketOf(place.timeNanos()), () -> expected);
            long openedNanos = context().nowNanos;
            // The outage is known only by the first turn.
            context().timers.after(0, () -> {
                long outageNanos = openedNanos - context().savedBy(openedNanos);
                context().timers.after(patienceNanos(outageNanos), this::stopExpecting);
            });
        }
    }

    /** After an outage that has outlasted the promise on failovers, haste cannot keep that any more. */
    private static long patienceNanos(long outageNanos) {
        return outageNanos < FAILOVER_NANOS
                ? Math.clamp(SPARE_NANOS - outageNanos, 0, RETURN_NANOS + Math.max(0, outageNanos))
                : LONGEST_RETURN_NANOS;
    }

    private void stopExpecting() {
        if (expected) {
            expected = false;
            lane.port.region.schedule();
        }
    }

    /** Whether it is kept for a repeat. A client that has settled nothing is forgotten with it. */
    boolean awaitsRepeat() {
        return absence != null;
    }

    /** The first request may have come or gone. */
    void notePresence() {
        boolean away = logged() != null && !isAsked() && !isSaved() && isInService();
        if (away && absence == null) {
            absence = new Absence(context(), this::lapse);
        } else if (!away && absence != null) {
            endAbsence();
            restored = logged();
        }
        Effect.Since place = restored();
        if (place != null && isWaiting()) {
            lane.backdateTo(clock().ticketOf(place.timeNanos()));
        }
    }

    /** The client will not repeat a request that is away. */
    void giveUp() {
        lapsed = null;
        if (absence != null) {
            endAbsence();
            if (isInService()) {
                lane.part.write(new Effect.Since(lane.port.store.index(), lane.id, NO_SEQ, 0, false));
                lane.forgetIfBlank();
            }
        }
    }

    private void lapse() {
        Effect.Since place = logged();
        giveUp();
        lapsed = place;
    }

    private void endAbsence() {
        stopExpecting();
        if (absence != null) {
            absence.cancel();
            absence = null;
        }
    }

    /** The lane may have another place in its port's queue. */
    void noteChange() {
        if (timedSeq == NO_SEQ && isContested() && isWaiting()) {
            timedSeq = lane.position();
            context().timers.after(LOG_AFTER_NANOS, this::saveIfUnserved);
        }
    }

    /** A repeat of the first request says how long ago it was first sent. A logged place stands, and the repeat may tell the time. */
    void noteWait(long waitedNanos) {
        long sentTicket = context().ticket() - waitedNanos;
        if (lapsed != null && restored() == null && clock().beganAfter(sentTicket)) {
            restored = lapsed;
        }
        lapsed = null;
        Effect.Since place = restored();
        if (place == null) {
            if (lane.port.mayHaveRivals() && clock().beganAfter(sentTicket)) {
                clock().noteUnplaced(sentTicket);
            }
            lane.backdateTo(sentTicket);
        } else {
            if (place.onArrival()) {
                clock().advanceTo(place.timeNanos() + waitedNanos);
            }
            save();
        }
    }

    /** Makes the lane's ticket and the stamp in the log agree. A restored request keeps its stamp, and any other its ticket. */
    void save() {
        Effect.Since place = restored();
        if (!isWaiting() || !lane.port.store.holds(lane.ledger)) {
            return;
        }
        if (place != null) {
            lane.backdateTo(clock().ticketOf(place.timeNanos()));
        } else if (isSaved() || isContested() || lane.part.isPaused()) {
            place = new Effect.Since(
                    lane.port.store.index(), lane.id, lane.position(), clock().stamp(lane.since), lane.isUnserved());
        }
        if (place != null && !place.equals(logged())) {
            lane.part.write(place);
        }
    }

    private void saveIfUnserved() {
        boolean unserved = timedSeq == lane.position();
        timedSeq = NO_SEQ;
        if (unserved) {
            // The port's oldest may have had no rival when it came.
            if (lane.port.first() instanceof ClientLane oldest) {
                oldest.place.save();
            }
            save();
        } else {
            noteChange();
        }
    }

    private Effect.@Nullable Since restored() {
        if (restored != null && (restored.seq() != lane.position() || lane.arrived() == 0)) {
            restored = null;
        }
        return restored;
    }

    private Effect.@Nullable Since logged() {
        return lane.ledger.savedPlace().orElse(null);
    }

    /** A round of an earlier leader may hold a request that nobody has repeated yet. */
    private boolean isAsked() {
        return lane.arrived() > 0 && !lane.waiting.sessions(lane.position()).isEmpty();
    }

    private boolean isInService() {
        return lane.part.isOpen() && lane.port.store.holds(lane.ledger);
    }

    private boolean isContested() {
        return lane.port.dispenser == null
                && (lane.port.freeLanes > 1 || lane.port.region.mayChooseAmong(lane.port.kind()));
    }

    private boolean isSaved() {
        return lane.ledger.savedTerms(lane.position()) != null;
    }

    private boolean isWaiting() {
        return lane.isFree() && !lane.isHeld() && lane.part.isOpen();
    }

    private LogicalClock clock() {
        return lane.part.clock;
    }

    private Context context() {
        return lane.part.context;
    }
}
