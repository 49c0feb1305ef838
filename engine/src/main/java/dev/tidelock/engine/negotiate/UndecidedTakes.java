package dev.tidelock.engine.negotiate;

import dev.tidelock.automaton.search.Search;
import dev.tidelock.engine.end.Lane;
import dev.tidelock.engine.end.LiveEnd;
import dev.tidelock.engine.proto.Messages;

/** Refuses a take whose search has run past its limit. No step can refuse a take, so its home is told to. */
final class UndecidedTakes {
    private final Negotiation negotiation;

    UndecidedTakes(Negotiation negotiation) {
        this.negotiation = negotiation;
    }

    void refuseFirstAt(LiveEnd port) {
        Lane lane = port.first();
        if (lane != null) {
            refuse(lane, lane.cursor);
        }
    }

    /** This also serves a put that has timed out, and whose verdict is past the limit. */
    void refuse(Lane lane, long index) {
        LiveEnd port = lane.end;
        if (port.piece.isOwn()) {
            lane.refuse(index, Search.PAST_LIMIT);
        } else {
            negotiation.forward(Messages.Loans.newBuilder()
                    .addAllRoute(port.piece.route)
                    .addUndecided(Messages.Loans.Verdict.newBuilder()
                            .setEnd(port.index)
                            .setLane(lane.id)
                            .setLimit(index + 1))
                    .build());
        }
    }

    void receive(Messages.Loans loans) {
        for (Messages.Loans.Verdict verdict : loans.getUndecidedList()) {
            Lane lane =
                    negotiation.region.own.offeredEnds().get(verdict.getEnd()).lane(verdict.getLane());
            if (lane != null) {
                lane.refuse(verdict.getLimit() - 1, Search.PAST_LIMIT);
            }
        }
    }
}
