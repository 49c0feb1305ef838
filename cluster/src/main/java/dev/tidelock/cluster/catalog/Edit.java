package dev.tidelock.cluster.catalog;

import static com.google.common.base.Preconditions.checkState;
import static dev.tidelock.cluster.catalog.Fact.Whole.CLUSTER;

import dev.tidelock.net.Levels;
import dev.tidelock.net.environment.Chance;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PrimitiveIterator;
import java.util.Set;
import java.util.stream.LongStream;

/** The rows that one record of the catalog's log writes. */
public final class Edit {
    /** Versions must stay below 2^53, for JSON. A mark leaves room for the edits of a history that nobody has seen. */
    private static final long LEAST_MARK = 1L << 24;

    private static final long GREATEST_MARK = 1L << 32;

    /** From a view of another history. Two name its own versions, and the level never falls. */
    private static final Set<Fact<?, ?>> NOT_TAKEN = Set.of(Fact.MARK_AFTER, Fact.PRUNED_THROUGH, Fact.LEVEL);

    private final Catalog base;
    private final Map<String, Table.Row<Enrolment>> servers = new HashMap<>();
    private final Map<Integer, Table.Row<Shard>> shards = new HashMap<>();
    private final Map<String, Table.Row<Deployment>> deployments = new HashMap<>();

    private final Definitions definitions = new Definitions();
    private Facts facts = Facts.NONE;
    private String clusterId;
    private long version;

    public Edit(Catalog base) {
        this.base = base;
        this.clusterId = base.clusterId();
        this.version = base.version() + 1;
    }

    /** The catalog before this edit. */
    public Catalog base() {
        return base;
    }

    public long version() {
        return version;
    }

    /** Gives so many new layouts an id each, the last of which is this edit's version. It must come before any row. */
    public PrimitiveIterator.OfLong layoutIds(int count) {
        checkState(isEmpty(), "rows have been stamped already");
        long first = version;
        version += count - 1;
        return LongStream.rangeClosed(first, version).iterator();
    }

    /** The catalog's fact as this edit leaves it so far. */
    <K extends Comparable<K>, V> V getOr(Fact<K, V> fact, K key, V absent) {
        return facts.getOr(fact, key, base.facts().getOr(fact, key, absent));
    }

    /** Makes this edit a {@linkplain History mark}, with a version above that one too. It must come before any row. */
    public void markBeyond(long other) {
        checkState(isEmpty(), "rows have been stamped already");
        version = Math.max(base.version(), other) + Chance.random().nextLong(LEAST_MARK, GREATEST_MARK);
        set(Fact.MARK_AFTER, base.version(), version);
    }

    /**
     * Takes the rows that a view has changed since it parted from the catalog, unless the catalog has changed them too. Of
     * several views, the one that is given last wins.
     *
     * @param refuted the connectors whose shards show that the view's changes never reached them
     */
    public void takeRowsOf(Catalog view, Set<String> refuted) {
        long shared = base.history().lastSharedWith(view);
        take(view.servers(), base.servers(), shared, servers);
        take(view.shards(), base.shards(), shared, shards);
        take(view.deployments().table(), base.deployments().table(), shared, deployments);
        deployments.keySet().removeAll(refuted);
        for (Fact<?, ?> fact : view.facts().kinds()) {
            if (!NOT_TAKEN.contains(fact)) {
                take(fact, view, shared);
            }
        }
        raiseLevel(view.level());
    }

    private <K extends Comparable<K>, V> void take(Fact<K, V> fact, Catalog view, long shared) {
        view.facts()
                .table(fact)
                .changedAlone(base.facts().table(fact), shared)
                .forEach((key, row) -> set(fact, key, row.value()));
    }

    private <K extends Comparable<K>, V> void take(
            Table<K, V> theirs, Table<K, V> own, long shared, Map<K, Table.Row<V>> taken) {
        theirs.changedAlone(own, shared).forEach((key, row) -> taken.put(key, new Table.Row<>(version, row.value())));
    }

    public void nameCluster(String id) {
        clusterId = id;
    }

    /** Gives the catalog the id that the view got when it was adopted. */
    public void nameClusterAs(Catalog view) {
        List<String> ids = view.history().clusterIds();
        nameCluster(ids.getLast());
        set(Fact.FORMER_IDS, CLUSTER, ids.subList(0, ids.size() - 1));
    }

    public void put(Enrolment enrolment) {
        servers.put(enrolment.server().id(), new Table.Row<>(version(), enrolment));
    }

    public void put(Shard shard) {
        shards.put(shard.id(), new Table.Row<>(version(), shard));
    }

    public void put(Deployment deployment) {
        Deployment before = base.deployments().get(deployment.name());
        Deployment row =
                deployment.steps() == null && before != null ? deployment.withSteps(before.steps()) : deployment;
        deployments.put(deployment.name(), new Table.Row<>(version(), row));
    }

    public void put(long layout, Definition definition) {
        definitions.put(layout, definition);
    }

    public void put(Definitions packed) {
        definitions.addAll(packed);
    }

    public void put(RecentCall call) {
        set(Fact.CALL, call.slot(), call);
    }

    public void setVersion(Subject subject, String next) {
        set(subject.versions(), subject.key(), next);
    }

    public void put(RestoreMark mark) {
        set(Fact.RESTORE, CLUSTER, mark);
    }

    /** Ends the restore whose shards have been loaded. */
    public void finishRestore(String id) {
        if (level() >= Levels.FOURTH) {
            set(Fact.RESTORED, CLUSTER, RestoreMark.stampIn(base));
        }
        put(new RestoreMark(id, RestoreMark.Stage.OVER));
    }

    /** Unlike {@link #put(Deployment)}, it keeps nothing of the row before. */
    public void replace(Deployment deployment) {
        deployments.put(deployment.name(), new Table.Row<>(version(), deployment));
    }

    /** Takes those of a backup's facts that are about neither its servers nor its history. */
    public void restoreSettings(Catalog backup) {
        ForgottenNames.restore(this, backup);
        backup.revokedTokens().rows().keySet().forEach(this::revoke);
        if (!backup.balancing()) {
            setBalancing(false);
        }
    }

    public void raiseLevel(int level) {
        if (level > level()) {
            set(Fact.LEVEL, CLUSTER, level);
        }
    }

    private int level() {
        return facts.getOr(Fact.LEVEL, CLUSTER, base.level());
    }

    public void revoke(String token) {
        if (base.revokedTokens().get(token) == null) {
            set(Fact.REVOKED, token, true);
        }
    }

    public void setBalancing(boolean on) {
        set(Fact.BALANCING, CLUSTER, on);
    }

    public void setCopyCount(int count) {
        if (count != base.copyCount()) {
            set(Fact.COPY_COUNT, CLUSTER, count);
        }
    }

    public void setDemoted(String server, boolean demoted) {
        if (demoted != base.isDemoted(server)) {
            set(Fact.DEMOTED, server, demoted);
        }
    }

    /** See {@link History#awaits}. */
    public void noteHeard(String server) {
        set(Fact.HEARD, server, version);
    }

    /** See {@link History#recoveredAt}. For the catalog, it also ends a stop. */
    public void noteRecovered(int shard) {
        set(Fact.RECOVERED, shard, version);
        if (shard == Shard.CATALOG) {
            stop("");
        }
    }

    /** For a recovery that this edit notes. Before that level, every recovery counts as one that may have lost something. */
    public void noteLossless(int shard) {
        if (level() >= Levels.TYPED) {
            set(
                    Fact.LOSSLESS,
                    shard,
                    new History.Lossless(version, base.history().mayHaveLostAt(shard)));
        }
    }

    /** For a recovery that this edit notes. See {@link History#isDamaged}. */
    public void noteLossy(int shard) {
        base.deployments().keptAt((_, at) -> at == shard).forEach(name -> set(Fact.DAMAGED, name, true));
    }

    /** See {@link History#resumedAt}. */
    public void noteResumed(int shard, long recovery) {
        if (recovery > base.history().resumedAt(shard)) {
            set(Fact.RESUMED, shard, recovery);
        }
    }

    /** See {@link Catalog#whyStopped}. */
    public void stop(String reason) {
        set(Fact.STOPPED, CLUSTER, reason);
    }

    public <K extends Comparable<K>, V> void set(Fact<K, V> fact, K key, V value) {
        facts = facts.with(fact, key, version, value);
    }

    public boolean isEmpty() {
        return servers.isEmpty()
                && shards.isEmpty()
                && deployments.isEmpty()
                && facts.isEmpty()
                && definitions.isEmpty();
    }

    public CatalogMachine.Entry entry() {
        return definitions.entryWith(new Catalog(
                Catalog.formatAt(level()),
                clusterId,
                version(),
                new Table<>(servers),
                new Table<>(shards),
                new Deployments(deployments),
                facts));
    }
}
