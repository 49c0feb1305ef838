package dev.tidelock.replication.host;

import dev.tidelock.replication.raft.Position;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Predicate;

/** Since when a copy's log has held each entry that has yet to be applied. It may learn of the commit much later. */
final class Appends {
    private record End(Position position, long nanos) {}

    private final Predicate<Position> isInLog;
    private final Deque<End> ends = new ArrayDeque<>();

    Appends(Predicate<Position> isInLog) {
        this.isInLog = isInLog;
    }

    /** To be called after each change of the log. */
    void note(Position last, long nowNanos) {
        while (!ends.isEmpty() && !isInLog.test(ends.getLast().position())) {
            ends.removeLast();
        }
        if (ends.isEmpty() || !ends.getLast().position().equals(last)) {
            ends.add(new End(last, nowNanos));
        }
    }

    /** Forgets the entries before this one. */
    long heldSinceNanos(long index, long nowNanos) {
        while (!ends.isEmpty() && ends.getFirst().position().index() < index) {
            ends.removeFirst();
        }
        return ends.isEmpty() || !isInLog.test(ends.getFirst().position())
                ? nowNanos
                : ends.getFirst().nanos();
    }
}
