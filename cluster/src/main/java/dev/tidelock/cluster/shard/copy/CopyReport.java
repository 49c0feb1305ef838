package dev.tidelock.cluster.shard.copy;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One copy of a shard, as it sees itself.
 *
 * @param leading whether it leads and serves
 * @param used whether anything was ever deployed to the shard
 * @param lagging on the leader, the members that have not caught up
 * @param stop why it waits for an operator; null if it does not
 * @param waitingFor why the copy takes no full part, in words that follow "waiting for"
 * @param gathering whether it acknowledges nothing until it has fetched a snapshot's chunks
 * @param stuck whether no server that answers has those that are left
 */
public record CopyReport(
        int shard,
        boolean leading,
        boolean used,
        long term,
        List<String> members,
        List<String> lagging,
        long logBytes,
        @Nullable Stop stop,
        @Nullable String waitingFor,
        boolean gathering,
        boolean stuck) {
    /** What {@code recover} would end. */
    public enum Stop {
        /** No copy is known to have all the group's records. */
        INCOMPLETE,
        /** The copies are of different histories. */
        FORKED,
        /** The copies agree and this one leads them, but another server knows of a later state. */
        ROLLED_BACK,
        /** This one leads, and waits for the catalog's servers, which may yet answer. */
        UNCLEARED
    }

    /** The words for a stop, which follow "waiting for". */
    public static String operator(String reason) {
        return "an operator to run `recover`, since " + reason;
    }

    public boolean hasRecords() {
        return logBytes > 0;
    }

    /** For a copy that is not running. */
    static CopyReport idle(int shard, String waitingFor) {
        return new CopyReport(shard, false, true, 0, List.of(), List.of(), 0, null, waitingFor, false, false);
    }

    /** What is left of this report once the server has stopped making them. */
    public CopyReport stalled() {
        return new CopyReport(
                shard, false, used, term, members, List.of(), logBytes, stop, "the disk", gathering, stuck);
    }
}
