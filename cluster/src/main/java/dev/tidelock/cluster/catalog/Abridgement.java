package dev.tidelock.cluster.catalog;

import dev.tidelock.net.Levels;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BinaryOperator;

/**
 * Leaves the ports, fragments and buffers of a layout out of a log record if the row before has them. A change logs its row twice while
 * its ports wait, and those of a wide connector are megabytes. Snapshots and views have every layout whole.
 */
final class Abridgement {
    private Abridgement() {}

    /** The entry as it is to be logged, if {@code base} is the catalog before it. */
    static CatalogMachine.Entry shortened(CatalogMachine.Entry entry, Catalog base) {
        if (base.level() < Levels.TYPED) {
            return entry;
        }
        Set<Long> abridged = new TreeSet<>();
        Catalog delta = withLayouts(entry.delta(), base, (layout, known) -> {
            if (!layout.hasShapeOf(known) || layout.hasRetired()) {
                return layout;
            }
            abridged.add(layout.id());
            // Without any fragment, it would be read as a retired one.
            return layout.withShape(Map.of(), List.of(layout.fragments().getFirst()), List.of());
        });
        return new CatalogMachine.Entry(delta, entry.definitions(), entry.shared(), abridged);
    }

    static Catalog wholeDelta(CatalogMachine.Entry entry, Catalog base) {
        Set<Long> abridged = entry.abridged();
        return abridged.isEmpty()
                ? entry.delta()
                : withLayouts(
                        entry.delta(),
                        base,
                        (layout, known) -> abridged.contains(layout.id())
                                ? layout.withShape(known.ports(), known.fragments(), known.buffers())
                                : layout);
    }

    /** The change is given each layout of a connector that is being changed, if the row before has one with its id, and that one. */
    private static Catalog withLayouts(Catalog delta, Catalog base, BinaryOperator<Layout> change) {
        Table<String, Deployment> rows = new Table<>(delta.deployments().rows()).map(row -> {
            Deployment before = base.deployments().get(row.name());
            if (before == null || !(row.state() instanceof Changing)) {
                return row;
            }
            return row.withLayouts(layout -> before.layouts().stream()
                    .filter(known -> known.id() == layout.id())
                    .findAny()
                    .map(known -> change.apply(layout, known))
                    .orElse(layout));
        });
        return new Catalog(
                delta.format(),
                delta.clusterId(),
                delta.version(),
                delta.servers(),
                delta.shards(),
                new Deployments(rows.rows()),
                delta.facts());
    }
}
