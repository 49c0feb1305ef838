package dev.tidelock.cluster.control.rollout;

import dev.tidelock.cluster.catalog.Changing;
import dev.tidelock.cluster.catalog.Definition;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.cluster.control.carry.Allotment;
import dev.tidelock.cluster.control.carry.Consignments;
import dev.tidelock.cluster.control.carry.Found;
import dev.tidelock.cluster.rpc.Method;
import dev.tidelock.cluster.shard.order.Orders;
import dev.tidelock.cluster.shard.query.Queries;
import dev.tidelock.cluster.upgrade.Shards;
import dev.tidelock.compiler.compare.Succession.Holder;
import dev.tidelock.engine.Portion;
import dev.tidelock.engine.Stock;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Gives a conversion's orders as the connector's rollout does, so that shards turn them down after any later one. */
record ConversionShards(RolloutRow row, PartOrders orders, Standstill standstill) implements Shards {
    @Override
    public <Q, R> List<R> order(Layout layout, Method<Q, R> method, Function<Orders.Target, Q> request) {
        return orders.give(layout, method, request);
    }

    @Override
    public List<Found> count(Layout layout) {
        return orders.count(layout);
    }

    @Override
    public List<Found> drain(Layout layout) {
        return standstill.reach(layout, "");
    }

    @Override
    public List<Stock> remains(Layout layout) {
        return orders.remains(layout);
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
        return orders.call(buffer.shard(), Queries.ITEMS, question).all().stream()
                .map(Queries.Item::json)
                .toList();
    }

    /** The old parts' ports are closed already, so their clients go with the stock. */
    @Override
    public Layout install(Changing change, List<Found> stocks, Map<Holder, Holder> heirs) {
        Definition after = row.definition(change.next());
        var consignments = new Consignments(Allotment.of(Found.stocks(stocks), heirs, after), stocks, after);
        orders.install(change.next(), after, Portion.ALL, change.old(), consignments);
        return change.next().withClosedPorts(consignments.closedPorts());
    }
}
