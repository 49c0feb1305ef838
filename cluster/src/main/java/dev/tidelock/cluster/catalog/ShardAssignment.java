package dev.tidelock.cluster.catalog;

import dev.tidelock.cluster.Server;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Which servers are the home of a shard. More shards on a machine than its cores can run only make batches smaller and
 * keep every JVM cold, so a crowded machine keeps the rest of its servers in reserve until its shards are full.
 */
public final class ShardAssignment {
    /** What one server's threads for the engine, the log, clients and peers can use together. */
    private static final double CORES_PER_SHARD = 3;
    /** In the unit of {@link Layout.PartPlace#load}. */
    private static final long FULL_SHARD_LOAD = 2000;
    /** A machine's shares are rounded, so their sum may fall just short of its cores. */
    private static final double ROUNDING_CORES = 0.2;

    private final Catalog catalog;
    private final Map<String, Long> loadByHome = new HashMap<>();
    private final List<Server> waiting;
    private final Set<String> waitingIds;

    public ShardAssignment(Catalog catalog) {
        this.catalog = catalog;

        for (Shard shard : catalog.dataShards()) {
            if (shard.home() != null && !shard.siteDurable()) {
                loadByHome.put(shard.home(), catalog.deployments().load(shard.id()));
            }
        }
        // A server that is away keeps its place, or each one that came back before it would be given a shard.
        waiting = catalog.members().stream()
                .filter(enrolment -> enrolment.state() != Enrolment.State.DRAINING)
                .collect(Collectors.groupingBy(enrolment -> enrolment.server().machine()))
                .values()
                .stream()
                .flatMap(this::waitingOnMachine)
                .sorted(Server.IN_ORDER)
                .toList();
        waitingIds = waiting.stream().map(Server::id).collect(Collectors.toSet());
    }

    /** The active servers that should have a shard and have none yet, in order. */
    public List<Server> waiting() {
        return waiting;
    }

    public boolean isWaiting(String server) {
        return waitingIds.contains(server);
    }

    /** Whether the server has no shard and needs none. It gets a copy only if no other server is as good a place. */
    public boolean inReserve(String server) {
        return !loadByHome.containsKey(server) && !isWaiting(server);
    }

    private Stream<Server> waitingOnMachine(List<Enrolment> machine) {
        List<Server> servers = machine.stream().map(Enrolment::server).toList();
        long homes = servers.stream()
                .filter(server -> loadByHome.containsKey(server.id()))
                .count();
        List<String> catalogCopies = catalog.copies(Shard.CATALOG);
        // The catalog's servers have a connection to every other, so they are the last to be given more work.
        return machine.stream()
                .filter(enrolment -> enrolment.state() == Enrolment.State.ACTIVE)
                .map(Enrolment::server)
                .filter(server -> !loadByHome.containsKey(server.id()))
                .sorted(Comparator.<Server, Boolean>comparing(server -> catalogCopies.contains(server.id()))
                        .thenComparing(Server.IN_ORDER))
                .limit(Math.max(0, shardsWanted(servers) - homes));
    }

    private long shardsWanted(List<Server> machine) {
        if (!machine.stream().allMatch(Server::sharesMachine)) {
            return machine.size();
        }
        double cores = machine.stream().mapToDouble(Server::cores).sum();
        long load = machine.stream()
                .mapToLong(server -> loadByHome.getOrDefault(server.id(), 0L))
                .sum();
        return Math.max((long) ((cores + ROUNDING_CORES) / CORES_PER_SHARD), load / FULL_SHARD_LOAD + 1);
    }
}
