package dev.tidelock.engine.port;

import static java.util.Objects.requireNonNull;

import dev.tidelock.engine.Session;
import dev.tidelock.engine.end.Region;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.Ledger;
import dev.tidelock.engine.turn.Chain;
import dev.tidelock.engine.turn.Chore;
import dev.tidelock.engine.turn.Context;
import dev.tidelock.engine.turn.Counter;
import dev.tidelock.engine.turn.Timers;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Ends a lane's requests whose time has passed. Such a request is <i>closing</i>: it waits on until a step serves it, or until a
 * verdict says that none can, and only then is it refused. Within one fragment the verdict is a search that finds no step. In a region
 * that is cut or never idle, the port's holder dismisses it. Where no verdict is coming, the answer is unknown.
 */
final class Timeouts {
    /** How often a lane that lacks memory looks for it again. */
    private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** By then, every forwarder that can reach a new leader has sent its requests there. */
    private static final long FOLLOW_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A request that has a step is not refused, but rivals may spoil each round for it. */
    private static final int MOST_FAILED_ROUNDS = 4;

    /** Restored takes that share their request and their timer. */
    private record Run(long timeoutNanos, Timers.Timer timer) {}

    private final ClientLane lane;
    private final Context context;
    private final Runnable sweepAgain;
    private final Chore retry;
    private final Map<PortSession, Run> runs = new LinkedHashMap<>(0);

    /** The requests from the position to below this seq are known to have expired. */
    private long expiredLimit;

    /** Those below this one have been dismissed. */
    private long dismissedLimit;

    /** Those that have expired behind one that has not, until a search has shown whether that one can be served. */
    private final Queue<Request> queued = new ArrayDeque<>(0);

    /** It was closing already when a refusal made it the first. */
    private long unsearchedSeq;

    /** The last request that was cancelled, and {@linkplain #staysForRetry stayed}. */
    private long stayingSeq;

    private boolean awaitsSearch;

    /** What came of the search that was awaited, in this turn. */
    private Region.@Nullable Search latestSearch;

    Timeouts(ClientLane lane, Context context) {
        this.lane = lane;
        this.context = context;
        this.sweepAgain = () -> lane.sweep.schedule();
        this.retry = new Chore(work -> context.timers.after(RETRY_NANOS, work), sweepAgain);
    }

    void start(PortSession session, Request request, long timeoutNanos) {
        request.keep(session, timeoutNanos, context.timers.after(timeoutNanos, () -> timeOut(session, request)));
    }

    /** Only the last asker's timeout refuses a request. An earlier asker hears of that only if it follows soon. */
    private void timeOut(PortSession session, Request request) {
        if (!request.sessions().isEmpty() && request.sessions().getLast() != session) {
            Runnable leave = () -> giveUp(session, request, "it has been repeated, and waits on there");
            request.keep(session, 0, context.timers.afterGrace(leave));
        } else if (mayHaveBeenRepeated(session, request)) {
            giveUp(session, request, "its timeout passed as its port began to serve again");
        } else {
            expire(session, request, Request.Expiry.WAITED);
        }
    }

    /** Whether the session may only seem to be the last: the log may lack the latest repeat, or that may be on its way here. */
    private boolean mayHaveBeenRepeated(PortSession session, Request request) {
        return session.isRestored()
                ? request.sessions().size() > 1
                : !lane.port.savesRequests()
                        && session.wasForwardedBefore(lane.port.beganNanos)
                        && context.nowNanos - lane.port.beganNanos < FOLLOW_NANOS;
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
            lane.sweep.schedule();
            giveUpRun(takes, Math.max(lane.waiting.gap(), lane.cursor), lastSeq);
            awaitRefusals(takes, lastSeq);
        }
    }

    /** A cancelled take that is asked for again leaves its run, so it needs a timer of its own. */
    void beforeAsking(long seq) {
        reopenFrom(seq);
        Request known = lane.waiting.get(seq);
        if (known != null && known.isShared() && known.expired) {
            awaitRefusal(known.sessions().getFirst(), lane.waiting.own(seq));
        }
    }

    /** A session has stopped asking, and its timeout goes with it. Returns whether the request so waits again. */
    boolean afterLeaving(Request request) {
        boolean revives = request.outlivesExpiry();
        if (revives) {
            request.revive();
            reopenFrom(request.seq);
        }
        return revives;
    }

    private void reopenFrom(long seq) {
        expiredLimit = Math.min(expiredLimit, seq);
        dismissedLimit = Math.min(dismissedLimit, seq);
    }

    private void expire(PortSession session, Request request, Request.Expiry expiry) {
        if (isBehindGap(request.seq)) {
            giveUp(session, request, whyUnsettled(request));
        } else if (request.sessions().contains(session)) {
            request.expire(session, expiry);
            if (request.awaitsVerdict() && request.seq > closingLimit() && !lane.port.region.isCut()) {
                queued.add(request);
            }
            lane.sweep.schedule();
            awaitRefusal(session, request);
        }
    }

    private void awaitRefusal(PortSession session, Request request) {
        request.keep(session, 0, context.timers.afterGrace(() -> endGrace(session, request)));
    }

    private void endGrace(PortSession session, Request request) {
        if ((request.expiry != Request.Expiry.CANCELLED || stayingSeq == lane.position())
                && request.seq < closingLimit()
                && isAnswerComing()
                && request.sessions().contains(session)) {
            awaitRefusal(session, request);
        } else {
            giveUp(session, request, whyUnsettled(request));
        }
    }

    /** Whether the closing requests wait only for fragments that can be heard. */
    private boolean isAnswerComing() {
        Chain owner = lane.port.knownOwner();
        return lane.isInDoubt()
                ? lane.awaitsDecision() && owner != null && lane.port.region.reaches(owner.shard())
                : lane.kept.hasRoomForTimeout()
                        && !lane.kept.isOverLimit()
                        && !lane.port.region.isOverdue()
                        && !lane.port.region.awaitsWord();
    }

    /** Takes that wait only for their turn to be refused are not given up. */
    private void awaitRefusals(Request takes, long lastSeq) {
        context.timers.afterGrace(() -> {
            boolean isComing = lane.isInDoubt()
                    ? stayingSeq == lane.position() && isAnswerComing()
                    : lane.kept.hasRoomForTimeout();
            if (lane.position() <= lastSeq && isFirstExpired() && isComing) {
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

    long closingLimit() {
        expiredLimit = Math.clamp(expiredLimit, lane.position(), Math.max(lane.position(), lane.waiting.gap()));
        for (Request next; (next = lane.waiting.get(expiredLimit)) != null && next.expired; ) {
            expiredLimit++;
        }
        return expiredLimit;
    }

    /** The refusals are made at once, since a share that relies on them may be next in the frame. */
    void dismiss(long limit) {
        dismissedLimit = Math.min(limit, closingLimit());
        refuseClosing(lane.port.region.search());
        lane.refresh();
    }

    /** Whether a verdict on free requests waits for rounds that hold earlier ones, or has done so until this turn. */
    boolean awaitsRounds() {
        return dismissedLimit > lane.cursor && (lane.isHeld() || lane.sweep.isQueued());
    }

    void noteFailedRound() {
        if (lane.isHeld()) {
            // A verdict on later requests has taken the held ones for served.
            dismissedLimit = Math.min(dismissedLimit, lane.position());
        }
        Request first = lane.waiting.get(lane.position());
        if (lane.isHeld() && first != null && first.awaitsVerdict()) {
            first.failedRounds++;
        }
    }

    /** Settles the expired requests as far as their verdicts go. */
    void settleExpired() {
        if (isFirstExpired() || !queued.isEmpty()) {
            Region.Search search = latestSearch == null ? lane.port.region.search() : latestSearch;
            refuseClosing(search);
            shelveQueued(search);
            if (lane.isHeld() && lane.port.region.isCut() && lane.port.fold == null && closingLimit() > lane.cursor) {
                lane.port.region.askForVerdict(lane);
            }
        }
        latestSearch = null;
    }

    /** Whether the session's request is first in the lane, and waits only for its verdict. */
    boolean isClosing(PortSession session) {
        Request first = lane.waiting.get(lane.position());
        return first != null && first.awaitsVerdict() && first.sessions().contains(session);
    }

    private void refuseClosing(Region.Search search) {
        while (isFirstExpired() && !lane.isInDoubt()) {
            Request first = requireNonNull(lane.waiting.get(lane.position()));
            if (first.shelved) {
                first.sessions().forEach(session -> giveUp(session, first, "an earlier seq waited past its timeout"));
                return;
            }
            boolean needsVerdict = first.awaitsVerdict() && !isFirstDismissed();
            if (needsVerdict && first.failedRounds >= MOST_FAILED_ROUNDS) {
                first.sessions()
                        .forEach(
                                session -> giveUp(session, first, "it has a step, which other requests keep spoiling"));
                return;
            }
            if (needsVerdict && lane.isFree() && awaitsVerdict(search)) {
                return;
            }
            if (!first.awaitsVerdict() && staysForRetry() && lane.port.region.awaitsVerdict(lane)) {
                stayingSeq = lane.position();
                return;
            }
            if ((needsVerdict && lane.kept.isOverLimit()) || !lane.kept.hasRoomForTimeout()) {
                retry.schedule();
                return;
            }
            if (first.isShared() && !context.cancellations.take(sweepAgain)) {
                return;
            }
            refuseFirst(first.fingerprint);
        }
    }

    /** Each try of a step that relies on absences then finds more requests, so clients that come and go cannot spoil them all. */
    private boolean staysForRetry() {
        PortEnd port = lane.port;
        return port.region.expectsRetry
                && port.region.isCut()
                && port.canBeReason()
                && !port.definition.lossy()
                && lane.isFree()
                && !isFirstDismissed();
    }

    /** A verdict says nothing of the puts that a fold has not offered. */
    private boolean isFirstDismissed() {
        return lane.position() < dismissedLimit && (lane.port.fold == null || !lane.port.fold.servesAlone(lane));
    }

    /** A search sees only a lane's first request. It speaks for the others too, unless their items may go other ways. */
    private boolean awaitsVerdict(Region.Search search) {
        Region region = lane.port.region;
        boolean unseen = lane.position() == unsearchedSeq && lane.port.kind().source() && region.readsItems();
        if (region.awaitsVerdict(lane)) {
            return true;
        } else if (unseen || search == Region.Search.FOUND_STEPS) {
            region.askForVerdict(lane);
        } else if (search == Region.Search.PENDING) {
            awaitSearch();
        }
        return unseen || search != Region.Search.FOUND_NONE;
    }

    /**
     * Takes the expired requests out of the search that an earlier one keeps from their partners. They cannot be refused, since
     * one of those may be waiting. Only a region that is not cut can tell that the earlier one has no step.
     */
    private void shelveQueued(Region.Search search) {
        if (search == Region.Search.FOUND_NONE) {
            for (Request request : queued) {
                if (lane.waiting.get(request.seq) == request
                        && request.awaitsVerdict()
                        && request.seq > closingLimit()
                        && !lane.holdsUpReceipt(request)) {
                    lane.waiting.shelve(request);
                    lane.refresh();
                }
            }
            queued.clear();
            return;
        }
        while (!queued.isEmpty() && queued.element().sessions().isEmpty()) {
            queued.remove();
        }
        if (!queued.isEmpty()) {
            awaitSearch();
        }
    }

    private void awaitSearch() {
        if (!awaitsSearch) {
            awaitsSearch = true;
            lane.port.region.afterNextRun(search -> {
                awaitsSearch = false;
                latestSearch = search;
                lane.sweep.schedule();
            });
        }
    }

    /** Whether a cancelled request of this seq can be {@linkplain #refuseFirst refused} without waiting, and so without room. */
    boolean mayRefuseAtOnce(long seq) {
        return seq == lane.position()
                && lane.waiting.get(seq) == null
                && !lane.isInDoubt()
                && lane.kept.hasRoomForTimeout();
    }

    void refuseFirst(long fingerprint) {
        refuseFirst(fingerprint, Ledger.TIMEOUT);
    }

    void refuseFirst(long fingerprint, String cause) {
        Effect.Use refusal = new Effect.Use(lane.port.store.index(), lane.id, 0, fingerprint, null, cause);
        long seq = lane.position();
        lane.part.write(refusal);
        context.count(Counter.REFUSALS);
        lane.settled(seq, refusal, false);
        lane.waiting.unshelveFirst();
        unsearchedSeq = isFirstExpired() ? lane.position() : 0;
        lane.refresh();
        lane.port.changed();
    }

    /** A take that expires needs a request of its own, so those of a long run expire only as fast as there is room. */
    private void expireRun(PortSession asker, long firstSeq, long lastSeq) {
        for (long seq = firstSeq; seq <= lastSeq; seq++) {
            Request request = lane.waiting.get(seq);
            if (request != null && request.sessions().contains(asker)) {
                timeOut(asker, lane.waiting.own(seq));
                if (seq < lane.waiting.gap() && !lane.part.account.hasRoomToWait(false)) {
                    long next = seq + 1;
                    Timers.Timer timer = context.timers.after(RETRY_NANOS, () -> expireRun(asker, next, lastSeq));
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
        if (lane.mayBeInRound(request.seq)) {
            return "its step is in doubt";
        }
        if (lane.part.isPaused()) {
            return ClientLane.BEING_CHANGED;
        }
        if (lane.kept.isOverLimit()) {
            return "the client keeps too many outcomes to be served just now; say done";
        }
        if (request.seq == lane.position() && lane.port.region.awaitsWord()) {
            return "its verdict waits for a request or for room that is on its way";
        }
        return lane.kept.hasRoomForTimeout()
                ? "an earlier seq is still waiting"
                : "the shard has no memory to keep another refusal for this client; say done";
    }

    /** The request goes, unless that would leave a later one that has its receipt behind a gap. It then gets its verdict in its turn. */
    private void giveUp(PortSession session, Request request, String reason) {
        if (!request.sessions().contains(session)) {
            return;
        }
        session.giveUp(request, reason);
        if (request.endsWith(session) && lane.holdsUpReceipt(request)) {
            request.removeIf(other -> other != session);
            if (!request.expired) {
                // A repeat had revived it, and has gone since.
                request.expire(session, Request.Expiry.WAITED);
                lane.sweep.schedule();
            }
            request.overdue = true;
            request.stopTimers(session::equals);
            awaitRefusal(session, request);
        } else {
            lane.withdraw(session, request);
        }
    }
}
