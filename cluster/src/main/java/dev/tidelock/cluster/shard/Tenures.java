package dev.tidelock.cluster.shard;

import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.DataFolder;
import dev.tidelock.cluster.catalog.Shard;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * For each copy, a version of the catalog that gave it to this server. A catalog that never had that version was put back
 * from before it, so its word that the copy is elsewhere means nothing. It belongs to the steward's thread.
 */
final class Tenures {
    private static final Logger LOG = LoggerFactory.getLogger(Tenures.class);

    private final String self;
    private final DataFolder folder;
    private Map<Integer, Long> versions;

    Tenures(String self, DataFolder folder) {
        this.self = self;
        this.folder = folder;
        versions = folder.loadTenures();
    }

    boolean isKnownTo(Catalog catalog, int shard) {
        Long version = versions.get(shard);
        return version == null || catalog.lastSharedWith(version).isEmpty();
    }

    /** Forgets the copies that are no longer {@code stored}, and notes the new ones. */
    void review(Catalog catalog, boolean confirmed, Set<Integer> stored) {
        Map<Integer, Long> next = new HashMap<>(versions);
        next.keySet().retainAll(stored);
        for (int id : stored) {
            Shard shard = catalog.shards().get(id);
            if (shard != null
                    && shard.holders().contains(self)
                    && (!next.containsKey(id) || (confirmed && !isKnownTo(catalog, id)))) {
                next.put(id, catalog.version());
            }
        }
        try {
            if (!next.equals(versions)) {
                folder.saveTenures(next);
                versions = next;
            }
        } catch (IOException e) {
            LOG.warn("Could not save the list of copies: {}", e.toString());
        }
    }
}
