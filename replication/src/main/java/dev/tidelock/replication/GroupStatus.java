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
 * @param putBack whether this copy's files were copied or set aside, and it has not caught up since
 * @param stop null unless the role is {@link Role#STRANDED}
 */
public record GroupStatus(
        Role role,
        long term,
        @Nullable String leader,
        List<String> members,
        long appliedIndex,
        long lastIndex,
        long logBytes,
        List<Copy> copies,
        boolean putBack,
        @Nullable Stop stop,
        @Nullable String waitingFor) {

    public enum Role {
        /** Started, but takes no part until the other copies have said how far the log goes. */
        ASKING,
        /** The group has met a {@link Stop}. It goes on once the right files are back, or by {@link Group#forceMembers}. */
        STRANDED,
        /** Accepts records, but may have forgotten some, and so cannot lead yet. */
        CATCHING_UP,
        FOLLOWER,
        LEADER,
        /** Closed, or out of action because of its disk or a bug. */
        STOPPED
    }

    /** Evidence that to go on could lose records unnoticed. */
    public enum Stop {
        DAMAGED("the data of every copy is damaged or missing"),
        PUT_BACK("most of its copies were put back or copied, and may lack what was saved since"),
        BEHIND("a copy knows of saved records that no copy holds"),
        FORKED("its copies are not all of one history");

        private final String reason;

        Stop(String reason) {
            this.reason = reason;
        }

        public String reason() {
            return reason;
        }
    }

    /**
     * One member as the leader sees it.
     *
     * @param lagRecords how many committed records it has not acknowledged
     * @param caughtUp whether it answers, and holds everything that was committed a moment ago
     * @param standsIn whether commits rest on it although it is {@linkplain Group#isHollow hollow}
     */
    public record Copy(String serverId, long lagRecords, boolean caughtUp, boolean standsIn) {}
}
