package dev.tidelock.cluster.catalog;

import com.google.common.base.Splitter;
import com.google.common.collect.Streams;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Which versions a catalog has had, and what operators have decided about other histories.
 *
 * <p>The first leader after a start writes a <i>mark</i>: it raises the version by a random amount. Two histories that go on from
 * one backup therefore share no later version, and a version alone tells whether a view belongs to this one.
 */
public final class History {
    /** With a version, the setting that names the mark which followed it. */
    static final String MARK_AFTER = "skipped-after-";

    /** With a server's id, the setting that names the version at which it was first let in after the latest mark. */
    static final String HEARD = "reported-";

    /** With a shard's id, the setting that names the version at which an operator last had it go on. */
    static final String RECOVERED = "recovered-";

    /** With a shard's id, the setting that names the latest such version which the shard's log is known to have. */
    static final String RESUMED = "resumed-";

    /** The setting that says why the catalog is stopped, or is empty. */
    static final String STOPPED = "stopped";

    /** The setting with the ids that the cluster had before it was adopted, oldest first and with spaces between. */
    static final String FORMER_IDS = "former-ids";

    /** With the id of another cluster, the setting that says that it has stopped this catalog once. */
    static final String RIVAL = "rival-";

    private final Catalog catalog;

    /** For each version that a mark followed, that mark. */
    private final NavigableMap<Long, Long> marks = new TreeMap<>();

    History(Catalog catalog) {
        this.catalog = catalog;
        catalog.settings()
                .startingAt(MARK_AFTER)
                .takeWhile(row -> row.getKey().startsWith(MARK_AFTER))
                .forEach(row -> marks.put(
                        Long.parseLong(row.getKey().substring(MARK_AFTER.length())),
                        Long.parseLong(row.getValue().value())));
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
        return number(HEARD + server) > shared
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
    long lastSharedWith(Catalog view) {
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
        return number(HEARD + server) < latestMark();
    }

    /** Its version, or 0. */
    public long latestMark() {
        return marks.isEmpty() ? 0 : marks.lastEntry().getValue();
    }

    /** The version at which an operator last accepted what the shard may have lost, or 0. */
    public long recoveredAt(int shard) {
        return number(RECOVERED + shard);
    }

    /** The latest {@link #recoveredAt} that the shard is known to have logged, or 0. */
    public long resumedAt(int shard) {
        return number(RESUMED + shard);
    }

    /** The version at which the cluster was last adopted or its catalog recovered, or 0. */
    public long forkedAt() {
        return catalog.settings().stamp(FORMER_IDS);
    }

    /** Every id that the cluster has had, oldest first. */
    public List<String> clusterIds() {
        String former = Objects.requireNonNullElse(catalog.settings().get(FORMER_IDS), "");
        return Splitter.on(' ').omitEmptyStrings().splitToList(former + " " + catalog.clusterId());
    }

    /** Whether the cluster has had that id, or has been stopped for meeting a server with it. */
    public boolean knowsOf(String clusterId) {
        return clusterIds().contains(clusterId) || number(RIVAL + clusterId) > 0;
    }

    private long number(String setting) {
        return Long.parseLong(Objects.requireNonNullElse(catalog.settings().get(setting), "0"));
    }
}
