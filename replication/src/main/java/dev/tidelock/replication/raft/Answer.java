package dev.tidelock.replication.raft;

/**
 * What a copy tells one that has just started.
 *
 * @param position the end of its log, all of it fsynced; or of what is committed, if that log does not make it a member
 * @param committed the last entry that it knows to be committed
 * @param members the latest in its log; if that is empty, those it was started with
 * @param change how its log came by those members
 * @param incomplete whether it knows that it lacks records which the group once had
 */
public record Answer(
        long term,
        Position position,
        Position committed,
        boolean leads,
        Members members,
        Change change,
        boolean incomplete) {
    /** The entry that last changed the members, and who they were before it. */
    public record Change(Position position, Members before) {
        /** For a log whose members have not changed since it began, or since its snapshot. */
        static Change none(Members members) {
            return new Change(Position.EMPTY, members);
        }
    }

    boolean holds(Answer newest) {
        return members.equals(newest.members) && position.reaches(newest.change.position());
    }
}
