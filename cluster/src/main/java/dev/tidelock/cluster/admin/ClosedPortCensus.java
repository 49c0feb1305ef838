package dev.tidelock.cluster.admin;

import dev.tidelock.cluster.api.Inspect;
import dev.tidelock.cluster.api.Port;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.control.deploy.KeptOutcomes;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.shard.route.LeaderCalls;
import dev.tidelock.engine.KeptClient;
import dev.tidelock.keys.PartitionNames;
import dev.tidelock.model.Connector;
import dev.tidelock.net.Levels;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The outcomes at closed ports that {@code inspect} shows for one name. The first partition that runs also shows those of the
 * partitions that do not, so that each is shown once.
 */
final class ClosedPortCensus {
    private static final Duration PATIENCE = Duration.ofSeconds(2);

    final List<Inspect.PortClients> ports = new ArrayList<>();

    /** In words. */
    final List<String> unreachable = new ArrayList<>();

    private final String name;
    private final boolean runs;

    ClosedPortCensus(Catalog catalog, String name, Calls calls, LeaderCalls leaders) {
        this.name = name;
        String whole = PartitionNames.wholeOf(name);
        Deployment first = catalog.deployments().firstPartition(whole);
        runs = catalog.deployed(name) != null || (name.equals(whole) && first != null);
        boolean forAll = name.equals(first == null ? whole : first.name());
        List<String> rows = KeptOutcomes.rows(catalog, forAll ? whole : name).stream()
                .filter(row -> row.name().equals(name) || (forAll && row.isStopped()))
                .map(Deployment::name)
                .toList();
        Map<String, List<KeptOutcomes>> answers = calls.answers(
                rows,
                row -> KeptOutcomes.at(
                        Objects.requireNonNull(catalog.deployments().get(row)), null, leaders, PATIENCE));
        Map<Port, List<Inspect.Client>> clients = new LinkedHashMap<>();
        answers.values()
                .forEach(all -> all.forEach(kept -> clients.computeIfAbsent(kept.port(), _ -> new ArrayList<>())
                        .add(show(kept.client()))));
        clients.forEach((port, own) -> ports.add(new Inspect.PortClients(port.name(), port.operation(), own)));
        // A server of release 0.6.0 does not know the question.
        if (catalog.level() >= Levels.FOURTH) {
            rows.stream()
                    .filter(row -> !answers.containsKey(row))
                    .forEach(row -> unreachable.add("the closed ports of " + row));
        }
    }

    /** Whether nothing runs under the name, and yet it may have something to show. */
    boolean isAllThatIsLeft() {
        return !runs && !(ports.isEmpty() && unreachable.isEmpty());
    }

    Inspect.Reply alone(boolean unconfirmed) {
        var letters = new Inspect.BufferContent(Connector.DEAD_LETTER, 0L, 0, List.of(), null, null, null, null);
        return new Inspect.Reply(
                name, List.of(), List.of(), letters, List.of(), ports, unreachable, unconfirmed, null, null);
    }

    private static Inspect.Client show(KeptClient client) {
        return new Inspect.Client(client.client(), client.done(), client.nextSeq(), 0, 0, client.keptBytes());
    }
}
