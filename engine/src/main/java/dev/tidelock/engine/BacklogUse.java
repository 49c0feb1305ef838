package dev.tidelock.engine;

import java.util.List;

/**
 * What a part tells the other parts of its connector about its backlog.
 *
 * @param bytes of the items in its buffers, in memory or on disk
 * @param maxBytes {@link Long#MAX_VALUE} if the connector has no limit
 * @param lacksDisk whether a buffer has met {@link StorageLimit#DISK}
 * @param marks what it knows of the routes through its cuts and split buffers
 */
public record BacklogUse(
        String connector, long deployment, long bytes, long maxBytes, boolean lacksDisk, List<String> marks) {

    /** Whether it means anything to the other parts. */
    public boolean matters() {
        return maxBytes != Long.MAX_VALUE || lacksDisk || !marks.isEmpty();
    }
}
