package dev.tidelock.engine.port;

import dev.tidelock.automaton.cel.JobResult;
import dev.tidelock.model.Operation;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Erases one port's workers that are gone. {@link ClientLane} tells it when a session comes or goes.
 *
 * <p>A name is ephemeral if the stream that first opened it said so. That is saved, so every leader and
 * every later deployment knows it. A name that was resumed, or is used only over HTTP, is never so. An ephemeral one's outcomes may be dropped only
 * because the buffer still has each job that it leased. A name that holds any other item stays, for {@code collect}. Its outcomes
 * are never sealed, so that they can be told apart here.
 */
final class EphemeralNames {
    /** Those without a session, the longest absent first. One that returns in time still gets the jobs that were on their way. */
    private final SequencedMap<ClientLane, Absence> absent = new LinkedHashMap<>(0);

    static boolean isEphemeral(ClientLane lane) {
        return lane.port.generations.isEphemeral(lane);
    }

    /** The lane's grace runs afresh from now if it has no session. */
    void review(ClientLane lane) {
        remove(lane);
        if (!lane.isConnected() && isEphemeral(lane)) {
            absent.put(lane, new Absence(lane.part.context, () -> expire(lane)));
        }
    }

    void remove(ClientLane lane) {
        Absence grace = absent.remove(lane);
        if (grace != null) {
            grace.cancel();
        }
    }

    /** No absent worker keeps a new client out. */
    void makeRoom(PortEnd port) {
        while (!absent.isEmpty() && port.whyClosedToNewClients() != null) {
            expire(absent.firstEntry().getKey());
        }
    }

    private void expire(ClientLane lane) {
        remove(lane);
        lane.whenErasable(() -> {
            boolean stillGone = !lane.isConnected() && isEphemeral(lane) && !absent.containsKey(lane);
            if (stillGone && lane.part.isOpen() && lane.port.lane(lane.id) == lane && holdsNothingOfValue(lane)) {
                if (lane.port.operation() == Operation.PUT) {
                    lane.port.generations.expire(lane);
                } else {
                    lane.forget();
                }
            }
        });
    }

    private static boolean holdsNothingOfValue(ClientLane lane) {
        return lane.port.operation() == Operation.PUT || lane.ledger.keepsOnly(JobResult::isLeasedJob);
    }
}
