package dev.tidelock.engine.port;

import dev.tidelock.engine.store.Ledger;
import dev.tidelock.model.End;

/**
 * Answers a single put or take that lacks its name's generation. It changes nothing: a repeat gets its kept outcome, and
 * anything else ends the session.
 */
record StaleRequest(PortSession session, ClientLane lane) {

    void answer(End.Kind kind, long seq, long fingerprint) {
        lane.whenDecided(seq, () -> {
            Ledger ledger = lane.ledger;
            boolean repeats = kind == lane.end.kind()
                    && seq < ledger.nextSeq()
                    && (seq <= ledger.done() || ledger.outcome(seq).fingerprint() == fingerprint);
            if (repeats) {
                Admission.recall(ledger, session, seq);
            } else {
                Generations.dismiss(session, lane.port.generations.of(ledger.client()));
            }
        });
    }
}
