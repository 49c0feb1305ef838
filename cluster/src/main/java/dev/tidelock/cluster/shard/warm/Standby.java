package dev.tidelock.cluster.shard.warm;

/**
 * Says when a follower should rehearse its takeover. Following runs none of a connector, so the first turn after a
 * failover would load the expression library, which takes longer than the election.
 */
final class Standby {
    private long installsSeen;
    private long installsRehearsed;

    /** To be asked now and then. A run of deploys gets one rehearsal, when it has stopped. */
    boolean isRehearsalDue(long installs, boolean leading) {
        boolean settled = installs == installsSeen;
        installsSeen = installs;
        if (!settled || installs == installsRehearsed) {
            return false;
        }
        installsRehearsed = installs;
        return !leading;
    }
}
