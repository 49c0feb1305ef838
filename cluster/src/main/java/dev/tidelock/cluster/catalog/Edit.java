package dev.tidelock.cluster.catalog;

import com.google.protobuf.ByteString;
import dev.tidelock.cluster.rpc.Codec;
import java.util.HashMap;
import java.util.Map;

/** The rows that one record of the catalog's log writes. */
public final class Edit {
    private final Catalog base;
    private final Map<String, Table.Row<Enrolment>> servers = new HashMap<>();
    private final Map<Integer, Table.Row<Shard>> shards = new HashMap<>();
    private final Map<String, Table.Row<Deployment>> deployments = new HashMap<>();
    private final Map<String, Table.Row<String>> settings = new HashMap<>();
    private final Map<Long, ByteString> definitions = new HashMap<>();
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

    /** Gives this edit a version above that one too. It must come before any row. */
    public void markBeyond(long other) {
        version = Math.max(base.version(), other) + 1;
    }

    public void nameCluster(String id) {
        clusterId = id;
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
        putPacked(layout, Codec.pack(definition));
    }

    public void putPacked(long layout, ByteString definition) {
        definitions.put(layout, definition);
    }

    public void put(RecentCall call) {
        settings.put(call.key(), new Table.Row<>(version(), Codec.write(call).toStringUtf8()));
    }

    public void setVersion(Subject subject, String next) {
        settings.put(subject.key(), new Table.Row<>(version(), next));
    }

    public void put(RestoreMark mark) {
        settings.put(RestoreMark.ID, new Table.Row<>(version(), mark.id()));
        settings.put(RestoreMark.STAGE, new Table.Row<>(version(), mark.stage().name()));
    }

    /** Unlike {@link #put(Deployment)}, it keeps nothing of the row before. */
    public void replace(Deployment deployment) {
        deployments.put(deployment.name(), new Table.Row<>(version(), deployment));
    }

    public void setBalancing(boolean on) {
        settings.put(Catalog.BALANCING, new Table.Row<>(version(), Boolean.toString(on)));
    }

    /** See {@link Catalog#hasGivenUp}. */
    public void noteReport(String server) {
        settings.put(Catalog.REPORTED + server, new Table.Row<>(version(), Long.toString(version())));
    }

    public boolean isEmpty() {
        return servers.isEmpty()
                && shards.isEmpty()
                && deployments.isEmpty()
                && settings.isEmpty()
                && definitions.isEmpty();
    }

    public CatalogMachine.Entry entry() {
        return new CatalogMachine.Entry(
                new Catalog(
                        Catalog.FORMAT,
                        clusterId,
                        version(),
                        new Table<>(servers),
                        new Table<>(shards),
                        new Table<>(deployments),
                        new Table<>(settings)),
                definitions);
    }
}
