package dev.tidelock.cluster.control.rollout;

import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.catalog.Definition;
import dev.tidelock.cluster.catalog.Deploying;
import dev.tidelock.cluster.catalog.Deploying.Abandoning;
import dev.tidelock.cluster.catalog.Deploying.Installing;
import dev.tidelock.cluster.catalog.Deploying.Starting;
import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.catalog.Fetching.Fetch;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.cluster.catalog.Refusal;
import dev.tidelock.cluster.catalog.State;
import dev.tidelock.cluster.catalog.Undeploying;
import dev.tidelock.cluster.control.carry.Consignments;
import dev.tidelock.cluster.control.carry.Found;
import dev.tidelock.cluster.rpc.Deadline;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.cluster.shard.order.Orders;
import dev.tidelock.cluster.shard.query.HistoryQueries;
import dev.tidelock.cluster.shard.query.Queries;
import dev.tidelock.engine.Portion;
import dev.tidelock.model.Recording;
import dev.tidelock.net.Levels;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Does one state of a {@linkplain Deploying deploy}, and returns the next row. */
record Installation(RolloutRow row, PartOrders orders, Capacity capacity, ChunkFetch chunks) {
    private static final Duration TWIN_POLL = Duration.ofMillis(10);

    Deployment next(Deploying state) {
        return switch (state) {
            case Installing installing ->
                row.in(row.hasDefinition(state.layout()) ? install(installing) : salvage(installing));
            case Starting starting -> start(starting);
            case Abandoning abandoning -> abandon(abandoning);
        };
    }

    private State install(Installing state) {
        Layout layout = state.layout();
        Layout earlier = state.earlier();
        Deployment twin = awaitTwin(state);
        var legacy = new Legacy(earlier, twin == null ? null : twin.layout(), orders::count);
        if (legacy.whyNotFromTwin(row.name(), row.level()) != null) {
            // Only release 0.6.0 begins such an install, and the other partitions cannot go back.
            legacy = new Legacy(earlier, null, orders::count);
        }
        List<Layout> sources = legacy.sources.isEmpty() ? List.of(layout) : legacy.sources;
        boolean redivided = state.repartitioned() || legacy.isFromTwin();
        Definition definition = row.definition(layout);
        Consignments consignments = legacy.consignTo(definition);
        try {
            legacy.requireFit(row.name(), definition);
            reserve(consignments, sources, redivided);
            definition.plan().parts().forEach(TrialInstall::requireInstallable);
        } catch (ClusterException e) {
            if (e.kind() != ClusterException.Kind.REFUSED) {
                throw e;
            }
            return new Abandoning(layout, earlier, Refusal.of(e));
        }
        keepSteps(legacy, definition.plan().settings().history());
        orders.install(layout, definition, Portion.ALL, sources.getFirst(), consignments);
        if (redivided && !legacy.stocks.isEmpty()) {
            orders.give(layout, Orders.END_GENERATIONS);
        }
        return new Starting(layout.withClosedPorts(consignments.closedPorts()), earlier, Fetch.BEGUN);
    }

    /** The {@linkplain Legacy twin} that ran last, once that has withdrawn its saved requests. */
    private @Nullable Deployment awaitTwin(Deploying state) {
        for (Deadline deadline = Deadline.after(PartOrders.PATIENCE); !deadline.passed(); Waiting.sleep(TWIN_POLL)) {
            Deployment twin = Legacy.twinOf(row.catalog(), row.name(), state.earlier());
            if (twin == null || !(twin.state() instanceof Undeploying)) {
                return twin != null && twin.isStopped() ? twin : null;
            }
        }
        throw Waiting.unavailable("the connector that it replaces has yet to stop");
    }

    /** A new division was given room before it began. If that has gone since, the other partitions cannot go back, so this one waits. */
    private void reserve(Consignments consignments, List<Layout> sources, boolean redivided) {
        try {
            capacity.reserve(consignments, sources);
        } catch (ClusterException e) {
            throw redivided && e.kind() == ClusterException.Kind.REFUSED
                    ? Waiting.unavailable(String.valueOf(e.getMessage()))
                    : e;
        }
    }

    /** A part that has ended drops its steps at their time, and its heir keeps them no longer. So it gets the new time first. */
    private void keepSteps(Legacy legacy, @Nullable Recording recording) {
        for (Found found : legacy.stocks) {
            if (recording != null && found.stock().isHistory()) {
                var part = new Queries.PartOf(
                        found.shard(), legacy.sources.getFirst().id());
                var _ = orders.call(
                        found.shard(), HistoryQueries.KEEP, new HistoryQueries.Keep(part, recording.keepMs()));
            }
        }
    }

    /** The catalog has lost the definition, so only the shards know how far it got. */
    private State salvage(Installing state) {
        return orders.give(state.layout(), Orders.LOOK).stream().allMatch(Orders.Held::hasStarted)
                ? new Starting(state.layout(), state.earlier(), Fetch.BEGUN)
                : new Abandoning(state.layout(), state.earlier(), Refusal.of(Refusals.lostDefinition()));
    }

    private Deployment start(Starting state) {
        Layout earlier = state.earlier();
        Deployment twin = awaitTwin(state);
        if (twin != null && row.level() >= Levels.FOURTH) {
            row.writeStopped(twin, Legacy.handedOn(twin.layout()));
        }
        List<Integer> sources = Stream.concat(
                        Stream.ofNullable(earlier), Stream.ofNullable(twin).map(Deployment::layout))
                .flatMap(source -> source.shards().stream())
                .toList();
        if (sources.isEmpty()) {
            orders.give(state.layout(), Orders.THAW);
        } else {
            chunks.await(state, sources, state.layout().shards());
        }
        if (earlier != null) {
            orders.give(earlier, Orders.REMOVE);
        }
        return chunks.after(state);
    }

    private Deployment abandon(Abandoning state) {
        orders.give(state.layout(), Orders.REMOVE);
        return row.in(State.Stopped.after(Objects.requireNonNullElse(state.earlier(), state.layout()), 0));
    }
}
