package dev.tidelock.engine.port;

import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.turn.Chore;
import dev.tidelock.engine.turn.Context;
import dev.tidelock.engine.turn.Counter;
import dev.tidelock.engine.turn.Timers;
import java.util.concurrent.TimeUnit;

/** Ends a lane's requests whose time has passed: with a refusal where that is certain, and otherwise as unknown. */
final class Timeouts {
    /** How long past its timeout an operation that is held, or behind another, may wait for a definite answer. */
    private static final long GRACE_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

    /** How much of that it may wait for its region to get the time to look at it. */
    private static final long LOOK_NANOS = GRACE_NANOS / 3;

    private final ClientLane lane;
    private final Context context;
    private final Chore retry;

    Timeouts(ClientLane lane, Context context) {
        this.lane = lane;
        this.context = context;
        this.retry = new Chore(work -> context.timers.after(LOOK_NANOS / 10, work), () -> lane.sweep.schedule());
    }

    void start(PortSession session, Request request, long timeoutNanos) {
        request.keep(session, timeoutNanos, context.timers.after(timeoutNanos, () -> expire(session, request)));
    }

    void expire(PortSession session, Request request) {
        if (request.seq >= lane.waiting.gap() && request.seq >= lane.cursor) {
            giveUp(session, request, "an earlier seq has not arrived");
        } else if (request.sessions().contains(session)) {
            request.expiredNanos = request.expired ? request.expiredNanos : context.nowNanos;
            request.expired = true;
            lane.sweep.schedule();
            Timers.Timer grace = context.timers.after(
                    GRACE_NANOS,
                    () -> giveUp(
                            session,
                            request,
                            request.seq < lane.cursor || lane.port.recovering
                                    ? "its step is in doubt"
                                    : "an earlier seq is still waiting"));
            request.keep(session, 0, grace);
        }
    }

    boolean isFirstExpired() {
        Request first = lane.waiting.get(lane.position());
        return first != null && first.expired;
    }

    /** Refuses the expired requests at the head of the lane, unless a round holds them. */
    void refuseExpired() {
        boolean behind = lane.port.region.isBehind();
        while (isFirstExpired() && !lane.isInDoubt()) {
            Request first = lane.waiting.own(lane.position());
            if (behind && context.nowNanos < first.expiredNanos + LOOK_NANOS) {
                retry.schedule();
                return;
            }
            Effect.Use refusal =
                    new Effect.Use(lane.port.store.index(), lane.id, 0, first.fingerprint, null, "timeout");
            lane.part.write(refusal);
            context.count(Counter.REFUSALS);
            lane.settled(first.seq, refusal, false);
            lane.refresh();
            lane.port.changed();
        }
    }

    private void giveUp(PortSession session, Request request, String reason) {
        if (request.sessions().contains(session)) {
            session.tell(caller -> caller.unknown(request.seq, reason));
            lane.withdraw(session, request);
        }
    }
}
