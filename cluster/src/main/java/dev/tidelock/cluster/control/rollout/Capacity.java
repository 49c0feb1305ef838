package dev.tidelock.cluster.control.rollout;

import com.google.common.collect.Table;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.cluster.control.carry.Consignments;
import dev.tidelock.cluster.control.term.CatalogWriter;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.engine.Space;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.Predicate;

/** Refuses an operation on one connector for which disks or heaps are too small. */
public record Capacity(String name, CatalogWriter writer, Calls calls, Room room) {
    /** Throws unless each shard of the layout has a leader. */
    void requireShards(Layout layout) {
        calls.all(layout.shards(), shard -> room.space(shard, layout.id()));
    }

    static void requireDisks(
            String name,
            Catalog catalog,
            Calls calls,
            Table<Integer, Integer, Long> bytes,
            Map<Integer, Long> heapBytes) {
        List<String> fullDisks = DiskRoom.shortages(catalog, calls, bytes, heapBytes);
        if (!fullDisks.isEmpty()) {
            throw Refusals.of(
                    "the change to " + name + " would fill a disk", fullDisks, "make room, or take some items first");
        }
    }

    /** Sets the memory aside that the new parts need. They replace those of the first source. */
    void reserve(Consignments consignments, List<Layout> sources) {
        Layout source = sources.getFirst();
        Map<Integer, Space> spaces = new HashMap<>();
        IntFunction<Space> space = shard -> spaces.computeIfAbsent(shard, _ -> room.space(shard, source.id()));
        requireHandover(consignments, space);
        Map<Integer, Long> needs = consignments.needs(shard -> space.apply(shard)
                        .usedBytes()
                + sources.stream()
                        .skip(1)
                        .mapToLong(other -> room.space(shard, other.id()).usedBytes())
                        .sum());
        requireDisks(name, writer.committed(), calls, consignments.diskBytes(), needs);
        List<String> shortages = room.reserve(name, source.id(), needs);
        if (!shortages.isEmpty()) {
            throw Refusals.of(
                    "the change to " + name + " would exhaust a server's memory",
                    shortages,
                    "take some items first, or spread it over more servers");
        }
    }

    void release() {
        room.release(name);
    }

    void requireHandover(Consignments consignments, Layout source) {
        requireHandover(consignments, shard -> room.space(shard, source.id()));
    }

    private void requireHandover(Consignments consignments, IntFunction<Space> space) {
        for (int shard : consignments.sourceShards()) {
            requireHandover(name, space.apply(shard), consignments.carried().get(shard)::contains);
        }
    }

    public static void requireHandover(String name, Space source, Predicate<String> buffers) {
        if (!source.canHandOver(buffers)) {
            throw Refusals.of(
                    name
                            + " has more open groups, jobs, names, filters or clients than its servers' heaps can carry over",
                    source.shelved().keySet().stream()
                            .filter(buffers.or(Space.CLIENTS::equals))
                            .sorted()
                            .toList(),
                    "restart the servers with larger heaps, or purge those buffers; filters and clients go only with `undeploy --force`");
        }
    }
}
