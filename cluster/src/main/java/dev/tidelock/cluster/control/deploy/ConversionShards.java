package dev.tidelock.cluster.control.deploy;

import static dev.tidelock.cluster.control.deploy.Rollout.ORDER_PATIENCE;

import dev.tidelock.cluster.catalog.Definition;
import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.cluster.control.carry.Inheritance;
import dev.tidelock.cluster.control.carry.Inheritance.Found;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.rpc.Method;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.cluster.shard.order.Orders;
import dev.tidelock.cluster.shard.query.Queries;
import dev.tidelock.cluster.shard.route.LeaderCalls;
import dev.tidelock.cluster.upgrade.Shards;
import dev.tidelock.compiler.compare.Succession.Holder;
import dev.tidelock.engine.Portion;
import dev.tidelock.engine.Stock;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;

/** Gives a conversion's orders through the connector's rollout, so that shards turn them down after any later one. */
record ConversionShards(Rollout rollout, Calls calls, LeaderCalls leaders) implements Shards {
    @Override
    public <Q, R> List<R> order(Layout layout, Method<Q, R> method, Function<Orders.Target, Q> request) {
        return calls.all(
                layout.shards(),
                shard -> leaders.call(shard, method, request.apply(rollout.target(layout, shard)), ORDER_PATIENCE));
    }

    @Override
    public List<Found> count(Layout layout) {
        return Rollout.count(calls, leaders, layout, ORDER_PATIENCE);
    }

    @Override
    public List<Found> drain(Deployment deployment) {
        Rollout.Frozen frozen = rollout.pause(deployment);
        if (!frozen.drained()) {
            throw Waiting.unavailable("a step stayed in doubt");
        }
        return frozen.stocks();
    }

    @Override
    public List<Stock> remains(Layout layout) {
        return rollout.remains(layout);
    }

    @Override
    public List<String> items(Layout layout, Found buffer) {
        var question = new Queries.ItemsOf(
                new Queries.PartOf(buffer.shard(), layout.id()),
                buffer.stock().name(),
                Math.toIntExact(buffer.stock().items()),
                Long.MAX_VALUE,
                null,
                null);
        return leaders.call(buffer.shard(), Queries.ITEMS, question, ORDER_PATIENCE).all().stream()
                .map(Queries.Item::json)
                .toList();
    }

    /** The old parts' ports are closed already, so their clients go with the stock. */
    @Override
    public Deployment install(Deployment replacing, List<Found> stocks, Map<Holder, Holder> heirs) {
        Definition after = rollout.definition(replacing.layout());
        var inheritance = new Inheritance(stocks, heirs, Objects.requireNonNull(replacing.other()), after);
        return rollout.install(replacing, after, inheritance, Portion.ALL);
    }
}
