package dev.tidelock.cluster.control.rollout;

import com.google.common.collect.Maps;
import com.google.common.collect.Table;
import com.google.common.collect.TreeBasedTable;
import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.Definition;
import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.cluster.control.carry.Consignments;
import dev.tidelock.cluster.control.term.CatalogWriter;
import dev.tidelock.cluster.rpc.Calls;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Finds, before any partition of a connector is stopped or installed, what would refuse the install of one. */
public final class JointStart {
    private final CatalogWriter writer;
    private final Calls calls;
    private final Rollouts rollouts;
    private final Map<String, Legacy> legacies = new TreeMap<>();

    JointStart(CatalogWriter writer, Calls calls, Rollouts rollouts, List<String> names) {
        this.writer = writer;
        this.calls = calls;
        this.rollouts = rollouts;
        calls.all(names, name -> Map.entry(name, find(name)))
                .forEach(found -> legacies.put(found.getKey(), found.getValue()));
    }

    private Legacy find(String name) {
        Catalog catalog = writer.committed();
        Deployment own = catalog.deployments().get(name);
        Layout earlier = own == null ? null : own.layout();
        Deployment twin = Legacy.twinOf(catalog, name, earlier);
        return new Legacy(earlier, twin == null ? null : twin.layout(), layout -> rollouts.glance(name, layout));
    }

    public Legacy legacyOf(String name) {
        return Objects.requireNonNull(legacies.get(name));
    }

    /** Throws unless all can be installed side by side, as those definitions say. */
    public void require(String whole, Map<String, Definition> definitions) {
        definitions.values().iterator().next().plan().parts().forEach(TrialInstall::requireInstallable);
        Catalog catalog = writer.committed();
        Map<String, Consignments> heirs = new TreeMap<>();
        Table<Integer, Integer, Long> diskBytes = TreeBasedTable.create();
        Map<Integer, Long> heapBytes = new TreeMap<>();
        Maps.filterKeys(definitions, name -> !legacyOf(name).stocks.isEmpty()).forEach((name, definition) -> {
            ClusterException refusal = legacyOf(name).whyNotFromTwin(name, catalog.level());
            if (refusal != null) {
                throw refusal;
            }
            legacyOf(name).requireNoSecondCopy(name, catalog.level());
            legacyOf(name).requireFit(name, definition);
            // A shard that is yet to be made cannot be asked.
            if (definition.plan().parts().stream()
                    .allMatch(part -> catalog.shards().get(part.shard()) != null)) {
                Consignments consignments = legacyOf(name).consignTo(definition);
                heirs.put(name, consignments);
                consignments.needs(_ -> Long.MAX_VALUE).forEach((to, bytes) -> heapBytes.merge(to, bytes, Long::sum));
                consignments
                        .diskBytes()
                        .rowMap()
                        .forEach((to, sources) -> sources.forEach(
                                (from, bytes) -> diskBytes.row(to).merge(from, bytes, Long::sum)));
            }
        });
        Capacity.requireDisks(whole, catalog, calls, diskBytes, heapBytes);
        try {
            calls.all(List.copyOf(heirs.entrySet()), heir -> {
                new Capacity(heir.getKey(), writer, calls, rollouts.room)
                        .reserve(heir.getValue(), legacyOf(heir.getKey()).sources);
                return true;
            });
        } finally {
            heirs.keySet().forEach(rollouts.room::release);
        }
    }
}
