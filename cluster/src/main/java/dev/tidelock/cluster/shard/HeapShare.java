package dev.tidelock.cluster.shard;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.Footprint;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.engine.Limits;

/**
 * How much of the heap one shard may take. Its other copies are taken to have as large a heap.
 *
 * @param copies how many the most crowded of the shard's servers has
 * @param heapBytes what the connectors themselves leave of the heap
 */
record HeapShare(int copies, long heapBytes) {
    /** A server usually has four stores: its leader's two, and two others'. Together they get a third. */
    private static final int USUAL_SHARES = 12;

    /** Failovers can make every copy a leader, with two stores. Even then they get only half. */
    private static final int SHARES_PER_COPY = 4;

    private static final long ROOM_FOR_ONE_READER = Limits.KEPT_BYTES + Limits.KEPT_BYTES / 4;

    /** A step's values are copied on their way to the disks, and each of a server's shards may have one under way. */
    private static final int STEPS_PER_COPY = 4;

    private static final long ROOM_FOR_EVALUATING = 128 << 20;

    static HeapShare of(int shard, Catalog catalog, long heapBytes) {
        Multiset<String> copies = HashMultiset.create();
        catalog.dataShards().forEach(any -> copies.addAll(any.holders()));
        return new HeapShare(
                catalog.copies(shard).stream().mapToInt(copies::count).max().orElse(Shard.COPIES),
                heapBytes - Math.min(connectorBytes(shard, catalog), Footprint.limit(heapBytes)));
    }

    /** Whether the shard's servers could each lead all their copies. An earlier release may have deployed more than that. */
    static boolean connectorsFit(int shard, Catalog catalog, long heapBytes) {
        return connectorBytes(shard, catalog) <= Footprint.limit(heapBytes);
    }

    /** For its items and clients. */
    long bytes() {
        return Math.min(
                Math.max(ROOM_FOR_ONE_READER, heapBytes / USUAL_SHARES),
                heapBytes / SHARES_PER_COPY / Math.max(1, copies));
    }

    /** For the front of each long buffer. */
    long headBytes() {
        return Math.clamp(bytes() / 6, 1, 4 << 20);
    }

    /** A copy that has been given more values than this keeps the rest on disk. */
    long mostInHeapBytes() {
        return 2 * bytes();
    }

    /** For what one step's expressions make. */
    long stepBytes() {
        return (heapBytes - ROOM_FOR_EVALUATING) / (1 + STEPS_PER_COPY * Math.max(Shard.COPIES, copies));
    }

    private static long connectorBytes(int shard, Catalog catalog) {
        Footprint footprint = new Footprint(catalog);
        return catalog.copies(shard).stream().mapToLong(footprint::on).max().orElse(0);
    }
}
