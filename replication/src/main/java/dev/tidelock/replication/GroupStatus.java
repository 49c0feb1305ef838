package dev.tidelock.replication;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A group as one copy sees it.
 *
 * @param members ids of the servers that hold copies; during a change, the old and the new ones
 * @param copies on the leader, one for each member, itself included; elsewhere empty
 * @param waitingFor why this copy is not serving, in words that follow "waiting for"; null if it is
 * @param logBytes the log on this disk
 */
public record GroupStatus(
        Role role,
        long term,
        @Nullable String leader,
        List<String> members,
        long appliedIndex,
        long logBytes,
        List<Copy> copies,
        @Nullable String waitingFor) {

    public enum Role {
        /** Started, but takes no part until the other copies have said how far the log goes. */
        ASKING,
        /** No copy has the group's data whole. It goes on once the files are back, or by {@link Group#forceMembers}. */
        STRANDED,
        /** Accepts records, but may have forgotten some, and so cannot lead yet. */
        CATCHING_UP,
        FOLLOWER,
        LEADER,
        /** Closed, or out of action because of its disk or a bug. */
        STOPPED
    }

    /**
     * One member as the leader sees it.
     *
     * @param lagRecords how many committed records it has not acknowledged
     * @param caughtUp whether it answers, and holds everything that was committed a moment ago
     */
    public record Copy(String serverId, long lagRecords, boolean caughtUp) {}
}
