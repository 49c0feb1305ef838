package dev.tidelock.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All that one shard runs of one deployment of a connector.
 *
 * @param deployment unique in the cluster, and new each time the connector changes
 * @param buffers those with at least one end in {@code fragments}
 * @param savingPorts those at which the absence of a request may be a reason, so that requests are saved. Null if
 *     they are not known, so that all ports save.
 */
public record Part(
        String connector,
        long deployment,
        int shard,
        List<Fragment> fragments,
        List<Buffer> buffers,
        @Nullable List<String> savingPorts) {
    public Part savingAt(List<String> ports) {
        return new Part(connector, deployment, shard, fragments, buffers, ports);
    }
}
