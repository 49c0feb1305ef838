package dev.tidelock.replication;

import com.google.common.hash.HashCode;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * What a group replicates. Calls come one at a time, in order with the group's {@link Group.Completion}s, on the
 * group's apply thread. An exception from any of them is taken for a bug, and stops the copy.
 */
public interface StateMachine {
    /**
     * Applies a committed record, on every copy, the leader included. Empty records are left out.
     *
     * @param record from its position to its limit; it has a backing array, which must not be changed
     */
    void apply(ByteBuffer record);

    /** The copy has opened its files. It comes before any record, and again after each disk fault. */
    default void attach(Chunks chunks) {}

    /** The chunks that the state lists now. Any thread may ask. */
    default Set<HashCode> chunks() {
        return Set.of();
    }

    /** The chunks that another copy's snapshot lists. It leaves the state alone, and runs beside the apply thread. */
    default Set<HashCode> chunksOf(InputStream snapshot) throws IOException {
        return Set.of();
    }

    /**
     * Begins to {@linkplain Chunks#put put} chunks that such a snapshot lists, which counts only once they are here; or those
     * that the state of a hollow copy lists. It runs beside the apply thread, and must not block.
     *
     * @param index of the last record in the snapshot
     * @return true once each is here or is past getting, and false to try again with the leader's latest snapshot. It is
     *     cancelled when they are no longer wanted.
     */
    default CompletableFuture<Boolean> gather(List<HashCode> missing, long index) {
        return CompletableFuture.completedFuture(false);
    }

    /** False while the latest records are only part of a change. The log is then kept, and the snapshot is put off. */
    default boolean canSnapshot() {
        return true;
    }

    /** Captures the state as of the last record applied. Keep it quick: the result is written by another thread. */
    Snapshot snapshot();

    /**
     * Replaces the whole state by a snapshot. It may come at any time while this copy does not lead. After a disk fault
     * the state goes back, even to empty, and records are applied again from there.
     */
    void restore(InputStream snapshot) throws IOException;

    /** This copy leads in the term, and every record of earlier terms has been applied. */
    void becameLeader(long term);

    /**
     * The same, with what came before.
     *
     * @param vacantSinceNanos the time on the loop's clock at which this copy last heard another leader, if it ever has
     * @param restartTerm the first term after most copies last restarted, or 0. If their disks were rolled back, no copy can tell.
     */
    default void becameLeader(long term, OptionalLong vacantSinceNanos, long restartTerm) {
        becameLeader(term);
    }

    /**
     * This copy no longer leads. Follows each {@link #becameLeader}, also when the group is stopped. Records that
     * were outstanding may yet be applied, or never.
     */
    void steppedDown();

    /**
     * This copy leads, but has not heard from a majority for so long that another may soon take over. Unlike the other
     * methods it runs beside the apply thread, and it must not block.
     *
     * @param others the other members, the likeliest successor first
     */
    default void mayBeReplaced(List<String> others) {}

    /** State that later records do not change. */
    @FunctionalInterface
    interface Snapshot {
        void writeTo(OutputStream output) throws IOException;

        /** The chunks that it lists. */
        default Set<HashCode> chunks() {
            return Set.of();
        }
    }
}
