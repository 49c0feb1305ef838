package dev.tidelock.cluster.control.rollout;

import com.google.common.collect.Table;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.shard.copy.BacklogLimiter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Finds the disks that cannot take what a move or a change brings. That must be known before, since a copy is never called off. */
public final class DiskRoom {
    private static final Duration PATIENCE = Duration.ofSeconds(1);

    /** The reserve has room for so much. */
    private static final long SMALL_BYTES = 32 << 20;

    private DiskRoom() {}

    /**
     * In words. A server that does not answer is left out: it catches up, or is replaced, like any copy that is behind.
     *
     * @param bytes by the shard that gets them and the one that has them
     * @param heapBytes by shard, what else it gets. That goes into its log, and then into a snapshot.
     */
    public static List<String> shortages(
            Catalog catalog, Calls calls, Table<Integer, Integer, Long> bytes, Map<Integer, Long> heapBytes) {
        Map<String, Long> needs = new TreeMap<>();
        Map<String, Integer> shards = new HashMap<>();
        heapBytes.forEach((to, sent) -> {
            for (String server : sent > SMALL_BYTES ? holders(catalog, to) : List.<String>of()) {
                needs.merge(server, 2 * (sent - SMALL_BYTES), Long::sum);
                shards.put(server, to);
            }
        });
        bytes.rowMap()
                .forEach((to, sources) -> sources.forEach((from, sent) -> {
                    for (String server : holders(catalog, to)) {
                        // Two copies on one server share their files.
                        if (sent > 0 && !holders(catalog, from).contains(server)) {
                            needs.merge(server, sent, Long::sum);
                            shards.put(server, to);
                        }
                    }
                }));
        List<String> shortages = new ArrayList<>();
        calls.answers(
                        needs.keySet(),
                        server -> calls.call(
                                server, BacklogLimiter.ROOM, Objects.requireNonNull(shards.get(server)), PATIENCE))
                .forEach((server, room) -> {
                    long need = needs.getOrDefault(server, 0L);
                    if (need > room) {
                        shortages.add(Math.ceilDiv(need, 1 << 20) + " MiB would go to the disk of server " + server
                                + ", which has room for " + (room >> 20) + " MiB");
                    }
                });
        return shortages;
    }

    private static List<String> holders(Catalog catalog, int shard) {
        Shard row = catalog.shards().get(shard);
        return row == null ? List.of() : row.holders();
    }
}
