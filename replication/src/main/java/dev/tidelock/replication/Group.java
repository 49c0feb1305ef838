package dev.tidelock.replication;

import dev.tidelock.replication.raft.LogReport;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * This server's copy of one Raft group. Every method is safe from any thread. Futures fail with an {@link
 * java.io.IOException} whose message is meant for people, and the call may then be repeated.
 */
public interface Group extends Appender, AutoCloseable {
    int MAX_RECORD_BYTES = 96 << 20;

    /** Learns what became of an appended record. */
    @FunctionalInterface
    interface Completion {
        /**
         * Called exactly once.
         *
         * @param committed true: the record is fsynced on a majority, and has just been applied; such calls
         *     come in the order of appending, on the apply thread. False: the term is over for this
         *     copy, and the record may or may not survive.
         */
        void completed(boolean committed);
    }

    /** A pause in a leader's commits. */
    interface Hold {
        /** Lets commits go on. */
        void cancel();

        /**
         * Lets commits go on, and gives the state that was the group's latest committed one throughout the hold. It fails
         * if the hold has run out, or if another copy may have led meanwhile.
         */
        CompletableFuture<StateMachine.Snapshot> release();
    }

    /** The state machine's records in a stretch of the log. */
    record Records(long lastIndex, List<ByteBuffer> records) {}

    String id();

    /** The server that this copy takes for the leader. Cheap, and never blocks. */
    Optional<String> leader();

    /** On the leader: hands over to a member that has caught up. Completes when that one is known to lead. */
    CompletableFuture<Void> transferLeadership(String serverId);

    /**
     * On the leader: replaces the members, once the new ones have caught up. Start their copies first, and destroy
     * those of the old ones afterwards. One change runs at a time. They must include this server.
     */
    CompletableFuture<Void> changeMembers(Collection<String> members);

    /**
     * The operator's way out, when a group waits for copies that are gone for good: makes the survivors its only
     * members. Call it on every survivor, with the same list. It ends any {@link GroupStatus.Stop}. Of survivors that are
     * of different histories, the one listed first is kept and the others are set aside.
     *
     * <p><b>Acknowledged records that no survivor holds are lost</b>, and if one of the other copies is still running
     * or is ever started again, the group may split in two. Destroy the others' data first.
     */
    CompletableFuture<Void> forceMembers(Collection<String> survivors);

    /**
     * On the leader: commits nothing until the hold is released, or the time is up. Records are still appended and copied.
     * Groups whose holds overlap give states of one instant. The future completes on the loop, so do not block it.
     */
    CompletableFuture<Hold> holdCommits(Duration longest);

    /**
     * Reads some of what this copy has saved after that index and not applied, which may never commit. The last index is the given one
     * if there is no more. The future never completes if the copy stops meanwhile.
     */
    CompletableFuture<Records> readUnapplied(long afterIndex);

    /** While the disk is short of space, the copy takes snapshots sooner, and keeps no log behind them. Its log leaves room for the next. */
    void setShortOfSpace(boolean isShort, long freeBytes);

    /** About the most that its next snapshot will take: the last one, and all that was logged since. Cheap, and never blocks. */
    long nextSnapshotBytes();

    GroupStatus status();

    /** Fails while the copy's files are not open. */
    CompletableFuture<LogReport> reportLog();

    /** Whether this copy's disk has come to hold all that the others had when it started. Cheap, and never blocks. */
    boolean hasCaughtUp();

    /** See {@link dev.tidelock.replication.raft.Hollow}. */
    boolean isHollow();

    /** Whether its group depends on the chunks that this copy is fetching, which should then come as fast as they can. */
    boolean isAwaited();

    /** Stops the copy and keeps its files. Waits for the state machine's last call, so not on the apply thread. */
    @Override
    void close();
}
