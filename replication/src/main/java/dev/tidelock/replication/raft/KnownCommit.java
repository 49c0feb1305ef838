package dev.tidelock.replication.raft;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * The latest entry that this copy knows its own term's leader to have committed, whether or not its log has it yet. Every
 * later leader holds that entry, so the {@link Gate} lets the copy neither lead nor vote below it. The commit index would not
 * do: an entry that a later term committed can be missing from a more up-to-date log.
 *
 * <p>It is saved once in a term, which confirms the term's {@link Mark}, and when the copy finds itself behind. So a copy
 * that keeps up writes nothing for it, and one that is behind still knows so after a restart.
 *
 * <p>Among {@linkplain Members#isWide more than three} it is also saved as it rises. The others may start without this copy, and if their
 * disks were rolled back, only this tells the entries that they have lost from an end that never committed.
 */
final class KnownCommit {
    /** Each save is an fsync, which the entries behind it wait for. */
    private static final long SAVE_EVERY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final RaftLog log;
    private final Writes writes;
    private final LongSupplier clock;
    private Position position;
    private Position saved;
    private long savedNanos;

    KnownCommit(RaftLog log, Writes writes, LongSupplier clock, Position stored) {
        this.clock = clock;
        this.log = log;
        this.writes = writes;
        position = stored;
        saved = stored;
        savedNanos = clock.getAsLong();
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
        } else if (log.members().isWide() && clock.getAsLong() - savedNanos >= SAVE_EVERY_NANOS) {
            saveIfRisen();
        }
    }

    void saveIfRisen() {
        if (!position.equals(saved)) {
            save();
        }
    }

    void save() {
        savedNanos = clock.getAsLong();
        saved = position;
        writes.issue(new Write.Committed(position));
    }
}
