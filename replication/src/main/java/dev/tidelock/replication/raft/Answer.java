package dev.tidelock.replication.raft;

/**
 * What a copy tells one that has just started.
 *
 * @param position the end of its log, all of it fsynced; or of what is committed, if that log does not make it a member
 * @param members the latest in its log; if that is empty, those it was started with
 * @param change how its log came by those members
 * @param incomplete whether it knows that it lacks records which the group once had
 * @param putBack whether its files were copied or set aside, and it has not caught up since
 * @param fingerprints of the log that it started with, if that had no mark and none is confirmed yet
 */
public record Answer(
        long term,
        Position position,
        History history,
        boolean leads,
        Members members,
        Change change,
        boolean incomplete,
        boolean putBack,
        Fingerprints fingerprints) {
    /** The entry that last changed the members, and who they were before it. */
    public record Change(Position position, Members before) {
        /** For a log whose members have not changed since it began, or since its snapshot. */
        static Change none(Members members) {
            return new Change(Position.EMPTY, members);
        }
    }

    /** In place of a copy of which only this much counts. */
    static Answer standIn(long term, Position position, Members members) {
        return new Answer(
                term, position, History.EMPTY, false, members, Change.none(members), false, false, Fingerprints.NONE);
    }

    boolean isIntact() {
        return !incomplete && !putBack;
    }

    /** Whether Raft must not reconcile the two logs by their numbers, since they may be of different histories. */
    boolean conflictsWith(Answer other) {
        return excludes(other) || history.predates(other.history) || other.history.predates(history);
    }

    /** Whether they conflict, and either may have records that the other lacks. */
    boolean excludes(Answer other) {
        return history.isForkOf(other.history)
                || fingerprints.contradict(other.fingerprints)
                || isAmbiguousBeside(other)
                || other.isAmbiguousBeside(this);
    }

    private boolean isAmbiguousBeside(Answer other) {
        boolean onlyOnePutBack = putBack && !other.putBack && !other.history.isEmpty();
        return history.isUnmarked() && (onlyOnePutBack || history.predates(other.history));
    }

    boolean holds(Answer newest) {
        return members.equals(newest.members) && position.reaches(newest.change.position());
    }
}
