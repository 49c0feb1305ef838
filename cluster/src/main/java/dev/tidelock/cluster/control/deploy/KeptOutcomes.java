package dev.tidelock.cluster.control.deploy;

import dev.tidelock.cluster.api.Port;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.cluster.shard.query.ClosedPortQueries;
import dev.tidelock.cluster.shard.query.Queries;
import dev.tidelock.cluster.shard.route.LeaderCalls;
import dev.tidelock.engine.KeptClient;
import dev.tidelock.engine.Stock;
import dev.tidelock.model.Operation;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The outcomes that one client has at a closed port of a row, and the part that keeps them. */
public record KeptOutcomes(String connector, Queries.PartOf part, KeptClient client) {
    /** The rows under the name that have closed ports, with those of its partitions that run. */
    public static List<Deployment> rows(Catalog catalog, String name) {
        return catalog.deployments().family(name).stream()
                .filter(row -> !shards(row).isEmpty())
                .toList();
    }

    /**
     * Throws if a shard does not answer.
     *
     * @param name null for those of all clients
     */
    public static List<KeptOutcomes> at(Deployment row, @Nullable String name, LeaderCalls leaders, Duration patience) {
        return shards(row).stream()
                .map(shard -> new Queries.PartOf(shard, row.layout().id()))
                .flatMap(part -> leaders
                        .call(part.shard(), ClosedPortQueries.LIST, new ClosedPortQueries.Listing(part, name), patience)
                        .all()
                        .stream()
                        .filter(client -> client.operation() == Operation.PUT
                                || !row.layout().hasHandedOn(client.port()))
                        .map(client -> new KeptOutcomes(row.name(), part, client)))
                .toList();
    }

    private static List<Integer> shards(Deployment row) {
        String history = Layout.ClosedPort.key(Stock.HISTORY, Operation.TAKE);
        return row.layout().closedPorts().entrySet().stream()
                .filter(port ->
                        !port.getKey().equals(history) && !port.getValue().handedOn())
                .map(port -> port.getValue().shard())
                .distinct()
                .toList();
    }

    /** Its name has its connector's. */
    public Port port() {
        return Port.of(connector + "/" + client.port(), client.operation());
    }
}
