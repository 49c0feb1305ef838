package dev.tidelock.cluster.shard.state;

import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.catalog.Table;
import dev.tidelock.engine.StoredPart;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A shard's parts at one moment, by connector. It is immutable, and shares with its successors all that has not changed. They also share
 * their last comparison with the catalog, so the next costs only what has changed on either side.
 */
public final class HeldParts {
    private final int shard;

    /** Stamped with the revision. A connector whose parts have gone keeps its row, so that this counts as a change. */
    private final Table<String, List<StoredPart>> byConnector;

    private final long revision;
    private final Comparison comparison;

    private HeldParts(int shard, Table<String, List<StoredPart>> byConnector, long revision, Comparison comparison) {
        this.shard = shard;
        this.byConnector = byConnector;
        this.revision = revision;
        this.comparison = comparison;
    }

    /** Begins a line of successors, which must not fork. */
    public static HeldParts none(int shard) {
        return new HeldParts(shard, Table.empty(), 0, new Comparison());
    }

    /** For a state that replaces this one's. */
    HeldParts afresh() {
        return none(shard);
    }

    /** Each of those connectors now has just these parts. */
    public HeldParts with(Map<String, List<StoredPart>> changed) {
        Table<String, List<StoredPart>> next = byConnector;
        for (Map.Entry<String, List<StoredPart>> connector : changed.entrySet()) {
            next = next.with(connector.getKey(), revision + 1, connector.getValue());
        }
        return changed.isEmpty() ? this : new HeldParts(shard, next, revision + 1, comparison);
    }

    public List<StoredPart> of(String connector) {
        return Objects.requireNonNullElse(byConnector.get(connector), List.of());
    }

    public Stream<StoredPart> stream() {
        return byConnector.stream().flatMap(List::stream);
    }

    /**
     * The connectors of which the shard does not run exactly the part that the catalog has running there, in the order of their names.
     * Any loss or missed order is among them, as is each connector that is being changed.
     */
    public List<String> differingFrom(Catalog catalog) {
        return comparison.redo(this, catalog);
    }

    private boolean agreesOn(String connector, Catalog catalog) {
        Deployment row = catalog.deployments().get(connector);
        List<StoredPart> live = of(connector).stream()
                .filter(part -> part.state() != StoredPart.State.IDLE)
                .toList();
        if (row == null || !row.isRunning() || row.layout().part(shard) == null) {
            return live.isEmpty();
        }
        return live.size() == 1
                && live.getFirst().state() == StoredPart.State.RUNNING
                && row.shouldRun(shard, live.getFirst());
    }

    /** Threads overtake each other, so what they bring may be older than what was last compared. */
    private static final class Comparison {
        private record Sides(HeldParts parts, Catalog catalog) {}

        private final SortedSet<String> differing = new TreeSet<>();
        private @Nullable Sides last;

        synchronized List<String> redo(HeldParts parts, Catalog catalog) {
            Stream<String> changed = last == null
                    ? Stream.concat(
                            parts.byConnector.rows().keySet().stream(),
                            catalog.deployments().on(parts.shard).map(Deployment::name))
                    : Stream.concat(between(last.parts(), parts), between(last.catalog(), catalog));
            changed.forEach(connector -> {
                if (parts.agreesOn(connector, catalog)) {
                    differing.remove(connector);
                } else {
                    differing.add(connector);
                }
            });
            last = new Sides(parts, catalog);
            return List.copyOf(differing);
        }

        private static Stream<String> between(HeldParts one, HeldParts other) {
            return one.revision < other.revision
                    ? other.byConnector.keysAfter(one.revision)
                    : one.byConnector.keysAfter(other.revision);
        }

        private static Stream<String> between(Catalog one, Catalog other) {
            return (one.version() < other.version() ? other.namesChangedSince(one) : one.namesChangedSince(other))
                    .stream();
        }
    }
}
