package dev.tidelock.engine.port;

import static java.util.Objects.requireNonNull;

import dev.tidelock.engine.Session;
import dev.tidelock.engine.end.Overdue;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.Ledger;
import dev.tidelock.engine.turn.Chore;
import dev.tidelock.engine.turn.Context;
import dev.tidelock.engine.turn.Counter;
import dev.tidelock.engine.turn.Timers;
import dev.tidelock.model.End;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Ends a lane's requests whose time has passed: with a refusal where that is certain, and otherwise as unknown. */
final class Timeouts implements Overdue {
    /** How long past its timeout an operation that is held, or behind another, may wait for a definite answer. */
    private static final long GRACE_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

    /** How much of that it may wait for its region to get the time to look at it. */
    private static final long LOOK_NANOS = GRACE_NANOS / 3;

    /** How much of it a request may stay at a port that {@linkplain PortEnd#linger lingers}, or wait for a buffer. */
    private static final long LINGER_NANOS = RESERVED_STAY_NANOS;

    /** How long a take stays for a round that counts on it. It is not held, so it can still be refused after that. */
    private static final long COUNTED_NANOS = GRACE_NANOS + LINGER_NANOS - LOOK_NANOS / 2;

    /** How long a reader whose take has timed out is expected to ask again. */
    private static final long POLL_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Restored takes that share their request and their timer. */
    private record Run(long timeoutNanos, Timers.Timer timer) {}

    private final ClientLane lane;
    private final Context context;
    private final Runnable sweepAgain;
    private final Chore retry;
    private final Map<PortSession, Run> runs = new LinkedHashMap<>(0);

    Timeouts(ClientLane lane, Context context) {
        this.lane = lane;
        this.context = context;
        this.sweepAgain = () -> lane.sweep.schedule();
        this.retry = new Chore(work -> context.timers.after(LOOK_NANOS / 10, work), sweepAgain);
    }

    void start(PortSession session, Request request, long timeoutNanos) {
        request.keep(session, timeoutNanos, context.timers.after(timeoutNanos, () -> timeOut(session, request)));
    }

    /** Only the last asker's timeout refuses a request. An earlier asker hears of that only if it follows soon. */
    private void timeOut(PortSession session, Request request) {
        if (request.sessions().isEmpty() || request.sessions().getLast() == session) {
            expire(
                    session,
                    request,
                    request.timeoutNanos(session) == 0 ? Request.Expiry.AT_ONCE : Request.Expiry.WAITED);
        } else {
            Runnable leave = () -> giveUp(session, request, "it has been repeated, and waits on there");
            request.keep(session, 0, context.timers.after(GRACE_NANOS, leave));
        }
    }

    /** Starts one timer for all the takes that a restored session asks for. */
    void startRun(PortSession asker, long firstSeq, long lastSeq, long timeoutNanos) {
        Timers.Timer timer = context.timers.after(timeoutNanos, () -> expireRun(asker, firstSeq, lastSeq));
        runs.put(asker, new Run(timeoutNanos, timer));
    }

    void forgetRuns() {
        runs.values().forEach(run -> run.timer().cancel());
        runs.clear();
    }

    /** The last that the session gave for the request. */
    long timeoutNanos(PortSession session, Request request) {
        long own = request.timeoutNanos(session);
        Run run = own == Session.NO_TIMEOUT ? runs.get(session) : null;
        return run == null ? own : run.timeoutNanos();
    }

    /** Expires the session's requests. Those that {@code takes} stands for take no memory until they are answered. */
    void cancel(PortSession session, Request takes, long firstSeq, long lastSeq) {
        boolean shared = false;
        for (long seq = Math.max(firstSeq, lane.position()); seq <= lastSeq; seq++) {
            Request request = lane.waiting.get(seq);
            if (request == takes) {
                shared = true;
            } else if (request != null
                    && !request.isShared()
                    && request.sessions().contains(session)) {
                expire(session, request, Request.Expiry.CANCELLED);
            }
        }
        if (shared) {
            takes.expired = true;
            takes.expiredNanos = context.nowNanos;
            lane.sweep.schedule();
            giveUpRun(takes, Math.max(lane.waiting.gap(), lane.cursor), lastSeq);
            awaitRefusals(takes, lastSeq);
        }
    }

    /** A cancelled take that is asked for again leaves its run, so it needs a timer of its own. */
    void beforeAsking(long seq) {
        Request known = lane.waiting.get(seq);
        if (known != null && known.isShared() && known.expired) {
            awaitRefusal(known.sessions().getFirst(), lane.waiting.own(seq));
        }
    }

    private void expire(PortSession session, Request request, Request.Expiry expiry) {
        if (isBehindGap(request.seq)) {
            giveUp(session, request, whyUnsettled(request));
        } else if (request.sessions().contains(session)) {
            request.expiry = request.expired && expiry == Request.Expiry.WAITED ? request.expiry : expiry;
            request.expiredNanos = request.expired ? request.expiredNanos : context.nowNanos;
            request.expiredTicket = Math.min(request.expiredTicket, context.ticket());
            request.expired = true;
            lane.sweep.schedule();
            awaitRefusal(session, request);
        }
    }

    private void awaitRefusal(PortSession session, Request request) {
        request.keep(session, 0, context.timers.after(GRACE_NANOS, () -> endGrace(session, request)));
    }

    /** A round that has found a lingering request gets as long for its decision as one that came in time. So do those behind it. */
    private void endGrace(PortSession session, Request request) {
        Runnable giveUp = () -> giveUp(session, request, whyUnsettled(request));
        Request first = lane.waiting.get(lane.position());
        if ((request.lingered || (first != null && first.lingered))
                && request.sessions().contains(session)) {
            request.keep(session, 0, context.timers.after(LINGER_NANOS, giveUp));
        } else {
            giveUp.run();
        }
    }

    /** Takes that wait only for their turn to be refused are not given up. */
    private void awaitRefusals(Request takes, long lastSeq) {
        context.timers.after(GRACE_NANOS, () -> {
            if (lane.position() <= lastSeq && isFirstExpired() && !lane.isInDoubt() && lane.kept.hasRoomForTimeout()) {
                awaitRefusals(takes, lastSeq);
            } else {
                giveUpRun(takes, lane.position(), lastSeq);
            }
        });
    }

    private void giveUpRun(Request takes, long firstSeq, long lastSeq) {
        for (long seq = firstSeq; seq <= lastSeq; seq++) {
            if (lane.waiting.get(seq) == takes) {
                long from = seq;
                if (!context.cancellations.take(() -> giveUpRun(takes, from, lastSeq))) {
                    return;
                }
                Request request = lane.waiting.own(seq);
                giveUp(takes.sessions().getFirst(), request, whyUnsettled(request));
            }
        }
    }

    boolean isFirstExpired() {
        Request first = lane.waiting.get(lane.position());
        return first != null && first.expired;
    }

    /** Refuses the expired requests at the head of the lane, unless a round holds them or there is no room to keep that. */
    void refuseExpired() {
        boolean behind = lane.port.region.isBehind();
        while (isFirstExpired() && !lane.isInDoubt()) {
            Request first = requireNonNull(lane.waiting.get(lane.position()));
            long overdueNanos = context.nowNanos - first.expiredNanos;
            boolean lingers = mayLinger(first) && (lane.port.lingers() || lane.port.region.awaitsBuffer(lane.port));
            lingers = lingers || (first.expiry != Request.Expiry.CANCELLED && awaitsStep(overdueNanos));
            lingers = lingers && !first.stayIsOver;
            lingers = lingers || (first.expiry != Request.Expiry.CANCELLED && lane.port.region.awaitsDisk());
            first.lingered |= lingers;
            if (lingers) {
                lane.port.overdue.add(lane);
            }
            if (lingers || (behind && overdueNanos < LOOK_NANOS) || !lane.kept.hasRoomForTimeout()) {
                retry.schedule();
                return;
            }
            if (first.expiry != Request.Expiry.CANCELLED && lane.port.region.lastCall(lane)) {
                continue;
            }
            if (first.isShared() && !context.cancellations.take(sweepAgain)) {
                return;
            }
            refuseFirst(first.fingerprint, first.expiry == Request.Expiry.AT_ONCE && overdueNanos == 0);
        }
        if (isFirstExpired()) {
            lane.port.overdue.add(lane);
        } else {
            lane.port.overdue.remove(lane);
        }
    }

    private boolean mayLinger(Request request) {
        return request.expiry == Request.Expiry.WAITED && context.nowNanos - request.expiredNanos < LINGER_NANOS;
    }

    /**
     * Whether the first request is {@link Overdue}, and was so at that ticket. What comes in the turn of its timeout is in time.
     * So is any partner while its port lingers: no step may pass over the request, so one that could not use it would stop all.
     */
    boolean passedBefore(long ticket) {
        Request first = lane.waiting.get(lane.position());
        return first != null
                && first.expiredTicket < ticket
                && first.expiredNanos < context.nowNanos
                && !(lane.port.lingers() && mayLinger(first))
                && lane.isFree()
                && !lane.isInDoubt()
                && lane.kept.hasRoomForTimeout();
    }

    @Override
    public void refuse() {
        refuseFirst(requireNonNull(lane.waiting.get(lane.position())).fingerprint, false);
    }

    @Override
    public void endStay() {
        requireNonNull(lane.waiting.get(lane.position())).stayIsOver = true;
        lane.sweep.schedule();
    }

    /**
     * A timeout limits the wait for a partner. If one was there in time, on another shard, the request stays for their step.
     * That is so if a round counts on it, or if a higher fragment has reserved its port and will answer the offer with a share.
     * A new leader has yet to hear whether a near partner is the oldest.
     * Otherwise a brief request could only ever meet near partners, however long a far one had waited.
     */
    private boolean awaitsStep(long overdueNanos) {
        PortEnd port = lane.port;
        boolean counted = port.free <= port.reserved || port.isAmongFirst(port.reserved, lane);
        boolean awaited = counted || port.leftToParent || port.region.awaitsIntroductions(lane);
        if (!lane.isFree() || !awaited || context.nowNanos < port.hastyUntilNanos) {
            return false;
        }
        if (overdueNanos < (counted ? COUNTED_NANOS : LINGER_NANOS)) {
            return true;
        }
        // The partner is too far away, or a filter is in the way. The next requests are spared the wait.
        port.hastyUntilNanos = context.nowNanos + POLL_NANOS;
        return false;
    }

    /** Whether a cancelled request of this seq can be {@linkplain #refuseFirst refused} without waiting, and so without room. */
    boolean mayRefuseAtOnce(long seq) {
        return seq == lane.position()
                && lane.waiting.get(seq) == null
                && !lane.isInDoubt()
                && lane.kept.hasRoomForTimeout();
    }

    void refuseFirst(long fingerprint, boolean fleeting) {
        Effect.Use refusal = new Effect.Use(lane.port.store.index(), lane.id, 0, fingerprint, null, Ledger.TIMEOUT);
        long seq = lane.position();
        lane.part.write(refusal);
        context.count(Counter.REFUSALS);
        lane.settled(seq, refusal, false);
        lane.refresh(fleeting);
        lane.port.changed();
        if (lane.port.kind() == End.Kind.TAKE) {
            lane.port.region.polledUntilNanos = context.nowNanos + POLL_NANOS;
        }
    }

    /** A take that expires needs a request of its own, so those of a long run expire only as fast as there is room. */
    private void expireRun(PortSession asker, long firstSeq, long lastSeq) {
        for (long seq = firstSeq; seq <= lastSeq; seq++) {
            Request request = lane.waiting.get(seq);
            if (request != null && request.sessions().contains(asker)) {
                expire(asker, lane.waiting.own(seq), Request.Expiry.WAITED);
                if (seq < lane.waiting.gap() && !lane.part.account.hasRoomToWait(false)) {
                    long next = seq + 1;
                    Timers.Timer timer = context.timers.after(LOOK_NANOS / 10, () -> expireRun(asker, next, lastSeq));
                    runs.computeIfPresent(asker, (_, run) -> new Run(run.timeoutNanos(), timer));
                    return;
                }
            }
        }
        runs.remove(asker);
    }

    private boolean isBehindGap(long seq) {
        return seq >= lane.waiting.gap() && seq >= lane.cursor;
    }

    private String whyUnsettled(Request request) {
        if (isBehindGap(request.seq)) {
            return "an earlier seq has not arrived";
        }
        if (request.seq < lane.cursor || lane.port.recovering) {
            return "its step is in doubt";
        }
        if (lane.part.isPaused()) {
            return ClientLane.BEING_CHANGED;
        }
        if (lane.port.region.awaitsDisk()) {
            return "a buffer's next item is still being read from the disk";
        }
        return lane.kept.hasRoomForTimeout()
                ? "an earlier seq is still waiting"
                : "the shard has no memory to keep another refusal for this client; say done";
    }

    private void giveUp(PortSession session, Request request, String reason) {
        if (request.sessions().contains(session)) {
            session.giveUp(request.seq, reason);
            lane.withdraw(session, request);
        }
    }
}
