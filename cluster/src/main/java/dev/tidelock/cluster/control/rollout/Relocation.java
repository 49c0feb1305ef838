package dev.tidelock.cluster.control.rollout;

import static java.util.Objects.requireNonNull;

import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.catalog.Fetching;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.cluster.catalog.Moving;
import dev.tidelock.cluster.catalog.Refusal;
import dev.tidelock.cluster.catalog.State;
import dev.tidelock.cluster.rpc.Deadline;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.cluster.shard.order.Exports;
import dev.tidelock.cluster.shard.order.MoveOrders;
import dev.tidelock.cluster.shard.order.Orders;
import dev.tidelock.cluster.shard.query.Queries;
import dev.tidelock.engine.Space;
import dev.tidelock.engine.StoredPart;
import dev.tidelock.model.Part;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Does one state of a {@linkplain Moving move}, and returns the next row. The two shards hand the part over by themselves, so no
 * step waits for any of this.
 */
record Relocation(RolloutRow row, PartOrders orders, ChunkFetch chunks, Consumer<String> hindrance) {
    private static final Logger LOG = LoggerFactory.getLogger(Relocation.class);
    private static final Duration WARMING_PATIENCE = Duration.ofSeconds(30);
    private static final Duration COPYING_PATIENCE = Duration.ofMinutes(2);

    Deployment next(Moving state) {
        return switch (state) {
            case Moving.Sending sending -> row.in(sendOrStay(sending));
            case Moving.Staying staying -> row.in(stay(staying));
            case Moving.Settling settling -> settle(settling);
        };
    }

    private State sendOrStay(Moving.Sending move) {
        try {
            return send(move);
        } catch (ClusterException e) {
            if (Waiting.stopping()) {
                throw e;
            }
            if (move.refusal() != null) {
                Waiting.sleep(Rollout.RETRY_AFTER);
            }
            hindrance.accept(String.valueOf(e.getMessage()));
            LOG.warn("Calling off the move of {}: {}", row.name(), e.getMessage());
            return new Moving.Staying(move.layout(), move.trip(), Refusal.of(Refusals.cannotMove(row.name(), e)));
        }
    }

    private State send(Moving move) {
        Layout layout = move.layout();
        int from = move.trip().from();
        int to = move.trip().to();
        Layout.PartPlace place = requireNonNull(layout.part(from));
        // This needs no definition, which a catalog that was put back may lack.
        StoredPart there =
                orders.call(to, Orders.LOOK, orders.target(layout, to)).part();
        if (there != null && there.origin() == place.origin() && there.moves() == place.moves() + 1) {
            return arrived(move);
        }
        List<Part> parts = row.definition(layout).plan().parts();
        Part part = parts.stream()
                .filter(planned -> planned.shard() == place.origin())
                .findAny()
                .orElseThrow();
        var expect = new MoveOrders.Expect(orders.target(layout, to), part, place.moves() + 1, from);
        if (orders.call(to, MoveOrders.EXPECT, expect)) {
            return arrived(move);
        }
        // Heaps may have shrunk since the move was recorded.
        Space space = orders.call(from, Exports.SPACE, new Queries.PartOf(from, layout.id()));
        Capacity.requireHandover(row.name(), space, _ -> true);
        locate(layout, others(move), place, to);
        var send = new MoveOrders.Send(orders.target(layout, from), to);
        boolean busy = orders.call(from, MoveOrders.ANNOUNCE, send);
        Set<Integer> near = layout.parts().stream()
                .filter(other -> place.neighbours().contains(other.shard()))
                .map(Layout.PartPlace::origin)
                .collect(Collectors.toSet());
        List<Part> neighbours =
                parts.stream().filter(planned -> near.contains(planned.shard())).toList();
        orders.calls()
                .all(
                        List.of(from, to),
                        shard -> orders.leaders()
                                .call(
                                        shard,
                                        MoveOrders.WARM,
                                        new MoveOrders.Warm(shard, part, neighbours, busy && shard == to),
                                        WARMING_PATIENCE));
        Deadline deadline = Deadline.after(COPYING_PATIENCE);
        while (true) {
            MoveOrders.Progress progress = orders.call(from, MoveOrders.SEND, send);
            // The source may be cut off from a target that has started.
            if (progress == MoveOrders.Progress.ARRIVED || orders.call(to, MoveOrders.EXPECT, expect)) {
                return arrived(move);
            }
            if (progress == MoveOrders.Progress.GIVEN_UP || deadline.passed()) {
                throw Waiting.unavailable("shard " + to
                        + " did not catch up, reached the limit of its memory, cannot reach the part's neighbours,"
                        + " or met a bug, which `status` then names");
            }
        }
    }

    /** Only the source can say that the part stays. If it has left, the move must be finished. */
    private State stay(Moving.Staying move) {
        Layout layout = move.layout();
        int from = move.trip().from();
        int to = move.trip().to();
        State onwards = new Moving.Sending(layout, move.trip(), move.refusal());
        try {
            if (!orders.call(from, MoveOrders.KEEP, orders.target(layout, from))) {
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
        if (!orders.call(
                to,
                MoveOrders.TURN_AWAY,
                new MoveOrders.TurnAway(orders.target(layout, to), place.origin(), place.moves() + 1))) {
            return arrived(move);
        }
        locate(layout, others(move), place, from);
        return new State.Running(layout);
    }

    private Deployment settle(Moving.Settling move) {
        Layout layout = move.layout();
        int from = move.trip().from();
        int to = move.trip().to();
        Layout.PartPlace place = requireNonNull(layout.part(to));
        locate(layout, layout.shards(), place, to);
        chunks.await(move, List.of(from), List.of(to));
        // A catalog that was put back does not know what has come to the source since.
        StoredPart left =
                orders.call(from, Orders.LOOK, orders.target(layout, from)).part();
        if (left == null || (left.origin() == place.origin() && left.moves() <= place.moves())) {
            orders.call(from, Orders.REMOVE, orders.target(layout, from));
        }
        return chunks.after(move);
    }

    private static State arrived(Moving move) {
        Moving.Trip trip = move.trip();
        return new Moving.Settling(move.layout().moved(trip.from(), trip.to()), trip, Fetching.Fetch.BEGUN);
    }

    private static List<Integer> others(Moving move) {
        return move.layout().shards().stream()
                .filter(shard -> shard != move.trip().from())
                .toList();
    }

    private void locate(Layout layout, List<Integer> shards, Layout.PartPlace part, int next) {
        orders.calls()
                .all(
                        shards,
                        shard -> orders.call(
                                shard,
                                MoveOrders.LOCATE,
                                new MoveOrders.Locate(
                                        orders.target(layout, shard),
                                        part.origin(),
                                        part.moves(),
                                        part.shard(),
                                        next)));
    }
}
