package dev.tidelock.cluster.load;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One server's measurements.
 *
 * @param led the shards that it leads
 * @param parts those that run on them
 */
public record ServerLoad(Usage usage, Set<Integer> led, List<PartLoad> parts) {
    /**
     * One part. Buffers that hold only the connector's own tokens are left out.
     *
     * @param traffic null if the part has only just started here
     * @param clientSite where most of its clients are; null if that is not known
     * @param fill how full its fullest buffer is, from 0 to 1
     */
    public record PartLoad(
            String connector,
            long deployment,
            int shard,
            @Nullable Traffic traffic,
            @Nullable String clientSite,
            long bufferedItems,
            long bufferedBytes,
            double fill) {}
}
