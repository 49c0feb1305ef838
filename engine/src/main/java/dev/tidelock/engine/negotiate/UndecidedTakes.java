package dev.tidelock.engine.negotiate;

import dev.tidelock.engine.end.Lane;
import dev.tidelock.engine.end.LiveEnd;
import dev.tidelock.engine.proto.Messages;

/** Refuses a take whose step, or the search for it, is past a limit. No step can refuse a take, so its home is told to. */
final class UndecidedTakes {
    private final Negotiation negotiation;

    UndecidedTakes(Negotiation negotiation) {
        this.negotiation = negotiation;
    }

    void refuseFirstAt(LiveEnd port, String cause) {
        Lane lane = port.first();
        if (lane != null && port.piece.isOwn()) {
            lane.refuse(lane.cursor, cause);
        } else if (lane != null) {
            negotiation.forward(Messages.Loans.newBuilder()
                    .addAllRoute(port.piece.route)
                    .addUndecided(Messages.Loans.Verdict.newBuilder()
                            .setEnd(port.index)
                            .setLane(lane.id)
                            .setCause(cause)
                            .setLimit(lane.cursor + 1))
                    .build());
        }
    }

    void receive(Messages.Loans loans) {
        for (Messages.Loans.Verdict verdict : loans.getUndecidedList()) {
            Lane lane =
                    negotiation.region.own.offeredEnds().get(verdict.getEnd()).lane(verdict.getLane());
            if (lane != null) {
                lane.refuse(verdict.getLimit() - 1, verdict.getCause());
            }
        }
    }
}
