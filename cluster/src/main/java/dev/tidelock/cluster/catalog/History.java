package dev.tidelock.cluster.catalog;

import static dev.tidelock.cluster.catalog.Fact.Whole.CLUSTER;

import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.stream.Stream;

/**
 * Which versions a catalog has had, and what operators have decided about other histories.
 *
 * <p>The first leader after a start writes a <i>mark</i>: it raises the version by a random amount. Two histories that go on from
 * one backup therefore share no later version, and a version alone tells whether a view belongs to this one.
 */
public final class History {
    /** A recovery that lost nothing, and the latest before it that may have. Both are versions. */
    record Lossless(long recovery, long lastLossy) {}

    private final Catalog catalog;

    /** For each version that a mark followed, that mark. */
    private final NavigableMap<Long, Long> marks;

    History(Catalog catalog) {
        this.catalog = catalog;
        marks = Maps.transformValues(catalog.facts().table(Fact.MARK_AFTER).rows(), Table.Row::value);
    }

    /** A delta can tell this too, of the version since which it was taken. */
    public boolean contains(long version) {
        Map.Entry<Long, Long> mark = marks.lowerEntry(version);
        return version <= catalog.version() && (mark == null || version >= mark.getValue());
    }

    /**
     * Whether a server's view, which this history lacks, is no evidence of a loss. It is none if the server has been in this
     * history since the two parted, and so has had its folder replaced, or if the catalog has been recovered since and
     * would take no row of that view.
     */
    public boolean hasGivenUp(String server, Catalog view) {
        long shared = lastSharedWith(view);
        return version(Fact.HEARD, server) > shared
                || (recoveredAt(Shard.CATALOG) > shared
                        && view.servers()
                                .changedAlone(catalog.servers(), shared)
                                .isEmpty()
                        && view.shards().changedAlone(catalog.shards(), shared).isEmpty()
                        && view.deployments()
                                .table()
                                .changedAlone(catalog.deployments().table(), shared)
                                .isEmpty());
    }

    /** The last version that both have had. */
    public long lastSharedWith(Catalog view) {
        History other = view.history();
        return Streams.concat(
                        marks.keySet().stream(),
                        other.marks.keySet().stream(),
                        Stream.of(catalog.version(), view.version()))
                .filter(version -> contains(version) && other.contains(version))
                .reduce(0L, Math::max);
    }

    /** Whether the server has yet to show, since the latest mark, that its view is of this history. */
    public boolean awaits(String server) {
        return version(Fact.HEARD, server) < latestMark();
    }

    /** Its version, or 0. */
    public long latestMark() {
        return marks.isEmpty() ? 0 : marks.lastEntry().getValue();
    }

    /** The version at which an operator last accepted what the shard may have lost, or 0. */
    public long recoveredAt(int shard) {
        return version(Fact.RECOVERED, shard);
    }

    /** The latest {@link #recoveredAt} that may have lost something, or 0. */
    public long mayHaveLostAt(int shard) {
        Lossless known = catalog.facts().get(Fact.LOSSLESS, shard);
        return known != null && known.recovery() == recoveredAt(shard) ? known.lastLossy() : recoveredAt(shard);
    }

    /** Whether a recovery may have cost the connector something, wherever it is now. Release 0.5.0 logged none. */
    public boolean isDamaged(String connector) {
        return catalog.facts().getOr(Fact.DAMAGED, connector, false);
    }

    /** The latest {@link #recoveredAt} that the shard is known to have logged, or 0. */
    public long resumedAt(int shard) {
        return version(Fact.RESUMED, shard);
    }

    /** The version at which the cluster was last adopted or its catalog recovered, or 0. */
    public long forkedAt() {
        return catalog.facts().table(Fact.FORMER_IDS).stamp(CLUSTER);
    }

    /** Every id that the cluster has had, oldest first. */
    public List<String> clusterIds() {
        List<String> former = catalog.facts().getOr(Fact.FORMER_IDS, CLUSTER, List.of());
        return Stream.concat(former.stream(), Stream.of(catalog.clusterId()))
                .filter(id -> !id.isEmpty())
                .toList();
    }

    private <K extends Comparable<K>> long version(Fact<K, Long> fact, K key) {
        return catalog.facts().getOr(fact, key, 0L);
    }
}
