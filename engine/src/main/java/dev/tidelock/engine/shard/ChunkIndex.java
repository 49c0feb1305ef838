package dev.tidelock.engine.shard;

import dev.tidelock.engine.Chunk;
import dev.tidelock.engine.store.Store;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The chunks that a store lists. It is asked every second, and looks again only at the parts that have had an effect since. */
final class ChunkIndex {
    private final Store store;

    /** Only the parts that list any. */
    private final Map<Long, List<Chunk>> byDeployment = new LinkedHashMap<>();

    ChunkIndex(Store store) {
        this.store = store;
    }

    Set<Chunk> all() {
        for (long deployment : store.takeTouched()) {
            List<Chunk> listed = new ArrayList<>();
            if (store.hasPart(deployment)) {
                store.part(deployment).forEachChunk(listed::add);
            }
            byDeployment.compute(deployment, (_, _) -> listed.isEmpty() ? null : listed);
        }
        Set<Chunk> all = new LinkedHashSet<>();
        byDeployment.values().forEach(all::addAll);
        return all;
    }
}
