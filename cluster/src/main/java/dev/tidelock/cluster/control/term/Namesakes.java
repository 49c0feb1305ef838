package dev.tidelock.cluster.control.term;

import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.Edit;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.cluster.shard.copy.CopyReport;
import java.util.Collections;
import java.util.List;
import java.util.Map;

/**
 * Chooses, for {@code recover}, between two shards to which two histories of the catalog have given one id. One whose leader says that
 * nothing was ever deployed on it yields to one that has a connector.
 *
 * @param reports by server, of those that answer
 */
record Namesakes(Map<String, List<CopyReport>> reports) {
    void settle(Edit edit, Catalog view) {
        for (int id : view.deployments().usedShards()) {
            Shard viewed = view.shards().get(id);
            Shard logged = edit.base().shards().get(id);
            if (viewed != null
                    && logged != null
                    && Collections.disjoint(logged.holders(), viewed.holders())
                    && isUnused(logged)) {
                edit.put(viewed);
            }
        }
    }

    /** Only a leader is sure to have applied its log. */
    private boolean isUnused(Shard shard) {
        List<CopyReport> copies = shard.holders().stream()
                .flatMap(server -> reports.getOrDefault(server, List.of()).stream())
                .filter(report -> report.shard() == shard.id())
                .toList();
        return copies.stream().anyMatch(CopyReport::leading) && copies.stream().noneMatch(CopyReport::used);
    }
}
