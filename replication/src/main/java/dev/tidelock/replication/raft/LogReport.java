package dev.tidelock.replication.raft;

import java.util.Collection;
import java.util.Map;

/**
 * What a running copy's log holds, for those who tell an operator what may have been lost.
 *
 * @param intact whether nothing shows that it was emptied, damaged or put back. A disk that was rolled back shows nothing, unless
 *     another copy has objected.
 */
public record LogReport(History history, Members members, boolean intact) {
    /** Whether it has all that the other history knows to be committed. */
    public boolean covers(History other) {
        return history.covers(other);
    }

    /**
     * Whether the latest of these logs holds all that their group has committed, unless a disk was rolled back. Each commit is on a
     * majority of the members, and so on one of any other majority.
     *
     * @param logs by server
     */
    public static boolean holdEveryCommit(Map<String, LogReport> logs) {
        Collection<LogReport> all = logs.values();
        return all.stream()
                .anyMatch(latest -> all.stream().allMatch(latest::supersedes)
                        && latest.members.isQuorum(server -> logs.containsKey(server) && logs.get(server).intact));
    }

    private boolean supersedes(LogReport other) {
        return history.last().reaches(other.history.last())
                && covers(other.history)
                && !history.isForkOf(other.history);
    }
}
