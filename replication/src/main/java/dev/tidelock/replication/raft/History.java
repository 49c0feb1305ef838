package dev.tidelock.replication.raft;

import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;

/**
 * Enough of a copy's log to tell whether another is a fork of it. Copies compare these in the {@link Gate}, and when a leader
 * first reaches a follower. Two that were taken at any times within one Raft history are never forks.
 *
 * @param marks of the log's latest terms, in order
 * @param committed see {@link KnownCommit}; it may lie beyond {@code last}
 */
public record History(List<Mark> marks, Position last, Position committed) {
    static final History EMPTY = new History(List.of(), Position.EMPTY, Position.EMPTY);

    /** How many marks a snapshot keeps, and a message carries. */
    static final int MAX_MARKS = 512;

    /** As if all of it were known to be committed, which a copy that stops cannot rule out. */
    public History allCommitted() {
        return new History(marks, last, last);
    }

    boolean isForkOf(History other) {
        return differsThrough(Long.MAX_VALUE, other)
                || hasPassedOver(other.committed)
                || other.hasPassedOver(committed);
    }

    /** Whether a mark is known to be committed. Until then it may yet be replaced, and proves nothing. */
    boolean isConfirmed() {
        return !committed.equals(Position.EMPTY);
    }

    /** Whether this log has all that the other knows to be committed. */
    boolean covers(History other) {
        return last.reaches(other.committed)
                && !hasPassedOver(other.committed)
                && !differsThrough(other.committed.term(), other);
    }

    /** Whether all of this log is from before the other's marks, which are confirmed, so that nothing shows if they agree. */
    boolean predates(History other) {
        if (isEmpty() || !other.isConfirmed() || other.marks.isEmpty()) {
            return false;
        }
        Mark first = other.marks.getFirst();
        return isUnmarked() || (first.index() > 1 && Math.max(last.term(), committed.term()) < first.term());
    }

    boolean isEmpty() {
        return last.equals(Position.EMPTY);
    }

    /** Whether a release before 0.4.0 wrote all of it. */
    boolean isUnmarked() {
        return !isEmpty() && marks.isEmpty() && !isConfirmed();
    }

    /** A term has one leader, and so one mark. */
    private boolean differsThrough(long term, History other) {
        Map<Long, Mark> own = Maps.uniqueIndex(marks, Mark::term);
        return other.marks.stream()
                .anyMatch(mark -> mark.term() <= term
                        && !own.getOrDefault(mark.term(), mark).equals(mark));
    }

    /** An entry that its own term's leader committed is in every log that is as up to date. */
    private boolean hasPassedOver(Position entry) {
        if (!last.reaches(entry)) {
            return false;
        }
        if (entry.index() > last.index()) {
            return true;
        }
        for (Mark mark : marks.reversed()) {
            if (mark.index() <= entry.index()) {
                return mark.term() != entry.term();
            }
        }
        // The entry's term has a mark, which this log lacks unless it has dropped it for its age.
        return !entry.equals(Position.EMPTY)
                && (marks.size() < MAX_MARKS || marks.getFirst().term() <= entry.term());
    }
}
