package dev.tidelock.engine.port;

import com.google.common.collect.Iterables;

/**
 * Tells a client's streams how far its requests are saved. A receipt covers every seq up to its own, since a request behind a gap is
 * offered to no step.
 */
final class Receipts {
    private final ClientLane lane;

    /** The log is known to lack no request below this one. */
    private long firstUnsaved;

    Receipts(ClientLane lane) {
        this.lane = lane;
    }

    long savedThrough() {
        firstUnsaved = Math.max(firstUnsaved, lane.position());
        while (firstUnsaved < lane.waiting.limit() && lane.ledger.savedTerms(firstUnsaved) != null) {
            firstUnsaved++;
        }
        return Math.min(firstUnsaved, lane.waiting.limit()) - 1;
    }

    void noteWithdrawn(long firstSeq) {
        firstUnsaved = Math.min(firstUnsaved, firstSeq);
    }

    boolean areOwed() {
        return Iterables.any(lane.sessions, PortSession::lacksReceipt);
    }

    /** To be called when all changes are in the open record, for which the sessions' answers wait. */
    void issue() {
        if (areOwed() && lane.part.isOpen()) {
            long seq = lane.savedThrough();
            lane.sessions.forEach(session -> session.giveReceipt(seq));
        }
    }
}
