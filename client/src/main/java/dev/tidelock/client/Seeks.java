package dev.tidelock.client;

import dev.tidelock.client.TidelockException.Code;
import java.util.ArrayList;
import java.util.List;

/** Gathers what a seek has done at each partition. */
final class Seeks {
    private Seeks() {}

    /** The server has tried the seek at all of them, so only a fault or a race leaves it half done. */
    static List<Seek.Position> positions(Partitions opened) {
        List<Seek.Position> moved = new ArrayList<>();
        List<TidelockException> failures = new ArrayList<>();
        boolean isPatient = true;
        for (Partition partition : opened.all) {
            try {
                Session session = isPatient ? opened.await(partition.index).only() : partition.ready();
                if (session != null) {
                    moved.add(position(session));
                }
            } catch (TidelockException e) {
                failures.add(e);
                isPatient = e.code() != Code.UNREACHABLE;
            }
        }
        if (failures.isEmpty()) {
            return moved;
        }
        if (moved.isEmpty() && (isPatient || opened.all.size() == 1)) {
            throw failures.get(0);
        }
        throw new TidelockException(
                Code.UNREACHABLE,
                "the seek is half done: the partitions "
                        + moved.stream().map(Seek.Position::partition).toList() + " of " + opened.port
                        + " have moved, and the others may not have. Seek again. The cause: "
                        + failures.get(0).getMessage());
    }

    private static Seek.Position position(Session session) {
        if (!session.atOpen().hasOffset()) {
            throw new TidelockException(Code.BAD_REQUEST, "a seek needs servers of release 0.6.0");
        }
        return new Seek.Position(
                session.partition,
                session.atOpen().getOffset(),
                session.atOpen().getNextSeq());
    }
}
