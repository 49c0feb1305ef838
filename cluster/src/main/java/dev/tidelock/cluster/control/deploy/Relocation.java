package dev.tidelock.cluster.control.deploy;

import static java.util.Objects.requireNonNull;

import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.catalog.Definition;
import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.catalog.Deployment.Stage;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.rpc.Deadline;
import dev.tidelock.cluster.rpc.Method;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.cluster.shard.order.Exports;
import dev.tidelock.cluster.shard.order.MoveOrders;
import dev.tidelock.cluster.shard.order.Orders;
import dev.tidelock.cluster.shard.query.Queries;
import dev.tidelock.cluster.shard.route.LeaderCalls;
import dev.tidelock.engine.Space;
import dev.tidelock.engine.StoredPart;
import dev.tidelock.model.Part;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Gives the orders of one stage of a move, and returns the next stage. The two shards hand the part over by themselves,
 * so no step waits for any of this.
 */
final class Relocation {
    private static final Duration ORDER_PATIENCE = Duration.ofSeconds(10);
    private static final Duration WARMING_PATIENCE = Duration.ofSeconds(30);
    private static final Duration COPYING_PATIENCE = Duration.ofMinutes(2);

    private final Deployment deployment;
    private final Layout layout;
    private final int from;
    private final int to;
    private final long stamp;
    private final Supplier<Definition> definition;
    private final Calls calls;
    private final LeaderCalls leaders;

    Relocation(Deployment deployment, long stamp, Supplier<Definition> definition, Calls calls, LeaderCalls leaders) {
        this.deployment = deployment;
        this.layout = deployment.layout();
        this.from = requireNonNull(deployment.move()).from();
        this.to = deployment.move().to();
        this.stamp = stamp;
        this.definition = definition;
        this.calls = calls;
        this.leaders = leaders;
    }

    /** If this throws, the move should be called off. */
    Deployment move() {
        Layout.PartPlace place = requireNonNull(layout.part(from));
        // This needs no definition, which a catalog that was put back may lack.
        StoredPart there = order(to, Orders.LOOK, target(to)).part();
        if (there != null && there.origin() == place.origin() && there.moves() == place.moves() + 1) {
            return arrived();
        }
        List<Part> parts = definition.get().plan().parts();
        Part part = parts.stream()
                .filter(planned -> planned.shard() == place.origin())
                .findAny()
                .orElseThrow();
        var expect = new MoveOrders.Expect(target(to), part, place.moves() + 1, from);
        if (order(to, MoveOrders.EXPECT, expect)) {
            return arrived();
        }
        // Heaps may have shrunk since the move was recorded.
        Space space = order(from, Exports.SPACE, new Queries.PartOf(from, layout.id()));
        Rollout.requireHandover(deployment.name(), space, _ -> true);
        locate(others(), place, to);
        var send = new MoveOrders.Send(target(from), to);
        boolean busy = order(from, MoveOrders.ANNOUNCE, send);
        Set<Integer> near = layout.parts().stream()
                .filter(other -> place.neighbours().contains(other.shard()))
                .map(Layout.PartPlace::origin)
                .collect(Collectors.toSet());
        List<Part> neighbours =
                parts.stream().filter(planned -> near.contains(planned.shard())).toList();
        calls.all(
                List.of(from, to),
                shard -> leaders.call(
                        shard,
                        MoveOrders.WARM,
                        new MoveOrders.Warm(shard, part, neighbours, busy && shard == to),
                        WARMING_PATIENCE));
        Deadline deadline = Deadline.after(COPYING_PATIENCE);
        while (true) {
            MoveOrders.Progress progress = order(from, MoveOrders.SEND, send);
            // The source may be cut off from a target that has started.
            if (progress == MoveOrders.Progress.ARRIVED || order(to, MoveOrders.EXPECT, expect)) {
                return arrived();
            }
            if (progress == MoveOrders.Progress.GIVEN_UP || deadline.passed()) {
                throw Waiting.unavailable("shard " + to
                        + " did not catch up, reached the limit of its memory, or cannot reach the part's neighbours");
            }
        }
    }

    /** Only the source can say that the part stays. If it has left, the move must be finished. */
    Deployment stay() {
        Deployment onwards = deployment.moving(Stage.MOVING, layout);
        try {
            if (!order(from, MoveOrders.KEEP, target(from))) {
                return onwards;
            }
        } catch (ClusterException silent) {
            // The target may run it already, and then needs nothing more of the source.
            if (Waiting.stopping()) {
                throw silent;
            }
            return onwards;
        }
        Layout.PartPlace place = requireNonNull(layout.part(from));
        if (!order(to, MoveOrders.TURN_AWAY, new MoveOrders.TurnAway(target(to), place.origin(), place.moves() + 1))) {
            return arrived();
        }
        locate(others(), place, from);
        return deployment.at(Stage.RUNNING);
    }

    /** @param awaitChunks gets the source and the target, and returns once the target no longer needs the source's files */
    Deployment settle(BiConsumer<Integer, Integer> awaitChunks) {
        Layout.PartPlace place = requireNonNull(layout.part(to));
        locate(layout.shards(), place, to);
        awaitChunks.accept(from, to);
        // A catalog that was put back does not know what has come to the source since.
        StoredPart left = order(from, Orders.LOOK, target(from)).part();
        if (left == null || (left.origin() == place.origin() && left.moves() <= place.moves())) {
            order(from, Orders.REMOVE, target(from));
        }
        return deployment.at(Stage.RUNNING);
    }

    private Deployment arrived() {
        return deployment.moving(Stage.SETTLING, layout.moved(from, to));
    }

    private List<Integer> others() {
        return layout.shards().stream().filter(shard -> shard != from).toList();
    }

    private void locate(List<Integer> shards, Layout.PartPlace part, int next) {
        calls.all(
                shards,
                shard -> order(
                        shard,
                        MoveOrders.LOCATE,
                        new MoveOrders.Locate(target(shard), part.origin(), part.moves(), part.shard(), next)));
    }

    private <Q, R> R order(int shard, Method<Q, R> method, Q request) {
        return leaders.call(shard, method, request, ORDER_PATIENCE);
    }

    private Orders.Target target(int shard) {
        return new Orders.Target(shard, deployment.name(), layout.id(), stamp);
    }
}
