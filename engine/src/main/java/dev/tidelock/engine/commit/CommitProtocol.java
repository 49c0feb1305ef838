package dev.tidelock.engine.commit;

import dev.tidelock.engine.end.Region;
import dev.tidelock.engine.link.Wire;
import dev.tidelock.engine.proto.Messages;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.RoundId;
import java.util.List;

/**
 * Phase 2 of one region, which alone gives safety: presumed-abort two-phase commit. A fragment is the {@link Coordinator}
 * of the rounds that it plans, a {@link Participant} in those from above, and a {@link Relay} for the rest.
 */
public final class CommitProtocol {
    public final Coordinator coordinator;

    private final int region;
    private final Participant participant;
    private final Relay relay;

    public CommitProtocol(Region region, Topology topology) {
        this.region = region.id;
        this.relay = new Relay(region, topology);
        this.coordinator = new Coordinator(region, topology, relay);
        this.participant = new Participant(region, topology, relay);
    }

    public void recover(Effect.Prepare prepare) {
        participant.recover(prepare);
    }

    public void recover(Effect.Pledge pledge) {
        participant.recover(pledge);
    }

    public void recover(Effect.Commit commit) {
        coordinator.recover(commit);
    }

    /** Prepares the shares that have waited for an end. */
    public void admitShares() {
        participant.delayedShares.admit();
    }

    /** A way to a coordinator or a participant may have opened. */
    public void noteNewWay() {
        participant.noteNewWay();
        coordinator.noteNewWay();
    }

    /** To be called in the first turn of a term. */
    public void announceTakeover() {
        coordinator.announceTakeover();
    }

    /** The part has stopped running. What is prepared or committed still finishes. */
    public void stop() {
        coordinator.giveUp();
        participant.pledges.endAll();
    }

    public void receive(Messages.Prepare prepare) {
        for (Messages.Share share : prepare.getSharesList()) {
            if (relay.endsHere(share.getRouteList())) {
                boolean votesLast = prepare.getSharesCount() == 1;
                participant.prepare(Wire.roundId(region, prepare.getRound()), share, prepare.getCargo(), votesLast);
            }
        }
        relay.forward(prepare);
    }

    public void receive(Messages.Notice notice) {
        List<Integer> route = notice.getRouteList();
        if (!relay.endsHere(route)) {
            relay.forward(notice);
            return;
        }
        RoundId round = Wire.roundId(region, notice.getRound());
        switch (notice.getKind()) {
            case VOTE -> coordinator.vote(round, route.getFirst(), notice);
            case LOOK -> participant.lookAgain(round, notice.getMayBind(), route.reversed());
            case DECISION -> participant.decided(round, notice, route.reversed());
            case TAKEOVER -> participant.takenOver(round, notice.getCommitsList(), route.reversed());
            case ACKNOWLEDGEMENT -> coordinator.acknowledge(round, route.getFirst());
            case QUESTION -> coordinator.answer(round, route.reversed());
            case RECOVERY -> coordinator.returnCopies(round, notice);
            case COPIES -> participant.copiesReturned(round.shard(), notice);
            case BALLOT -> coordinator.ballotBox.receive(round, route.getFirst(), notice);
            case BALLOTS_CLOSED -> participant.ballotsClosed(round, notice);
            case KIND_UNSPECIFIED, UNRECOGNIZED -> throw new IllegalArgumentException("unknown notice " + notice);
        }
    }
}
