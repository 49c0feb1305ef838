package dev.tidelock.engine.port;

import dev.tidelock.engine.end.Taker;
import java.util.List;

/**
 * A client that may hold a job. It names its lane by number, so that it keeps no erased one in memory.
 *
 * @param askedAhead whether it had another take waiting when it got the job
 */
record JobHolder(PortEnd port, int laneId, boolean askedAhead) implements Taker {
    @Override
    public void askAgain() {
        ClientLane lane = port.lane(laneId);
        if (lane == null || !isSuspect(lane)) {
            return;
        }
        List<Request> takes = lane.waiting.of(_ -> true, lane.cursor, Long.MAX_VALUE).stream()
                .filter(take -> !take.isCancelled())
                .toList();
        for (Request take : takes) {
            for (PortSession session : List.copyOf(take.sessions())) {
                session.giveUp(take.seq, "the lease of this client's job has ended; repeat the take to go on");
                lane.withdraw(session, take);
            }
        }
    }

    /** A client that takes one at a time has given the job up, or has moved on. One whose takes are saved may only have read a copy. */
    private boolean isSuspect(ClientLane lane) {
        return !port.savesRequests() && (EphemeralNames.isEphemeral(lane) || askedAhead || lane.waiting.count() > 1);
    }
}
