package dev.tidelock.engine.port;

import dev.tidelock.engine.store.Ledger;
import dev.tidelock.model.End;

/**
 * Answers a put or take over HTTP that lacks its name's generation. It changes nothing: a repeat gets its kept outcome, and
 * anything else ends the session.
 */
record StaleRequest(PortSession session, ClientLane lane) {

    void answer(End.Kind kind, long seq, long fingerprint) {
        lane.whenDecided(seq, () -> {
            Ledger ledger = lane.ledger;
            if (kind != lane.end.kind() || seq >= ledger.nextSeq()) {
                dismiss();
            } else if (seq <= ledger.done()) {
                Admission.recall(ledger, session, seq);
            } else {
                session.repeat(ledger, seq, fingerprint, (_, _) -> dismiss());
            }
        });
    }

    private void dismiss() {
        Generations.dismiss(session, lane.port.generations.of(lane.ledger.client()));
    }
}
