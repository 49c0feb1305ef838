package dev.tidelock.cluster.catalog;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Maps;
import dev.tidelock.keys.PartitionNames;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;
import org.pcollections.TreePSet;

/**
 * The catalog's table of connectors, with the indexes and totals that spare its readers a walk over it. Those are not stored:
 * they are counted once, and then follow each delta. Every order is that of the names.
 */
public final class Deployments {
    /**
     * All that is derived from the rows.
     *
     * @param byLayout the deployed names
     * @param unfinished see {@link #unfinished()}
     * @param empty those that {@linkplain Deployment#keepsNothing keep nothing}
     * @param byShard see {@link #on}
     */
    record Derived(
            TreePSet<String> deployed,
            TreePMap<Long, String> byLayout,
            TreePSet<String> unfinished,
            TreePSet<String> empty,
            Index<Integer, String> byShard,
            Totals totals) {
        static final Derived NONE = new Derived(
                TreePSet.empty(), TreePMap.empty(), TreePSet.empty(), TreePSet.empty(), Index.empty(), Totals.NONE);

        Derived plus(Deployment row) {
            String name = row.name();
            boolean stopped = row.isStopped();
            Index<Integer, String> placed = byShard;
            for (int shard : shardsOf(row)) {
                placed = placed.plus(shard, name);
            }
            return new Derived(
                    stopped ? deployed : deployed.plus(name),
                    stopped ? byLayout : byLayout.plus(row.layout().id(), name),
                    isUnfinished(row) ? unfinished.plus(name) : unfinished,
                    row.keepsNothing() ? empty.plus(name) : empty,
                    placed,
                    totals.plus(row));
        }

        Derived minus(Deployment row) {
            String name = row.name();
            long layout = row.layout().id();
            Index<Integer, String> placed = byShard;
            for (int shard : shardsOf(row)) {
                placed = placed.minus(shard, name);
            }
            return new Derived(
                    deployed.minus(name),
                    name.equals(byLayout.get(layout)) ? byLayout.minus(layout) : byLayout,
                    unfinished.minus(name),
                    empty.minus(name),
                    placed,
                    totals.minus(row));
        }

        /** Most rows that are written differ from the one before only in their state. */
        static boolean isPlacedAlike(Deployment one, Deployment other) {
            return Stream.of(one, other).noneMatch(row -> row.isStopped() || row.state() instanceof Moving)
                    && one.layouts().equals(other.layouts());
        }

        Derived restaged(Deployment row) {
            return new Derived(
                    deployed,
                    byLayout,
                    isUnfinished(row) ? unfinished.plus(row.name()) : unfinished.minus(row.name()),
                    empty,
                    byShard,
                    totals);
        }

        private static boolean isUnfinished(Deployment row) {
            return !row.isSettled()
                    || row.layout().needsConversion()
                    || (row.state() instanceof State.Running running && running.mismatch() != null);
        }

        private static Collection<Integer> shardsOf(Deployment row) {
            return row.layouts().stream()
                    .flatMap(layout -> layout.shards().stream())
                    .toList();
        }
    }

    static final Deployments EMPTY = new Deployments(Table.empty());

    private final Table<String, Deployment> table;

    /** Null until it is needed, which for most deltas is never. Threads that race count alike. */
    private volatile @Nullable Derived derived;

    @JsonCreator
    Deployments(@JsonProperty("rows") Map<String, Table.Row<Deployment>> rows) {
        this(new Table<>(rows));
    }

    private Deployments(Table<String, Deployment> table) {
        this.table = table;
    }

    private Deployments(Table<String, Deployment> table, Derived derived) {
        this.table = table;
        this.derived = derived;
    }

    @JsonProperty
    public Map<String, Table.Row<Deployment>> rows() {
        return table.rows();
    }

    public @Nullable Deployment get(String name) {
        return table.get(name);
    }

    /** The version of the catalog that wrote the row; 0 if there is none. */
    public long stamp(String name) {
        return table.stamp(name);
    }

    /** Every row, those of undeployed names too. It is for work on the whole cluster, such as a backup. */
    public Stream<Deployment> stream() {
        return table.stream();
    }

    /** The names of those with a part, or with the outcomes that an undeploy has left, on a shard that passes the test. */
    public Set<String> keptAt(BiPredicate<String, Integer> test) {
        return stream()
                .filter(row -> !row.keepsNothing())
                .filter(row -> row.layouts().stream()
                        .flatMap(layout -> layout.shards().stream())
                        .anyMatch(shard -> test.test(row.name(), shard)))
                .map(Deployment::name)
                .collect(ImmutableSet.toImmutableSet());
    }

    /** The names that have been deployed, and not undeployed. */
    public NavigableSet<String> deployed() {
        return derived().deployed;
    }

    /** The rows of {@code NAME} and of each {@code NAME@INDEX}, those of undeployed names too, in that order and by index. */
    public List<Deployment> family(String name) {
        return Stream.concat(
                        Stream.ofNullable(get(name)),
                        partitionRows(name).sorted(Comparator.comparingInt(row -> PartitionNames.indexOf(row.name()))))
                .toList();
    }

    /** Whether some {@code NAME@INDEX} has a row, be it undeployed. */
    public boolean hasPartitionRows(String name) {
        return partitionRows(name).findAny().isPresent();
    }

    /** One of the name's partitions, by which clients are routed. Null if it has none, or is itself deployed. */
    public @Nullable Deployment firstPartition(String name) {
        String first = deployed().ceiling(name + "@");
        return first == null || !first.startsWith(name + "@") || deployed().contains(name) ? null : get(first);
    }

    private Stream<Deployment> partitionRows(String name) {
        String prefix = name + "@";
        return Stream.iterate(
                        table.rows().ceilingEntry(prefix),
                        row -> row != null && row.getKey().startsWith(prefix),
                        row -> table.rows().higherEntry(row.getKey()))
                .map(row -> row.getValue().value());
    }

    /** The deployed connector whose {@link Deployment#layout} has that id. */
    public @Nullable Deployment withLayout(long id) {
        String name = derived().byLayout.get(id);
        return name == null ? null : get(name);
    }

    /** Those that are not settled, whose layout is in an earlier release's format, or whose last change met a mismatch. */
    public Stream<Deployment> unfinished() {
        return rowsOf(derived().unfinished);
    }

    /** Those with a part on that shard in either of their layouts, at any stage. */
    public Stream<Deployment> on(int shard) {
        return rowsOf(derived().byShard.get(shard));
    }

    /** The sum of the loads of the shard's parts. */
    public long load(int shard) {
        return totals().on(shard).load();
    }

    /** The shards that have a part of some {@link Deployment#layout}, be it stopped. */
    public Set<Integer> usedShards() {
        return Maps.filterValues(totals().shards(), sums -> sums.parts() > 0).keySet();
    }

    /** The shards with which that one shares a cut wire or a buffer. */
    public Set<Integer> neighbours(int shard) {
        return totals().on(shard).neighbours().keySet();
    }

    /** The rows that were written after that version. */
    public Deployments since(long version) {
        return version <= 0 ? this : new Deployments(table.since(version));
    }

    Table<String, Deployment> table() {
        return table;
    }

    Totals totals() {
        return derived().totals;
    }

    Set<String> keepingNothing() {
        return derived().empty;
    }

    Deployments merge(Deployments delta) {
        if (delta.rows().isEmpty()) {
            return this;
        }
        Derived next = derived();
        List<Deployment> placed = new ArrayList<>();
        for (Table.Row<Deployment> written : delta.rows().values()) {
            Deployment row = written.value();
            Deployment before = get(row.name());
            if (before != null && Derived.isPlacedAlike(before, row)) {
                next = next.restaged(row);
            } else {
                next = before == null ? next : next.minus(before);
                placed.add(row);
            }
        }
        // Last, since a restore can give one row the layout id that another gives up.
        for (Deployment row : placed) {
            next = next.plus(row);
        }
        return new Deployments(table.merge(delta.table), next);
    }

    Deployments without(Collection<String> names) {
        return new Deployments(table.without(names), derivedWithout(names));
    }

    Derived derived() {
        Derived known = derived;
        if (known == null) {
            known = Derived.NONE;
            for (Table.Row<Deployment> row : rows().values()) {
                known = known.plus(row.value());
            }
            derived = known;
        }
        return known;
    }

    private Derived derivedWithout(Collection<String> names) {
        Derived rest = derived();
        for (String name : names) {
            Deployment row = get(name);
            rest = row == null ? rest : rest.minus(row);
        }
        return rest;
    }

    private Stream<Deployment> rowsOf(Set<String> names) {
        return names.stream().map(name -> Objects.requireNonNull(get(name)));
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Deployments deployments && table.equals(deployments.table);
    }

    @Override
    public int hashCode() {
        return table.hashCode();
    }

    @Override
    public String toString() {
        return table.toString();
    }
}
