package dev.tidelock.cluster;

import org.jspecify.annotations.Nullable;

/** What serving a port takes: where the ports are, and the engines that run here. */
public interface Venue {
    Server self();

    Directory directory();

    /** Null unless this server leads the shard now. */
    @Nullable
    Leadership leadership(int shard);

    /** Null unless this server has a copy of the shard that has started. */
    default @Nullable LocalCopy copy(int shard) {
        return null;
    }

    Output output();

    /** A put at that connector has been completed so long after it came. */
    default void noteWait(String connector, long nanos) {}
}
