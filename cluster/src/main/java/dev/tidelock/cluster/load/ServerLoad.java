package dev.tidelock.cluster.load;

import dev.tidelock.cluster.shard.query.BufferTotals;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One server's measurements.
 *
 * @param led the shards that it leads
 * @param parts those that run on them
 * @param abridged those of the shards whose idle parts are left out, so that a part which is missing has no traffic
 * @param demoted whether it should lead nothing
 */
public record ServerLoad(Usage usage, Set<Integer> led, List<PartLoad> parts, boolean demoted, Set<Integer> abridged) {
    public ServerLoad {
        // Release 0.5.0 lists every part.
        abridged = Objects.requireNonNullElse(abridged, Set.of());
    }

    /**
     * One part.
     *
     * @param traffic null if the part has only just started here
     * @param clientSite where most of its clients are; null if that is not known
     * @param waitSeconds the mean of its latest puts, from arrival to answer; null if it has had none, and from release 0.6.0
     */
    public record PartLoad(
            String connector,
            long deployment,
            int shard,
            @Nullable Traffic traffic,
            @Nullable String clientSite,
            BufferTotals buffers,
            @Nullable Double waitSeconds) {}
}
