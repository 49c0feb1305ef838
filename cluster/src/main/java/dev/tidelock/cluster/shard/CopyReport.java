package dev.tidelock.cluster.shard;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One copy of a shard, as it sees itself.
 *
 * @param leading whether it leads and serves
 * @param used whether anything was ever deployed to the shard
 * @param lagging on the leader, the members that have not caught up
 * @param stranded whether it waits for an operator, since no copy has the data whole
 * @param waitingFor why the copy takes no full part, in words that follow "waiting for"
 */
public record CopyReport(
        int shard,
        boolean leading,
        boolean used,
        long term,
        List<String> members,
        List<String> lagging,
        long logBytes,
        boolean stranded,
        @Nullable String waitingFor) {
    /** For a copy that is not running. */
    static CopyReport idle(int shard, String waitingFor) {
        return new CopyReport(shard, false, true, 0, List.of(), List.of(), 0, false, waitingFor);
    }

    /** What is left of this report once the server has stopped making them. */
    CopyReport stalled() {
        return new CopyReport(shard, false, used, term, members, List.of(), logBytes, stranded, "the disk");
    }
}
