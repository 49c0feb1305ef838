package dev.tidelock.cluster.shard;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One copy of a shard, as it sees itself.
 *
 * @param leading whether it leads and serves
 * @param used whether anything was ever deployed to the shard
 * @param lagging on the leader, the members that have not caught up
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
        @Nullable String waitingFor) {}
