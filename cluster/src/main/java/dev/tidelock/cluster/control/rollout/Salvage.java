package dev.tidelock.cluster.control.rollout;

import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.catalog.Changing;
import dev.tidelock.cluster.catalog.Fetching.Fetch;
import dev.tidelock.cluster.catalog.Heirs;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.cluster.catalog.Refusal;
import dev.tidelock.cluster.catalog.State;
import dev.tidelock.cluster.shard.order.Orders;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends an attempt at a change that cannot be finished as it was begun. A catalog that was put back may know less than its shards,
 * so they are asked how far it got. It goes back unless the new parts have taken over, and then it goes on if they are whole.
 */
record Salvage(RolloutRow row, PartOrders orders) {
    private static final Logger LOG = LoggerFactory.getLogger(Salvage.class);

    /** Empties the new parts, so that the change is decided again and they are filled from the old ones. */
    State beginAfresh(Changing change, String cause) {
        return end(change, cause, new Changing.Freezing(change.old(), change.next()));
    }

    /** Lets the old parts go on. {@code mismatch} is as in {@link State.Running}. */
    State callOff(Changing change, ClusterException cause, @Nullable String mismatch) {
        return end(
                change,
                String.valueOf(cause.getMessage()),
                new State.Resuming(change.old(), Refusal.of(cause), mismatch));
    }

    private State end(Changing change, String cause, State back) {
        List<Orders.Held> parts = orders.give(change.next(), Orders.LOOK);
        Heirs heirs = change instanceof Changing.Filling filling ? filling.heirs() : null;
        boolean whole = parts.stream().allMatch(part -> part.hasStarted() || part.isStocked())
                && (heirs == null || mismatches(heirs, parts).isEmpty());
        if (whole && (parts.stream().anyMatch(Orders.Held::hasStarted) || hasLostPart(change.old()))) {
            return new Changing.Switching(change.old(), change.next(), Fetch.BEGUN);
        }
        // What has fired cannot be taken back.
        if (parts.stream().anyMatch(Orders.Held::runs)) {
            return new Changing.Stranded(
                    change,
                    "only some of its parts have changed, and " + cause
                            + ". Put back a later backup, or use `undeploy --force`");
        }
        LOG.warn("Removing the new parts of {}: {}", row.name(), cause);
        // The row still says that they are to be filled, so a later leader may do that before this order arrives.
        orders.at(row.interimStamp()).give(change.next(), Orders.REMOVE);
        return back;
    }

    /** A part that has started was checked in a history that the catalog has lost. A server of 0.5.0 does not say what one holds. */
    static List<String> mismatches(Heirs heirs, List<Orders.Held> parts) {
        return heirs.mismatches(
                parts.stream().flatMap(part -> part.stock().stream()).toList());
    }

    /** The new parts then have the only copy of its items. */
    private boolean hasLostPart(Layout old) {
        return !orders.give(old, Orders.LOOK).stream().allMatch(Orders.Held::hasStarted);
    }
}
