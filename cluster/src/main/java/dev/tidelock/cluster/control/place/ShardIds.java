package dev.tidelock.cluster.control.place;

import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.Shard;
import java.util.PrimitiveIterator;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Gives new shards their ids. A catalog that has restarted may have forgotten a shard, and even its servers, with no sign of it. So
 * it counts from 1 only until its first mark, and then from a place that its latest mark picks, which is random.
 */
public final class ShardIds {
    /** After a mark, {@linkplain Shard#stepPrefix prefixes} begin among so many, from this one on. */
    private static final int FIRST_PREFIXES = 10_000;

    /** How many ids share a prefix. The name of a shard's folder has room for nine digits. */
    private static final int IDS_PER_PREFIX = 999_999_999 / Shard.STEP_PREFIXES;

    private ShardIds() {}

    /** Rising ids, whose prefixes no shard has. */
    public static PrimitiveIterator.OfInt free(Catalog catalog, LiveServers liveServers) {
        Set<Integer> taken = catalog.shards().stream()
                .map(shard -> Shard.stepPrefix(shard.id()))
                .collect(Collectors.toSet());
        return IntStream.iterate(first(catalog.history().latestMark()), id -> id + 1)
                .filter(id -> !taken.contains(Shard.stepPrefix(id)) && !liveServers.isStored(id))
                .iterator();
    }

    private static int first(long mark) {
        if (mark == 0) {
            return Shard.CATALOG + 1;
        }
        int prefix = FIRST_PREFIXES + Math.floorMod(mark, FIRST_PREFIXES);
        return (1 + Math.floorMod(mark / FIRST_PREFIXES, IDS_PER_PREFIX - 1)) * Shard.STEP_PREFIXES + prefix;
    }
}
