package dev.tidelock.engine.port;

import com.google.common.collect.Iterables;
import dev.tidelock.engine.Session;
import dev.tidelock.engine.turn.Timers;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** An operation that is not settled, with the sessions that wait for its answer. */
final class Request {
    private static final long ANY_SEQ = -1;

    /** Why it has expired. */
    enum Expiry {
        CANCELLED,
        WAITED
    }

    private record Timeout(PortSession session, long nanos, Timers.Timer timer) {}

    final long seq;

    /** Of a put's value; 0 for a take. */
    final long fingerprint;

    /** Null for a take, and for a put that is known only from a prepared round in the log. */
    @Nullable
    Value value;

    /** What a port that stamps gives for the value, once that has been asked for. */
    @Nullable
    Value stamped;

    /** When this leader got the put. */
    long cameNanos;

    /** Its timeout has passed, or it is cancelled. */
    boolean expired;

    /** It has expired behind a request that could not be served, and is offered to no later partner. */
    boolean shelved;

    /** How many rounds that held it have come to nothing since it expired. */
    byte failedRounds;

    Expiry expiry = Expiry.CANCELLED;

    /** Its last session has heard that the outcome is unknown, and it waits on for the sake of later requests. */
    boolean overdue;

    /** Whether a session that no longer asks for it wanted it to stay. */
    private boolean toldToStay;

    /** See {@link Waiting#countInReserve}. */
    boolean inReserve;

    /** Those of its sessions that have asked only for a refusal. */
    private List<PortSession> cancellers = List.of();

    /** Those of its sessions on whose word it has expired. */
    private List<PortSession> expiredFor = List.of();

    /** In the order in which the client asked on them. */
    private List<PortSession> sessions = List.of();

    private List<Timeout> timeouts = List.of();

    Request(long seq, long fingerprint) {
        this.seq = seq;
        this.fingerprint = fingerprint;
    }

    static Request put(long seq, Value value, PortSession session, long nowNanos) {
        Request request = new Request(seq, value.fingerprint());
        request.value = value;
        request.cameNanos = nowNanos;
        request.sessions = session.alone;
        return request;
    }

    /** A take that stands for many, and so never changes, except that all of them expire together. */
    static Request shared(List<PortSession> sessions) {
        Request request = new Request(ANY_SEQ, 0);
        request.sessions = sessions;
        return request;
    }

    boolean isShared() {
        return seq == ANY_SEQ;
    }

    Request copyFor(long ownSeq) {
        Request copy = new Request(ownSeq, fingerprint);
        copy.sessions = sessions;
        copy.expired = expired;
        copy.expiredFor = expired ? sessions : List.of();
        return copy;
    }

    List<PortSession> sessions() {
        return sessions;
    }

    /** The sessions that have yet to be answered. */
    List<PortSession> listeners() {
        return overdue ? sessions.subList(0, Math.max(0, sessions.size() - 1)) : sessions;
    }

    /** Whether anyone who has asked for it wanted no close to withdraw it. */
    boolean stays() {
        return toldToStay || Iterables.any(sessions, PortSession::stays);
    }

    /** If the session is the last to have asked, the time starts afresh. */
    void add(PortSession session) {
        if (sessions.contains(session)) {
            removeIf(session::equals);
        }
        int place = 0;
        while (place < sessions.size() && !session.precedes(sessions.get(place))) {
            place++;
        }
        if (place == sessions.size()) {
            revive();
        }
        if (sessions.isEmpty()) {
            sessions = session.alone;
        } else {
            sessions = new ArrayList<>(sessions);
            sessions.add(place, session);
        }
    }

    void expire(PortSession session, Expiry why) {
        expiry = expired && why == Expiry.WAITED ? expiry : why;
        expired = true;
        if (expiredFor.isEmpty()) {
            expiredFor = session.alone;
        } else if (!expiredFor.contains(session)) {
            expiredFor = new ArrayList<>(expiredFor);
            expiredFor.add(session);
        }
    }

    /** Whether it has expired only for sessions that have left, while others ask on. */
    boolean outlivesExpiry() {
        return expired && !sessions.isEmpty() && Collections.disjoint(expiredFor, sessions);
    }

    void revive() {
        expired = false;
        shelved = false;
        overdue = false;
        failedRounds = 0;
        expiredFor = List.of();
    }

    /** The session has just been added. */
    void cancel(PortSession session) {
        cancellers = new ArrayList<>(cancellers);
        cancellers.add(session);
    }

    /** Whether the last to ask, of those that still do, wants only a refusal. */
    boolean isCancelled() {
        return !cancellers.isEmpty() && cancellers.contains(sessions.getLast());
    }

    /** Whether it has timed out, and may be refused only if no step can serve it. */
    boolean awaitsVerdict() {
        return expired && expiry == Expiry.WAITED && !isCancelled();
    }

    /** The timer is cancelled when the session stops waiting, or it would keep the session and its caller alive. */
    void keep(PortSession session, long timeoutNanos, Timers.Timer timer) {
        if (timeouts.isEmpty()) {
            timeouts = new ArrayList<>(1);
        }
        timeouts.add(new Timeout(session, timeoutNanos, timer));
    }

    /** The last that the session gave. */
    long timeoutNanos(PortSession session) {
        for (Timeout timeout : timeouts.reversed()) {
            if (timeout.session() == session) {
                return timeout.nanos();
            }
        }
        return Session.NO_TIMEOUT;
    }

    /** Whether nobody waits to hear that it is refused. */
    boolean isPatient() {
        return timeouts.isEmpty() && !expired;
    }

    /** Until the first of its timeouts passes. */
    long nanosLeft(long nowNanos) {
        long least = Long.MAX_VALUE;
        for (Timeout timeout : timeouts) {
            least = Math.min(least, timeout.timer().nanosLeft(nowNanos));
        }
        return least;
    }

    /** Whether nobody would be left to ask for it after a {@link #remove} of the session. */
    boolean endsWith(PortSession session) {
        return sessions.getLast() == session
                && Iterables.all(sessions, other -> other == session || other.isDetached());
    }

    /** The session asks no longer, and nor do detached ones that asked before it. */
    void remove(PortSession session) {
        List<PortSession> earlier = sessions.subList(0, Math.max(0, sessions.indexOf(session)));
        removeIf(other -> other == session || (other.isDetached() && earlier.contains(other)));
    }

    void removeIf(Predicate<PortSession> gone) {
        toldToStay = stays();
        overdue = overdue && !gone.test(sessions.getLast());
        sessions = sessions.stream().filter(gone.negate()).toList();
        if (!cancellers.isEmpty()) {
            cancellers = cancellers.stream().filter(gone.negate()).toList();
        }
        stopTimers(gone);
    }

    void stopTimers(Predicate<PortSession> gone) {
        for (int index = timeouts.size() - 1; index >= 0; index--) {
            if (gone.test(timeouts.get(index).session())) {
                timeouts.remove(index).timer().cancel();
            }
        }
    }

    void clear() {
        for (int index = 0; index < timeouts.size(); index++) {
            timeouts.get(index).timer().cancel();
        }
        timeouts = List.of();
        sessions = List.of();
        cancellers = List.of();
        value = null;
        stamped = null;
    }
}
