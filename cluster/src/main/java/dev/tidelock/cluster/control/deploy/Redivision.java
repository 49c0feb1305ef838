package dev.tidelock.cluster.control.deploy;

import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.control.carry.Difference;
import dev.tidelock.cluster.control.carry.Found;
import dev.tidelock.cluster.control.rollout.Refusals;
import dev.tidelock.cluster.control.rollout.Removal;
import dev.tidelock.cluster.control.rollout.Rollouts;
import dev.tidelock.cluster.shard.order.Exports;
import dev.tidelock.keys.PartitionNames;
import dev.tidelock.model.Connector;
import dev.tidelock.model.Operation;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** What forbids another count or key for a connector's partitions, which all start afresh but for their clients' outcomes. */
final class Redivision {
    private final Rollouts rollouts;
    private final Set<String> staying;
    private final Set<String> outputs;

    /** @param names of the partitions that are to run the connector */
    Redivision(Rollouts rollouts, List<String> names, Connector connector) {
        this.rollouts = rollouts;
        staying = Set.copyOf(names);
        outputs = connector.ports().stream()
                .filter(port -> port.operation() == Operation.TAKE)
                .map(Connector.Port::name)
                .collect(Collectors.toSet());
    }

    boolean keeps(Deployment row) {
        return staying.contains(row.name());
    }

    void require(Deployment row, List<Found> stocks) {
        String name = row.name();
        Removal.requireEmpty(
                name,
                row.layout(),
                stocks,
                "the partitions and their key change only while none holds an item, so take or purge them first");
        List<Exports.Readers> parts = rollouts.readers(name, row.layout());
        List<String> logs =
                parts.stream().flatMap(part -> part.usedLogs().stream()).toList();
        if (!logs.isEmpty()) {
            throw Refusals.of(
                    name + " has logs whose offsets and subscribers belong to its present keys",
                    logs,
                    "to end those, `undeploy` " + PartitionNames.wholeOf(name) + " first");
        }
        requireCollected(row, parts, "let those readers finish, or `collect` their items");
    }

    /** One that is deployed again is judged by its install, as after any undeploy. */
    void requireIfUndeployed(Deployment row) {
        if (row.isStopped() && !row.keepsNothing() && !keeps(row)) {
            requireCollected(
                    row,
                    rollouts.readers(row.name(), row.layout()),
                    "deploy it with the partitions that it had until those readers have finished, or drop the items with `undeploy "
                            + row.name() + " --forget --force`");
        }
    }

    /** Such a reader would not look there again. */
    private void requireCollected(Deployment row, List<Exports.Readers> parts, String advice) {
        String name = row.name();
        List<String> left = parts.stream()
                .flatMap(part -> part.uncollected().stream())
                .filter(reader -> !keeps(row) || !outputs.contains(reader.port()))
                .map(reader -> reader.client() + " has not said done for " + Difference.items(reader.items()) + " at "
                        + name + "/" + reader.port())
                .toList();
        if (!left.isEmpty()) {
            throw Refusals.of(name + " has undelivered items at ports that would go", left, advice);
        }
    }
}
