package dev.tidelock.cluster.control.rollout;

import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.catalog.Fetching;
import dev.tidelock.cluster.catalog.Fetching.Fetch;
import dev.tidelock.cluster.catalog.Forcing;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.cluster.catalog.State;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.cluster.shard.order.Orders;
import java.util.List;
import java.util.function.Consumer;

/** The last step of a deploy, a change or a move. New parts run as soon as they list their chunks, which their copies then fetch. */
record ChunkFetch(RolloutRow row, PartOrders orders, Consumer<String> hindrance) {
    /**
     * Lets the parts run. The old ones may go only when this returns, since theirs may be the only files until then.
     *
     * <p>A connector whose fetch is given up stands still from then on, since a take would keep a chunk that nobody waits for.
     */
    void await(Fetching state, List<Integer> sources, List<Integer> shards) {
        Layout layout = state.layout();
        Fetch fetch = state.fetch();
        boolean withItems = !fetch.isForced();
        if (withItems) {
            orders.give(layout, Orders.THAW);
        }
        while (fetch != Fetch.GIVEN_UP) {
            if (row.isSuperseded()) {
                throw Waiting.unavailable("a forced undeploy has given its copy up");
            }
            if (!withItems) {
                var _ = orders.drain(layout);
            }
            int lacking = lacking(layout, sources, shards, withItems);
            if (lacking == 0) {
                return;
            }
            hindrance.accept("it runs, and about %d MiB of its %s have yet to be copied"
                    .formatted(lacking, withItems ? "backlog" : "kept outcomes"));
            if (fetch == Fetch.BEGUN) {
                fetch = Fetch.LONG;
                var _ = row.amend(state.with(fetch));
            }
        }
    }

    /** The row that follows, once the old parts have gone. */
    Deployment after(Fetching state) {
        return row.in(
                state.fetch().isForced()
                        ? new Forcing.Halting(state.layout(), true)
                        : new State.Running(state.layout()));
    }

    private int lacking(Layout layout, List<Integer> sources, List<Integer> shards, boolean withItems) {
        return orders
                .calls()
                .all(
                        shards,
                        shard -> orders.call(
                                shard,
                                Orders.AWAIT_CHUNKS,
                                new Orders.Copying(orders.target(layout, shard), sources, withItems)))
                .stream()
                .mapToInt(Integer::intValue)
                .sum();
    }
}
