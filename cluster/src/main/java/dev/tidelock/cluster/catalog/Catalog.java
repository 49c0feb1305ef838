package dev.tidelock.cluster.catalog;

import static dev.tidelock.cluster.catalog.Fact.Whole.CLUSTER;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import com.google.common.base.Strings;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.Server;
import dev.tidelock.net.Levels;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
        Deployments deployments,
        Facts facts) {
    /** Earlier formats read as this one does. Their releases must not run on what this one has written. */
    public static final int FORMAT = 4;

    static final int LAST_FORMAT_WITH_SETTINGS = 3;

    public static final Catalog EMPTY =
            new Catalog(LAST_FORMAT_WITH_SETTINGS, "", 0, Table.empty(), Table.empty(), Deployments.EMPTY, Facts.NONE);

    public Catalog {
        if (format < 1 || format > FORMAT) {
            throw new UnknownFormatException("the catalog", format, FORMAT);
        }
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    private static Catalog read(StoredCatalog stored) {
        return stored.catalog();
    }

    @JsonValue
    private StoredCatalog stored() {
        return StoredCatalog.of(this);
    }

    /** The format that is written at that level. A delta may lack the level's row, so each catalog carries its format. */
    public static int formatAt(int level) {
        return level < Levels.TYPED ? LAST_FORMAT_WITH_SETTINGS : FORMAT;
    }

    Catalog inPresentFormat() {
        return new Catalog(
                Math.max(format, formatAt(level())), clusterId, version, servers, shards, deployments, facts);
    }

    /** The rows that changed after {@code earlier}, or all of the tables that have been {@linkplain Pruning pruned} beyond it. */
    public Catalog since(long earlier) {
        long known = earlier < Pruning.horizon(this) ? 0 : earlier;
        return new Catalog(
                format,
                clusterId,
                version,
                servers.since(earlier),
                shards.since(earlier),
                deployments.since(known),
                facts.since(known));
    }

    /** Applies a delta that was taken since this version or an earlier one. */
    public Catalog merge(Catalog delta) {
        if (delta.version <= version) {
            return this;
        }
        long horizon = Pruning.horizon(delta);
        var merged = new Catalog(
                Math.max(format, delta.format),
                delta.clusterId,
                delta.version,
                servers.merge(delta.servers),
                shards.merge(delta.shards),
                version < horizon ? delta.deployments : deployments.merge(delta.deployments),
                version < horizon ? delta.facts : facts.merge(delta.facts));
        return horizon == 0 ? merged : Pruning.apply(merged, Pruning.horizon(this));
    }

    /**
     * The names whose rows may be other here than in another catalog, or be missing from one of them. They are few if that is a
     * recent version of this history.
     */
    public Set<String> namesChangedSince(Catalog other) {
        boolean precedes = other.clusterId.equals(clusterId)
                && other.version >= Pruning.horizon(this)
                && history().contains(other.version);
        if (!precedes) {
            return Sets.union(
                    deployments.rows().keySet(), other.deployments.rows().keySet());
        }
        Set<String> changed = deployments.since(other.version).rows().keySet();
        return Pruning.horizon(other) == Pruning.horizon(this)
                ? changed
                : Sets.union(changed, other.deployments.keepingNothing());
    }

    int rowCount() {
        return servers.rows().size()
                + shards.rows().size()
                + deployments.rows().size()
                + facts.kinds().stream()
                        .mapToInt(fact -> facts.table(fact).rows().size())
                        .sum();
    }

    public History history() {
        return new History(this);
    }

    /** Why this catalog changes nothing until an operator recovers it; null if it works. */
    public @Nullable String whyStopped() {
        return Strings.emptyToNull(facts.get(Fact.STOPPED, CLUSTER));
    }

    /**
     * This view with some servers as they are now. If one of them has another address, the folders may be copies of a cluster that
     * still runs, so the rest lose theirs.
     */
    public Catalog readdressed(Collection<Server> present) {
        Map<String, Server> byId = Maps.uniqueIndex(present, Server::id);
        boolean moved = present.stream().anyMatch(this::hasElsewhere);
        Table<String, Enrolment> rows = servers.map(row ->
                row.at(byId.getOrDefault(row.server().id(), moved ? row.server().withoutAddresses() : row.server())));
        return new Catalog(format, clusterId, version, rows, shards, deployments, facts);
    }

    /** Whether this catalog has the server at another peer address. */
    public boolean hasElsewhere(Server server) {
        Server known = server(server.id());
        return known != null && !known.peer().equals(server.peer());
    }

    /** This view as that of a new cluster. */
    public Catalog renamed(String id) {
        return new Catalog(
                format,
                id,
                version,
                servers,
                shards,
                deployments,
                facts.with(Fact.FORMER_IDS, CLUSTER, version, history().clusterIds()));
    }

    /** The level of formats that servers may write and send. Every member can read it. */
    public int level() {
        return facts.getOr(Fact.LEVEL, CLUSTER, Levels.FIRST);
    }

    /** By their ids. It stays the same object while it has no news. */
    public Table<String, Boolean> revokedTokens() {
        return facts.table(Fact.REVOKED);
    }

    public boolean balancing() {
        return facts.getOr(Fact.BALANCING, CLUSTER, true);
    }

    /** How many copies the catalog and the shards are to have. */
    public int copyCount() {
        return facts.getOr(Fact.COPY_COUNT, CLUSTER, Shard.COPIES);
    }

    public int copyCountOf(Shard shard) {
        return shard.siteDurable() ? Shard.COPIES : copyCount();
    }

    /** Whether an operator wants the server to lead nothing. */
    public boolean isDemoted(String server) {
        return facts.getOr(Fact.DEMOTED, server, false);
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

    public List<String> memberIds() {
        return members().stream().map(enrolment -> enrolment.server().id()).toList();
    }

    /** Every shard but the catalog's own. */
    public List<Shard> dataShards() {
        return shards.stream().filter(shard -> shard.id() != Shard.CATALOG).toList();
    }

    /** Empty if there is no such shard. */
    public List<String> copies(int shard) {
        Shard found = shards.get(shard);
        return found == null ? List.of() : found.copies();
    }

    /** The connector of that name, unless it was never deployed or has been undeployed. */
    public @Nullable Deployment deployed(String name) {
        Deployment deployment = deployments.get(name);
        return deployment == null || deployment.isStopped() ? null : deployment;
    }

    /** The names of those that are {@linkplain #deployed deployed}. */
    public List<String> connectors() {
        return List.copyOf(deployments.deployed());
    }

    /** As {@link #deployed}, for a name that a user gave. */
    public Deployment requireDeployed(@Nullable String name) {
        Deployment deployment = name == null ? null : deployed(name);
        if (deployment == null && name != null && deployments.firstPartition(name) != null) {
            throw new ClusterException(
                    ClusterException.Kind.BAD_REQUEST,
                    name + " has partitions, and this is for one of them: name it as " + name + "@INDEX");
        }
        if (deployment == null) {
            throw new ClusterException(
                    ClusterException.Kind.NOT_FOUND, "no connector named '" + name + "' is deployed");
        }
        return deployment;
    }

    /** The connector of that name, or else all its partitions. It throws as {@link #requireDeployed} does. */
    public List<Deployment> requireAll(@Nullable String name) {
        return name == null || deployments.firstPartition(name) == null
                ? List.of(requireDeployed(name))
                : deployments.family(name).stream()
                        .filter(row -> !row.isStopped())
                        .toList();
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
