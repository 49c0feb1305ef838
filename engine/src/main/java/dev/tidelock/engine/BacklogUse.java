package dev.tidelock.engine;

import java.util.List;

/**
 * What a part tells the other parts of its connector about its backlog.
 *
 * @param bytes of the items in its buffers and its history, in memory or on disk
 * @param maxBytes {@link Long#MAX_VALUE} if the connector has no limit
 * @param lacksDisk whether a buffer has met {@link StorageLimit#DISK}
 * @param marks what it knows of the routes through its cuts and split buffers
 * @param historyBytes the part of {@code bytes} that its history has; 0 from release 0.5.0
 * @param historyFillsShard whether its shard has no room for its history even to record takes
 */
public record BacklogUse(
        String connector,
        long deployment,
        long bytes,
        long maxBytes,
        boolean lacksDisk,
        List<String> marks,
        long historyBytes,
        boolean historyFillsShard) {

    /** Whether it means anything to the other parts. */
    public boolean matters() {
        return maxBytes != Long.MAX_VALUE || lacksDisk || !marks.isEmpty();
    }
}
