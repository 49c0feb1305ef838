package dev.tidelock.replication.raft;

/**
 * The latest entry that this copy knows its own term's leader to have committed, whether or not its log has it yet. Every
 * later leader holds that entry, so the {@link Gate} lets the copy neither lead nor vote below it. The commit index would not
 * do: an entry that a later term committed can be missing from a more up-to-date log.
 *
 * <p>It is saved once in a term, which confirms the term's {@link Mark}, and when the copy finds itself behind. So a copy
 * that keeps up writes nothing for it, and one that is behind still knows so after a restart.
 */
final class KnownCommit {
    private final RaftLog log;
    private final Writes writes;
    private Position position;
    private Position saved;

    KnownCommit(RaftLog log, Writes writes, Position stored) {
        this.log = log;
        this.writes = writes;
        position = stored;
        saved = stored;
    }

    Position position() {
        return position;
    }

    void raiseTo(Position committed) {
        if (committed.reaches(position)) {
            position = committed;
        }
        boolean behindUnsaved = !log.last().reaches(position) && log.last().reaches(saved);
        if (position.term() > saved.term() || behindUnsaved) {
            save();
        }
    }

    void save() {
        saved = position;
        writes.issue(new Write.Committed(position));
    }
}
