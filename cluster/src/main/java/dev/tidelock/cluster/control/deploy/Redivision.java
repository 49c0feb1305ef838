package dev.tidelock.cluster.control.deploy;

import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.control.carry.Found;
import dev.tidelock.cluster.control.carry.Losses;
import dev.tidelock.cluster.control.rollout.Refusals;
import dev.tidelock.cluster.control.rollout.Removal;
import dev.tidelock.keys.PartitionNames;
import java.util.List;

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
}
