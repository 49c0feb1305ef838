package dev.tidelock.engine.port;

import static java.util.Objects.requireNonNull;

import dev.tidelock.engine.Opening;
import dev.tidelock.engine.Problem;
import dev.tidelock.engine.Seek;
import dev.tidelock.engine.end.Cursors;
import java.util.List;

/**
 * Opens a session that {@linkplain Opening#seek seeks}. The name is not touched until the offset is known and the part runs.
 * Then its new generation and its cursor are in one record, so a repeat finds both or neither.
 */
final class Seeking {
    private final PortSession session;
    private final ClientLane lane;
    private final Opening opening;
    private final Seek seek;
    private final Cursors cursors;
    private final Cursors.Search search;

    private Seeking(PortSession session, ClientLane lane, Opening opening, Cursors cursors) {
        this.session = session;
        this.lane = lane;
        this.opening = opening;
        this.seek = requireNonNull(opening.seek());
        this.cursors = cursors;
        this.search = cursors.search(lane.ledger.client(), seek);
    }

    /** The session has joined the lane as an onlooker, so it ends with the name, the port or its generation. */
    static void begin(PortSession session, ClientLane lane, Opening opening) {
        session.seeks = opening;
        Cursors cursors = lane.port.cursors();
        if (cursors == null) {
            session.fail(
                    Problem.WRONG_DIRECTION, "the port " + lane.port.definition.name() + " is not the output of a log");
        } else {
            lane.port.region.whenUpToDate(new Seeking(session, lane, opening, cursors)::proceed);
        }
    }

    private void proceed() {
        if (!lane.sessions.contains(session)) {
            return;
        }
        String client = lane.ledger.client();
        long current = lane.port.generations.of(client);
        if (lane.isInDoubt()) {
            lane.whenErasable(this::proceed);
        } else if (current == opening.generation() && cursors.offsetOf(client).isPresent()) {
            finish(current, cursors.offsetOf(client).getAsLong());
        } else if (lane.port.generations.admit(session, client, current, opening)) {
            switch (search.proceed(this::proceed)) {
                case null -> {}
                case Cursors.Found(long offset) -> {
                    cursors.set(client, seek, offset);
                    if (seek.acknowledges()) {
                        lane.acknowledge(lane.position() - 1);
                    }
                    finish(current, offset);
                }
                case Cursors.Refused(Problem problem, String reason, long oldest) -> {
                    session.tell(caller -> caller.sought(oldest));
                    session.fail(problem, reason);
                }
            }
        }
    }

    private void finish(long current, long offset) {
        // A seek that came later, and a copy of this one, must not end with the name's other sessions.
        List<PortSession> later =
                lane.sessions.stream().dropWhile(other -> other != session).toList();
        List<PortSession> spared = lane.sessions.stream()
                .filter(other -> other != session && other.seeks != null)
                .filter(other -> later.contains(other) || opening.equals(other.seeks))
                .toList();
        spared.forEach(lane.sessions::remove);
        lane.sessions.remove(session);
        session.seeks = null;
        session.tell(caller -> caller.sought(offset));
        session.enter(lane, current, opening);
        lane.sessions.addAll(spared);
    }
}
