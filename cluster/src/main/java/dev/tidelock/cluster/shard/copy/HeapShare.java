package dev.tidelock.cluster.shard.copy;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.CatalogView;
import dev.tidelock.cluster.catalog.Footprint;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.cluster.memory.MemoryPlan;
import dev.tidelock.engine.Engine;
import java.util.function.Consumer;

/** What one shard may take of the heap. Followers hold what their leader does, so the fullest and smallest of its servers decide. */
final class HeapShare {
    private final int shard;
    private final CatalogView view;
    private volatile long leastHeapBytes = MemoryPlan.ofServer().heapBytes();
    private volatile long headBytes;
    private volatile int chunkGrowth = 1;

    HeapShare(int shard, CatalogView view) {
        this.shard = shard;
        this.view = view;
    }

    /** Takes the smallest heap among the shard's servers, and says whether that has changed. */
    boolean fit(long heapBytes) {
        long before = leastHeapBytes;
        leastHeapBytes = Math.min(heapBytes, MemoryPlan.ofServer().heapBytes());
        return leastHeapBytes != before;
    }

    /** Works the share out now, and returns the task that holds an engine to it. */
    Consumer<Engine> limit() {
        MemoryPlan.ShardShare share = shareOf(leastHeapBytes);
        return engine -> {
            headBytes = share.headBytes();
            chunkGrowth = share.chunkGrowth();
            engine.admin().limitMemory(share.bytes(), share.stepBytes());
        };
    }

    long headBytes() {
        return headBytes;
    }

    int chunkGrowth() {
        return chunkGrowth;
    }

    /** Of this server's own heap. A copy spills what is beyond that. */
    long ownBytes() {
        return shareOf(MemoryPlan.ofServer().heapBytes()).bytes();
    }

    boolean hasRoomToRehearse() {
        return mostDefinitionBytes() <= Footprint.limit(MemoryPlan.ofServer().heapBytes());
    }

    private MemoryPlan.ShardShare shareOf(long heapBytes) {
        Catalog catalog = view.get();
        Multiset<String> copies = HashMultiset.create();
        catalog.dataShards().forEach(any -> copies.addAll(any.holders()));
        return MemoryPlan.ofServer()
                .shardShare(
                        catalog.copies(shard).stream()
                                .mapToInt(copies::count)
                                .max()
                                .orElse(Shard.COPIES),
                        mostDefinitionBytes(),
                        heapBytes);
    }

    /** On any of the shard's servers. */
    private long mostDefinitionBytes() {
        Catalog catalog = view.get();
        return catalog.copies(shard).stream()
                .mapToLong(new Footprint(catalog)::on)
                .max()
                .orElse(0);
    }
}
