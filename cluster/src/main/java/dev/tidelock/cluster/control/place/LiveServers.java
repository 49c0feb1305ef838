package dev.tidelock.cluster.control.place;

import dev.tidelock.cluster.catalog.Shard;

/** Which servers are there just now. */
public interface LiveServers {
    /** For planning as if every server were there. */
    LiveServers EVERYONE = new LiveServers() {
        @Override
        public boolean present(String server) {
            return true;
        }

        @Override
        public boolean canTake(String server, Shard shard) {
            return true;
        }
    };

    /** Whether the server has been heard lately, or there has been no time to hear it. */
    boolean present(String server);

    /** Whether a new copy of the shard can start on the server now. */
    boolean canTake(String server, Shard shard);

    /** Whether the shard is known to have had a leader. */
    default boolean wasLed(Shard shard) {
        return true;
    }

    /** Whether any server is known to have files of a shard with that id. */
    default boolean isStored(int shard) {
        return false;
    }

    /** Whether more servers may be about to join or return, since one just has. */
    default boolean gathering() {
        return false;
    }

    default boolean hasMajority(Shard shard) {
        return 2 * shard.copies().stream().filter(this::present).count()
                > shard.copies().size();
    }
}
