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
    private final KeptOffsets kept;

    private Seeking(PortSession session, ClientLane lane, Opening opening, Cursors cursors) {
        this.session = session;
        this.lane = lane;
        this.opening = opening;
        this.seek = requireNonNull(opening.seek());
        this.cursors = cursors;
        this.search = cursors.search(lane.ledger.client(), seek);
        this.kept = new KeptOffsets(lane.part.context, lane.ledger, cursors, seek);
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
            long cursor = cursors.offsetOf(client).getAsLong();
            if (!seek.acknowledges()) {
                finish(current, cursor);
            } else if (kept.scan(this::proceed)) {
                finish(current, kept.firstSpared().orElse(cursor));
            }
        } else if (lane.port.generations.admit(session, client, current, opening)) {
            Cursors.Finding finding = search.proceed(this::proceed);
            if (finding != null && (!mayLackKeptItems(finding) || kept.scan(this::proceed))) {
                conclude(current, finding);
            }
        }
    }

    /** Any other seek that finds its offset has all later items in the log. A time before its first may ask for those of its predecessor. */
    private boolean mayLackKeptItems(Cursors.Finding finding) {
        return seek.acknowledges()
                && switch (finding) {
                    case Cursors.Found(long offset) ->
                        seek.to() == Seek.Target.OLDEST || (seek.to() == Seek.Target.TIME && offset == 0);
                    case Cursors.Refused refused -> refused.problem() == Problem.GONE;
                };
    }

    private void conclude(long current, Cursors.Finding finding) {
        boolean isScanned = mayLackKeptItems(finding);
        if (isScanned && kept.hasOnlyCopies(finding)) {
            KeptOffsets.Move move = kept.sparing();
            if (move == null) {
                refuse(kept.wouldDrop());
            } else {
                make(current, move);
            }
            return;
        }
        switch (finding) {
            case Cursors.Found(long offset) ->
                make(current, new KeptOffsets.Move(offset, offset, seek.acknowledges() ? lane.position() - 1 : 0));
            case Cursors.Refused refused -> refuse(isScanned ? kept.withOldest(refused) : refused);
        }
    }

    private void make(long current, KeptOffsets.Move move) {
        if (opening.resume()) {
            cursors.set(lane.ledger.client(), move.cursor(), seek.where());
            lane.acknowledge(move.done());
        }
        finish(current, move.offset());
    }

    private void refuse(Cursors.Refused refused) {
        session.tell(caller -> caller.sought(refused.oldest()));
        session.fail(refused.problem(), refused.message());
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
