package dev.tidelock.cluster.control.deploy;

import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.cluster.control.carry.Found;
import dev.tidelock.cluster.control.carry.Losses;
import dev.tidelock.cluster.control.rollout.Refusals;
import dev.tidelock.cluster.control.rollout.Removal;
import dev.tidelock.keys.PartitionNames;
import dev.tidelock.model.Connector;
import dev.tidelock.model.Operation;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** What forbids another count or key for a connector's partitions, which all start afresh but for their clients' outcomes. */
final class Redivision {
    private Redivision() {}

    /** A reader would not look again at a partition that goes, and would get a key's later items first from another. */
    static void require(Deployment row, List<Found> stocks) {
        String name = row.name();
        String whole = PartitionNames.wholeOf(name);
        var losses = new Losses(Found.stocks(stocks), row.layout());
        Removal.requireEmpty(
                name,
                losses,
                "the partitions and their key change only while none holds an item, so take or purge them first",
                "to end it, first run `undeploy " + whole + " --force`");
        if (!losses.unacknowledged(name).isEmpty()) {
            throw Refusals.of(
                    name + " has undelivered items that readers have taken ahead",
                    losses.unacknowledged(name),
                    (row.isStopped() ? "" : "let those readers finish, or ") + "get the items with `collect " + whole
                            + "/PORT --client NAME`");
        }
    }

    /** Before level 4, only a port that runs can mark its writers' numbers as those of an earlier division. At another, a replay would go by them. */
    static void requirePutPorts(Deployment row, Connector next) {
        Set<String> missing = new TreeSet<>(row.layout().closedPorts().keySet());
        row.layout().ports().forEach((name, port) -> missing.add(Layout.ClosedPort.key(name, port.operation())));
        next.ports().forEach(port -> missing.remove(Layout.ClosedPort.key(port.name(), port.operation())));
        String ofPuts = Layout.ClosedPort.key("", Operation.PUT);
        List<String> ports = missing.stream()
                .filter(key -> key.startsWith(ofPuts))
                .map(key -> "port " + key.substring(ofPuts.length()))
                .toList();
        if (!ports.isEmpty()) {
            throw Refusals.of(
                    row.name() + " keeps its writers' numbers at ports that the new partitions lack",
                    ports,
                    "first run `tidelock upgrade --finish`");
        }
    }
}
