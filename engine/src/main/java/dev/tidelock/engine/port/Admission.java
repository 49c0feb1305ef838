package dev.tidelock.engine.port;

import dev.tidelock.engine.Limits;
import dev.tidelock.engine.Problem;
import dev.tidelock.engine.Session;
import dev.tidelock.engine.end.LiveEnd;
import dev.tidelock.engine.store.Ledger;
import dev.tidelock.model.End;
import dev.tidelock.model.Value;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides whether a client's request is answered from its ledger, rejected, or left to wait in its lane. */
final class Admission {
    private static final int SMALL_PUT_BYTES = 256;

    private Admission() {}

    /** Handles a put, or a take if {@code value} is null. */
    static void request(ClientLane lane, PortSession session, long seq, @Nullable Value value, long timeoutNanos) {
        Ledger ledger = lane.ledger;
        long fingerprint = LiveEnd.fingerprint(value);
        Request known = lane.waiting.get(seq);
        long done = session.doneIfAccepted(ledger);
        if (seq <= done) {
            rejectAsGone(done, session, seq);
        } else if (seq < ledger.nextSeq()) {
            session.repeat(ledger, seq, fingerprint, Repeats.Conflict.REJECT);
        } else if (known != null && known.fingerprint != fingerprint) {
            rejectAsConflict(session, seq);
        } else if (seq - done > Limits.OPERATIONS_PER_CLIENT) {
            session.reject(
                    seq,
                    Problem.TOO_MANY,
                    "seq " + seq + " is more than " + Limits.OPERATIONS_PER_CLIENT + " past the client's done, "
                            + done);
        } else if (timeoutNanos == Session.CANCELLED && lane.timeouts.mayRefuseAtOnce(seq)) {
            session.noteAccepted(lane, seq);
            lane.timeouts.refuseFirst(fingerprint);
            session.answer(seq, ledger.outcome(seq), false);
            session.noteWord();
        } else if (known == null && value != null && !lane.port.hasRoomToWait(value, seq == ledger.nextSeq())) {
            session.reject(seq, Problem.TOO_MANY, "over " + Limits.WAITING_BYTES + " bytes of puts are waiting");
        } else if (hasRoom(lane, seq, value, timeoutNanos)) {
            lane.admit(session, seq, value, timeoutNanos);
        } else if (value != null && isAwaited(lane, seq) && lane.part.account.hasRoomInReserve(value.size())) {
            lane.admit(session, seq, value, timeoutNanos);
            lane.waiting.countInReserve(seq);
        } else {
            session.reject(seq, Problem.TOO_MANY, "the shard has no memory left for waiting requests");
        }
    }

    /** Whether these are all new, and {@link #request} would surely let each of them wait. */
    static boolean admitsPuts(ClientLane lane, long firstSeq, List<Value> values) {
        long bytes = 0;
        int largest = 0;
        for (Value value : values) {
            bytes += value.size();
            largest = Math.max(largest, value.size());
        }
        return lane.end.kind() == End.Kind.PUT
                && largest <= Limits.VALUE_BYTES
                && lane.part.waitingBytes + bytes <= Limits.WAITING_BYTES
                && admitsAll(lane, firstSeq, values.size(), bytes + (long) Waiting.REQUEST_BYTES * values.size());
    }

    /** The same for takes without a timeout. */
    static boolean admitsTakes(ClientLane lane, long firstSeq, int count) {
        return lane.end.kind() == End.Kind.TAKE && admitsAll(lane, firstSeq, count, 0);
    }

    private static boolean admitsAll(ClientLane lane, long firstSeq, int count, long bytes) {
        long lastSeq = firstSeq + count - 1;
        return count > 0
                && firstSeq >= lane.ledger.nextSeq()
                && lane.waiting.mayAppend(firstSeq)
                && lastSeq - lane.ledger.done() <= Limits.OPERATIONS_PER_CLIENT
                && bytes + lane.waiting.mostSlotBytes(lastSeq) < lane.part.account.roomToWait();
    }

    /** Each lane has room for its next request unless that is a large put, so a take or a small put can always bring relief. */
    private static boolean hasRoom(ClientLane lane, long seq, @Nullable Value value, long timeoutNanos) {
        boolean next = seq == lane.ledger.nextSeq();
        return lane.part.account.hasRoomToWait(next)
                || (next && (value == null || value.size() <= SMALL_PUT_BYTES))
                || !lane.waiting.needsRoom(seq, value == null && timeoutNanos == Session.NO_TIMEOUT);
    }

    /** Whether the requests that fill the shard may all wait for this put: it closes a gap, or its port has no other to offer. */
    private static boolean isAwaited(ClientLane lane, long seq) {
        return seq == lane.ledger.nextSeq() && (lane.waiting.hasAnyAfter(seq) || lane.port.first() == null);
    }

    static void recall(Ledger ledger, PortSession session, long seq) {
        if (seq <= ledger.done()) {
            rejectAsGone(ledger.done(), session, seq);
        } else if (seq < ledger.nextSeq()) {
            session.repeat(ledger, seq, Repeats.ANY_VALUE, Repeats.Conflict.REJECT);
        } else {
            session.reject(seq, Problem.CONFLICT, "seq " + seq + " is not settled, so it has no outcome yet");
        }
    }

    static void rejectAsConflict(PortSession session, long seq) {
        session.reject(seq, Problem.CONFLICT, otherValue(seq));
    }

    static String otherValue(long seq) {
        return "seq " + seq + " was used with another value";
    }

    private static void rejectAsGone(long done, PortSession session, long seq) {
        session.reject(seq, Problem.GONE, gone(done, seq));
    }

    static String gone(long done, long seq) {
        return "seq " + seq + " is at or below the client's done, " + done;
    }
}
