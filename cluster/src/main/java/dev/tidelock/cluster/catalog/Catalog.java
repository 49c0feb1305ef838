package dev.tidelock.cluster.catalog;

import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.Server;
import dev.tidelock.replication.raft.Position;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What every server knows of the cluster, as of one version. A delta has the same form, with only the changed rows.
 *
 * @param clusterId chosen at random by the first leader
 */
public record Catalog(
        int format,
        String clusterId,
        long version,
        Table<String, Enrolment> servers,
        Table<Integer, Shard> shards,
        Table<String, Deployment> deployments,
        Table<String, String> settings) {
    /** Earlier formats read as this one does. Their releases must not run on what this one has written. */
    public static final int FORMAT = 3;

    public static final Catalog EMPTY =
            new Catalog(FORMAT, "", 0, Table.empty(), Table.empty(), Table.empty(), Table.empty());

    /** The setting that says whether the balancer is on. */
    static final String BALANCING = "balancing";

    /** With a version, the setting that names the next one, where those between were skipped. */
    private static final String SKIPPED_AFTER = "skipped-after-";

    /** With a server's id, the setting that names a version which has all that the server then had to tell. */
    static final String REPORTED = "reported-";

    /** The setting with the term and index of the last entry that an earlier release wrote in the catalog's log. */
    private static final String UPGRADED_AFTER = "upgraded-after";

    public Catalog {
        if (format < 1 || format > FORMAT) {
            throw new UnknownFormatException("the catalog", format, FORMAT);
        }
        // Release 0.1 had none.
        settings = Objects.requireNonNullElse(settings, Table.empty());
    }

    Catalog inPresentFormat() {
        return new Catalog(FORMAT, clusterId, version, servers, shards, deployments, settings);
    }

    /** The rows that changed after {@code earlier}. */
    public Catalog since(long earlier) {
        return new Catalog(
                format,
                clusterId,
                version,
                servers.since(earlier),
                shards.since(earlier),
                deployments.since(earlier),
                settings.since(earlier));
    }

    /** Applies a delta that was taken since this version or an earlier one. */
    public Catalog merge(Catalog delta) {
        if (delta.version <= version) {
            return this;
        }
        return new Catalog(
                format,
                delta.clusterId,
                delta.version,
                servers.merge(delta.servers),
                shards.merge(delta.shards),
                deployments.merge(delta.deployments),
                settings.merge(delta.settings));
    }

    /** Whether {@code other} has a row that is later than this one's, or missing here. */
    public boolean lacks(Catalog other) {
        return !outlasts(other)
                && !(other.servers.laterThan(servers).isEmpty()
                        && other.shards.laterThan(shards).isEmpty()
                        && other.deployments.laterThan(deployments).isEmpty()
                        && other.settings.laterThan(settings).isEmpty());
    }

    /**
     * A delta that skips to version {@code next}, and takes each row from whichever catalog has it latest. Unfinished
     * rollouts are stamped anew too, since their shards may have had orders that no catalog remembers. So are the rows
     * that the others have skipped, if this catalog was put back after an even older one. A view that it then
     * {@linkplain #outlasts outlasts} gives no rows.
     *
     * @param upgraded the last entry that release 0.2.0 logged, if known
     */
    public Catalog resumedAt(long next, List<Catalog> views, Position upgraded) {
        Position latest = views.stream()
                .map(Catalog::upgradedAfter)
                .reduce(Comparators.max(upgraded, upgradedAfter()), Comparators::max);
        List<Catalog> others =
                views.stream().filter(view -> !view.wasUpgradedBefore(latest)).toList();
        Map<String, Table.Row<Deployment>> unfinished = Maps.filterValues(
                deployments.rows(), row -> !row.value().stage().settled());
        Map<String, Table.Row<String>> notes = new HashMap<>();
        notes.put(SKIPPED_AFTER + version, new Table.Row<>(next, Long.toString(next)));
        if (!latest.equals(upgradedAfter())) {
            notes.put(UPGRADED_AFTER, new Table.Row<>(next, latest.term() + " " + latest.index()));
        }
        Catalog skipped = since(others.stream()
                .filter(other -> other.version > version)
                .flatMapToLong(other -> other.lastSharedWith(version).stream())
                .min()
                .orElse(version));
        return new Catalog(
                format,
                version == 0 ? views.getFirst().clusterId : clusterId,
                next,
                skipped.servers.merge(laterRows(others, Catalog::servers)).stamped(next),
                skipped.shards.merge(laterRows(others, Catalog::shards)).stamped(next),
                skipped.deployments
                        .merge(new Table<>(unfinished))
                        .merge(laterRows(others, Catalog::deployments))
                        .stamped(next),
                skipped.settings
                        .merge(laterRows(others, Catalog::settings))
                        .merge(new Table<>(notes))
                        .stamped(next));
    }

    /**
     * Whether the view is from an upgrade that was taken back, since the earlier release went on beyond it in this catalog's
     * history. Its versions are dated and that release's are not, so its rows only seem to be the later.
     */
    private boolean outlasts(Catalog view) {
        return view.wasUpgradedBefore(upgradedAfter());
    }

    private boolean wasUpgradedBefore(Position entry) {
        return settings.get(UPGRADED_AFTER) != null && upgradedAfter().compareTo(entry) < 0;
    }

    private Position upgradedAfter() {
        String noted = settings.get(UPGRADED_AFTER);
        if (noted == null) {
            return Position.EMPTY;
        }
        int space = noted.indexOf(' ');
        return new Position(Long.parseLong(noted.substring(0, space)), Long.parseLong(noted.substring(space + 1)));
    }

    private <K extends Comparable<K>, V> Table<K, V> laterRows(
            List<Catalog> others, Function<Catalog, Table<K, V>> table) {
        Table<K, V> found = Table.empty();
        for (Catalog other : others) {
            found = found.merge(table.apply(other).laterThan(table.apply(this)).laterThan(found));
        }
        return found;
    }

    /** If this catalog never had that version, the last one that it shares with a view which has. */
    public OptionalLong lastSharedWith(long viewed) {
        if (viewed >= version) {
            return viewed == version ? OptionalLong.empty() : OptionalLong.of(version);
        }
        return skips().entrySet().stream()
                .filter(skip -> skip.getKey() < viewed && viewed < skip.getValue())
                .mapToLong(Map.Entry::getKey)
                .min();
    }

    /**
     * Whether a server's view at that version is of a history that was given up: this catalog never had the version, and has
     * heard from the server since.
     */
    public boolean hasGivenUp(String server, long viewed) {
        return reportedAt(server) > viewed && lastSharedWith(viewed).isPresent();
    }

    /**
     * Whether a server's view may be of a history that was given up, and has nothing left to tell. Two histories of an
     * earlier release may have used the same versions, so any view from before the upgrade may be.
     */
    boolean replaces(String server, Catalog view) {
        boolean upgradedSince = view.settings.get(UPGRADED_AFTER) == null && settings.get(UPGRADED_AFTER) != null;
        return hasGivenUp(server, view.version)
                || outlasts(view)
                || (upgradedSince && view.version > 0 && reportedAt(server) > view.version);
    }

    /** Whether versions were skipped since the server last told what its view has. */
    public boolean awaitsReport(String server) {
        long reported = reportedAt(server);
        return skips().values().stream().anyMatch(next -> next > reported);
    }

    private long reportedAt(String server) {
        return Long.parseLong(Objects.requireNonNullElse(settings.get(REPORTED + server), "0"));
    }

    /** The versions after which some were skipped, each with the next that was given out. */
    private Map<Long, Long> skips() {
        return settings.startingAt(SKIPPED_AFTER)
                .takeWhile(row -> row.getKey().startsWith(SKIPPED_AFTER))
                .collect(Collectors.toMap(
                        row -> Long.parseLong(row.getKey().substring(SKIPPED_AFTER.length())),
                        row -> Long.parseLong(row.getValue().value())));
    }

    public boolean balancing() {
        return !"false".equals(settings.get(BALANCING));
    }

    public @Nullable Server server(String id) {
        Enrolment enrolment = servers.get(id);
        return enrolment == null ? null : enrolment.server();
    }

    /** The servers that have not been removed. */
    public List<Enrolment> members() {
        return servers.stream()
                .filter(enrolment -> enrolment.state() != Enrolment.State.REMOVED)
                .toList();
    }

    /** Every shard but the catalog's own. */
    public List<Shard> dataShards() {
        return shards.stream().filter(shard -> shard.id() != Shard.CATALOG).toList();
    }

    /** By shard, the sum of the loads of the chosen connectors' parts. */
    public Map<Integer, Long> loads(Predicate<String> connectors) {
        Map<Integer, Long> loads = new HashMap<>();
        deployments.stream()
                .filter(deployment -> connectors.test(deployment.name()))
                .flatMap(deployment -> deployment.layout().parts().stream())
                .forEach(part -> loads.merge(part.shard(), part.load(), Long::sum));
        return loads;
    }

    /** Empty if there is no such shard. */
    public List<String> copies(int shard) {
        Shard found = shards.get(shard);
        return found == null ? List.of() : found.copies();
    }

    /** The connector of that name, unless it was never deployed or has been undeployed. */
    public @Nullable Deployment deployed(String name) {
        Deployment deployment = deployments.get(name);
        return deployment == null || deployment.stage() == Deployment.Stage.STOPPED ? null : deployment;
    }

    /** The names of those that are {@linkplain #deployed deployed}. */
    public List<String> connectors() {
        return deployments.rows().keySet().stream()
                .filter(name -> deployed(name) != null)
                .toList();
    }

    /** As {@link #deployed}, for a name that a user gave. */
    public Deployment requireDeployed(@Nullable String name) {
        Deployment deployment = name == null ? null : deployed(name);
        if (deployment == null) {
            throw new ClusterException(
                    ClusterException.Kind.NOT_FOUND, "no connector named '" + name + "' is deployed");
        }
        return deployment;
    }

    /** The server that a user named. */
    public Enrolment requireServer(@Nullable String id) {
        Enrolment enrolment = id == null ? null : servers.get(id);
        if (enrolment == null) {
            throw new ClusterException(ClusterException.Kind.NOT_FOUND, "the cluster has no server '" + id + "'");
        }
        return enrolment;
    }
}
