package dev.tidelock.cluster.shard.loss;

import com.google.common.hash.HashCode;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.CatalogView;
import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.catalog.RestoreMark;
import dev.tidelock.cluster.catalog.SetAsideCopy;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.cluster.shard.state.ShardMachine;
import dev.tidelock.engine.StoredPart;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Compares a shard with what the catalog says that it holds. Only that can show a loss that all its copies share. */
public final class Losses {
    private static final int NAMES_SHOWN = 5;

    private Losses() {}

    /**
     * Whether copies that are all empty may have lost something, and so must not found the shard.
     *
     * @param stored the shards that have files on this server
     */
    public static boolean mayHaveHeldData(int shard, CatalogView view, Set<Integer> stored) {
        if (shard == Shard.CATALOG) {
            return view.known() || stored.stream().anyMatch(other -> other != Shard.CATALOG);
        }
        return !view.confirmed()
                || view.get()
                        .deployments()
                        .on(shard)
                        .map(row -> row.state().installed())
                        .anyMatch(layout -> layout != null && layout.shards().contains(shard));
    }

    /** What the catalog knows of a loss that no operator has accepted, in words that follow "since". */
    public static Optional<String> knownToCatalog(int shard, ShardMachine.Holdings holdings, Catalog catalog) {
        return rolledBack(shard, holdings, catalog)
                .filter(connector -> !isAccepted(shard, connector, catalog))
                .findFirst()
                .or(() -> Optional.of("it").filter(_ -> Recoveries.isLost(shard, holdings, catalog)))
                .map(name -> "the catalog knows of a later state of " + name);
    }

    public static String knownToNeighbour(String connector) {
        return "a neighbouring shard knows of a later state of " + connector;
    }

    static String knownToFormerCopy(SetAsideCopy copy) {
        return "its former copy on " + copy.server() + " knows of saved records that it lacks";
    }

    /** The connectors about which the shard has missed an order that the catalog has seen it obey. */
    private static Stream<String> rolledBack(int shard, ShardMachine.Holdings holdings, Catalog catalog) {
        return Stream.concat(
                // A part that was lost at a recovery stays so through later orders, which the shard has not missed.
                lost(shard, holdings, catalog).stream()
                        .filter(name -> catalog.requireDeployed(name).layout().id()
                                > Math.min(
                                        holdings.lastOrder(name),
                                        catalog.history().recoveredAt(shard))),
                Strays.missedOrders(shard, holdings, catalog).stream()
                        .filter(order -> order.action() != Strays.Action.RETIRE)
                        // Of a part that a recovered catalog never knew, the shard has missed nothing.
                        .filter(order -> wasKnown(order.part().deployment(), catalog)
                                || order.part().deployment() > catalog.history().recoveredAt(Shard.CATALOG))
                        .map(order -> order.part().connector()));
    }

    /** A restored deployment is named by a version of the cluster that it came from. */
    private static boolean wasKnown(long deployment, Catalog catalog) {
        return catalog.history().contains(deployment) || deployment < RestoreMark.stampIn(catalog);
    }

    /** Whether an operator has had the shard go on since the connector last changed. */
    private static boolean isAccepted(int shard, String connector, Catalog catalog) {
        return catalog.history().recoveredAt(shard)
                >= Math.max(1, catalog.deployments().stamp(connector));
    }

    /** For a shard's leader: what it waits for, or null if it has the parts that should run there and none that is newer. */
    public static @Nullable String waitingFor(int shard, ShardMachine.Holdings holdings, Catalog catalog) {
        if (RestoreMark.isUnfinished(catalog)) {
            return "a restore to finish; if it was interrupted, run it again, or use `restore --abandon`";
        }
        Set<String> unknown = new TreeSet<>();
        for (StoredPart part : holdings.partsInQuestion(catalog)) {
            String name = part.connector();
            Deployment deployment = catalog.deployments().get(name);
            if (part.state() == StoredPart.State.IDLE || holdings.lastOrder(name) > catalog.version()) {
                continue;
            }
            if (deployment == null
                    || (deployment.isSettled()
                            && !deployment.shouldRun(shard, part)
                            && !Strays.isSuperseded(part, deployment))) {
                unknown.add(name);
            }
        }
        if (!unknown.isEmpty()) {
            return "an operator to put back a later catalog, since this one has lost track of " + names(unknown)
                    + "; or to undeploy what it lists of them and deploy them again, which gives up what they hold";
        }
        List<String> lost = lost(shard, holdings, catalog);
        return lost.isEmpty()
                ? null
                : "an operator to undeploy " + names(lost)
                        + ", whose state on this shard is lost (with --force, if need be)";
    }

    /** The connectors of which a part should run on the shard, and is not there. */
    public static List<String> lost(int shard, ShardMachine.Holdings holdings, Catalog catalog) {
        return holdings.held().differingFrom(catalog).stream()
                .flatMap(name -> Stream.ofNullable(catalog.deployments().get(name)))
                .filter(deployment -> deployment.isRunning()
                        && deployment.layout().shards().contains(shard)
                        && holdings.held().of(deployment.name()).stream()
                                .noneMatch(part ->
                                        part.state() != StoredPart.State.IDLE && deployment.shouldRun(shard, part))
                        // An order that the view does not know of yet may have removed a part.
                        && holdings.lastOrder(deployment.name()) <= catalog.version())
                .map(Deployment::name)
                .toList();
    }

    public static String waitingForOutOfStep(List<String> connectors) {
        return "the other shard of " + names(connectors) + " to be recovered, since a buffer's halves disagree";
    }

    private static String names(Collection<String> all) {
        String more = all.size() > NAMES_SHOWN ? " and " + (all.size() - NAMES_SHOWN) + " more" : "";
        return all.stream().limit(NAMES_SHOWN).collect(Collectors.joining(", ")) + more;
    }

    /** For {@code holders}, see {@link dev.tidelock.engine.ShardState#holdersOf}. */
    public static String waitingForChunks(int shard, Set<HashCode> lost, List<String> holders) {
        return ("an operator, since no server that answers has %d of its chunks, such as %s. Takes stop at the gap in %s."
                        + " Put the files back on any copy, or `purge` the buffer")
                .formatted(lost.size(), fileOf(shard, lost.iterator().next()), String.join(", ", holders));
    }

    public static String fileOf(int shard, HashCode chunk) {
        return "groups/%s/data/chunks/%s".formatted(Shard.groupId(shard), chunk);
    }
}
