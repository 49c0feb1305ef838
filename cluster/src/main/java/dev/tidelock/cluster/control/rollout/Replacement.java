package dev.tidelock.cluster.control.rollout;

import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.catalog.Changing;
import dev.tidelock.cluster.catalog.Changing.Filling;
import dev.tidelock.cluster.catalog.Changing.Freezing;
import dev.tidelock.cluster.catalog.Changing.Stranded;
import dev.tidelock.cluster.catalog.Changing.Switching;
import dev.tidelock.cluster.catalog.Definition;
import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.catalog.Fetching.Fetch;
import dev.tidelock.cluster.catalog.Heirs;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.cluster.catalog.Refusal;
import dev.tidelock.cluster.catalog.State;
import dev.tidelock.cluster.control.carry.Comparison;
import dev.tidelock.cluster.control.carry.Consignments;
import dev.tidelock.cluster.control.carry.Found;
import dev.tidelock.cluster.control.carry.Inheritance;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.cluster.shard.order.Orders;
import dev.tidelock.cluster.shard.query.PartPorts;
import dev.tidelock.cluster.shard.query.Queries;
import dev.tidelock.engine.Portion;
import dev.tidelock.net.Levels;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Does one state of a {@linkplain Changing change}, and returns the next row. Only {@link #decide} judges where items go. The rest
 * follows its {@link Heirs}.
 */
record Replacement(
        RolloutRow row,
        PartOrders orders,
        Capacity capacity,
        Standstill standstill,
        ChunkFetch chunks,
        Salvage salvage) {
    Deployment next(Changing state) {
        return switch (state) {
            case Stranded stranded -> next(stranded.at());
            case Switching switching -> switchOver(switching);
            case Freezing _, Filling _
            when !row.hasDefinition(state.next()) -> row.in(salvage.callOff(state, Refusals.lostDefinition(), null));
            case Freezing freezing -> standstill.orResume(freezing.old(), () -> decide(freezing));
            case Filling filling -> row.in(fill(filling));
        };
    }

    private Deployment decide(Freezing change) {
        Layout old = change.old();
        // All that needs no count of the items is done while the connector still runs.
        Definition after = row.definition(change.next());
        after.plan().parts().forEach(TrialInstall::requireInstallable);
        var comparison = new Comparison(row.oldDefinition(change, after), after);
        // Once it is being filled, the connector would stand still for as long as a new shard has no leader.
        capacity.requireShards(change.next());
        row.keepGroundwork(change.next(), after, row.level() < Levels.TYPED ? Map.of() : orders.sendAhead(after));
        beginSaving(change);
        List<Found> stocks = standstill.reach(old, "");
        var inheritance = new Inheritance(stocks, old, comparison);
        if (!inheritance.losses().isEmpty()) {
            ClusterException refusal = Refusals.unsafe(row.name(), inheritance.losses());
            return row.in(new State.Resuming(inheritance.refused(old), Refusal.of(refusal)));
        }
        Refusals.requireUncontested(row.name(), inheritance, row.level());
        Heirs heirs = inheritance.heirs();
        capacity.reserve(new Consignments(heirs, stocks, after), List.of(old));
        return row.endedBy(
                new Filling(old, change.next().withLineage(inheritance.lineage()), heirs), orders.countSteps(old));
    }

    /** Otherwise a failover could erase a request during the change, and a new lossy or priority then pass it over. */
    private void beginSaving(Freezing change) {
        Set<String> saving = savingPorts(ports(change.next()));
        if (row.level() >= Levels.TYPED
                && !saving.isEmpty()
                && !savingPorts(ports(change.old())).containsAll(saving)) {
            orders.give(change.old(), Orders.BEGIN_SAVING, target -> new Orders.BeginSaving(target, saving));
        }
    }

    private static Set<String> savingPorts(List<PartPorts> parts) {
        return parts.stream().flatMap(part -> part.saving().stream()).collect(Collectors.toSet());
    }

    private State fill(Filling change) {
        Heirs heirs = change.heirs();
        if (heirs == null) {
            return salvage.beginAfresh(change, "the leader that began it did not log where its items go");
        }
        List<Found> stocks = orders.count(change.old());
        if (!heirs.describe(Found.stocks(stocks))) {
            return salvage.beginAfresh(change, "its old parts no longer hold what was counted");
        }
        Definition after = row.definition(change.next());
        var consignments = new Consignments(heirs, stocks, after);
        try {
            // Heaps may have shrunk since it was decided.
            capacity.requireHandover(consignments, change.old());
        } catch (ClusterException e) {
            if (e.kind() != ClusterException.Kind.REFUSED) {
                throw e;
            }
            return salvage.callOff(change, e, null);
        }
        orders.install(change.next(), after, row.tickets(change.next()), Portion.STOCK, change.old(), consignments);
        List<Orders.Held> parts = orders.give(change.next(), Orders.LOOK);
        if (parts.stream().anyMatch(Orders.Held::isMissing)) {
            throw Waiting.unavailable("a shard has lost its new part");
        }
        List<String> mismatches = Salvage.mismatches(heirs, parts);
        if (!mismatches.isEmpty()) {
            ClusterException refusal = Refusals.of(
                    "the change to " + row.name()
                            + " was called off, since its new parts did not hold what was decided",
                    mismatches,
                    "it runs as before, with all its items. `deploy` it again, changed or not");
            return salvage.callOff(change, refusal, refusal.getMessage());
        }
        return new Switching(change.old(), change.next().withClosedPorts(consignments.closedPorts()), Fetch.BEGUN);
    }

    /** No new part fires before all have their clients, so none can pass over a request that an old part has saved. */
    private Deployment switchOver(Switching change) {
        Layout old = change.old();
        Layout next = change.next();
        Consignments clients = closePorts(old, ports(next));
        if (!next.closedPorts().keySet().containsAll(clients.closedPorts().keySet())) {
            // A port that goes has had its first client since the stock was counted.
            return row.in(new Switching(old, next.withClosedPorts(clients.closedPorts()), change.fetch()));
        }
        orders.passClients(next, old, clients);
        new RedirectedStreams(orders.calls(), orders.leaders()).await(old, next);
        chunks.await(change, old.shards(), next.shards());
        orders.give(old, Orders.REMOVE);
        return chunks.after(change);
    }

    /** A recovered catalog may lack the definition, but each new part has its own. */
    private List<PartPorts> ports(Layout layout) {
        Definition definition = row.findDefinition(layout);
        return definition == null
                ? orders.ask(layout, Queries.PORTS)
                : definition.plan().parts().stream().map(PartPorts::of).toList();
    }

    private Consignments closePorts(Layout old, List<PartPorts> after) {
        return new Consignments(orders.freeze(old, old.portShards(), savingPorts(after)), after);
    }
}
