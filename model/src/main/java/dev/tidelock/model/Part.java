package dev.tidelock.model;

import java.util.List;

/**
 * All that one shard runs of one deployment of a connector.
 *
 * @param deployment unique in the cluster, and new each time the connector changes
 * @param buffers those with at least one end in {@code fragments}
 */
public record Part(String connector, long deployment, int shard, List<Fragment> fragments, List<Buffer> buffers) {}
