package dev.tidelock.cluster.control.deploy;

import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.api.Collect;
import dev.tidelock.cluster.api.Port;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.control.term.CatalogWriter;
import dev.tidelock.cluster.shard.query.ClosedPortQueries;
import dev.tidelock.cluster.shard.route.LeaderCalls;
import dev.tidelock.keys.PartitionNames;
import dev.tidelock.model.Operation;
import dev.tidelock.net.Levels;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;

/** Answers `collect` at the catalog's leader, where no deploy can be handing the same outcomes on. */
public record Collects(CatalogWriter writer, Deployer deployer, LeaderCalls leaders) {
    private static final Duration PATIENCE = Duration.ofSeconds(10);
    private static final Comparator<Port> IN_ORDER = Comparator.<Port>comparingInt(
                    port -> PartitionNames.indexOf(port.name()))
            .thenComparing(Port::operation);

    /** The rows that may have outcomes at that closed port, in the order of their partitions. */
    public static List<Deployment> rows(Catalog catalog, String address) {
        int slash = address.indexOf('/');
        if (slash < 0) {
            throw new ClusterException(ClusterException.Kind.BAD_REQUEST, "a port is written as CONNECTOR/PORT");
        }
        return KeptOutcomes.rows(catalog, address.substring(0, slash)).stream()
                .filter(row -> row.layout().closedPort(address.substring(slash + 1), null) != null)
                .sorted(Comparator.comparingInt(row -> PartitionNames.indexOf(row.name())))
                .toList();
    }

    public Collect.Reply collect(Collect request) {
        Collect.Place after = request.after();
        for (Deployment row : rows(writer.committed(), request.port())) {
            if (after == null || PartitionNames.indexOf(row.name()) >= PartitionNames.indexOf(after.port())) {
                Collect.Reply page = deployer.whenSettled(row.name(), () -> collectAt(row.name(), request));
                if (page.last() != null) {
                    return page;
                }
            }
        }
        return Collect.Reply.END;
    }

    private Collect.Reply collectAt(String name, Collect request) {
        Deployment row = writer.committed().deployments().get(name);
        Collect.Place after = request.after();
        String port = request.port().substring(request.port().indexOf('/') + 1);
        List<KeptOutcomes> all = row == null
                ? List.of()
                : KeptOutcomes.at(row, request.client(), leaders, PATIENCE).stream()
                        .filter(kept -> kept.client().port().equals(port))
                        .sorted(Comparator.comparing(KeptOutcomes::port, IN_ORDER))
                        .toList();
        for (KeptOutcomes kept : all) {
            int order = after == null ? 1 : IN_ORDER.compare(kept.port(), new Port(after.port(), after.operation()));
            long reached = kept.client().done();
            if (after != null && order == 0 && after.seq() > reached) {
                reached = after.seq();
                if (request.done()) {
                    release(kept, reached);
                }
            }
            if (order >= 0 && reached + 1 < kept.client().nextSeq()) {
                return read(kept, reached);
            }
        }
        return Collect.Reply.END;
    }

    private void release(KeptOutcomes kept, long seq) {
        if (writer.committed().level() < Levels.FOURTH) {
            throw new ClusterException(
                    ClusterException.Kind.REFUSED,
                    kept.port().name()
                            + " no longer runs, and keeps its outcomes until `tidelock upgrade --finish`; --keep prints them all");
        }
        var _ = leaders.call(
                kept.part().shard(),
                ClosedPortQueries.RELEASE,
                new ClosedPortQueries.Outcomes(kept.part(), kept.client(), seq),
                PATIENCE);
    }

    private Collect.Reply read(KeptOutcomes kept, long afterSeq) {
        ClosedPortQueries.Page page = kept.client().operation() == Operation.PUT
                ? new ClosedPortQueries.Page(List.of(), kept.client().nextSeq() - 1)
                : leaders.call(
                        kept.part().shard(),
                        ClosedPortQueries.READ,
                        new ClosedPortQueries.Outcomes(kept.part(), kept.client(), afterSeq),
                        PATIENCE);
        return new Collect.Reply(
                page.takes(),
                page.lastSeq() - afterSeq,
                new Collect.Place(kept.port().name(), kept.port().operation(), page.lastSeq()));
    }
}
