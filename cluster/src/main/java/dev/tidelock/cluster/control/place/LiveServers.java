package dev.tidelock.cluster.control.place;

import dev.tidelock.cluster.catalog.Shard;

/** Which servers are there just now. */
public interface LiveServers {
    /**
     * What a server's disk can still take, in bytes.
     *
     * @param spare before its writers must wait
     * @param utmost before it stops fetching chunks
     */
    record Room(long spare, long utmost) {
        public static final Room UNKNOWN = new Room(Long.MAX_VALUE, Long.MAX_VALUE);
    }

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

    default Room roomOn(String server) {
        return Room.UNKNOWN;
    }

    /** What a new copy of the shard must fetch, as far as is known. */
    default long chunkBytes(Shard shard) {
        return 0;
    }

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

    /** For planning as if every server were there, with the disk that it has. */
    default LiveServers disksOnly() {
        LiveServers real = this;
        return new LiveServers() {
            @Override
            public boolean present(String server) {
                return true;
            }

            @Override
            public boolean canTake(String server, Shard shard) {
                return true;
            }

            @Override
            public Room roomOn(String server) {
                return real.roomOn(server);
            }

            @Override
            public long chunkBytes(Shard shard) {
                return real.chunkBytes(shard);
            }
        };
    }

    default boolean hasMajority(Shard shard) {
        return 2 * shard.copies().stream().filter(this::present).count()
                > shard.copies().size();
    }
}
