package dev.tidelock.cluster.upgrade;

import dev.tidelock.cluster.catalog.Changing;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.cluster.control.carry.Found;
import dev.tidelock.cluster.rpc.Method;
import dev.tidelock.cluster.shard.order.Orders;
import dev.tidelock.compiler.compare.Succession.Holder;
import dev.tidelock.engine.Stock;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** What a conversion needs of one connector's shards. Each call throws a {@code ClusterException} if one does not answer. */
public interface Shards {
    /** Gives each shard of the layout an order, and returns their answers in its order. */
    <Q, R> List<R> order(Layout layout, Method<Q, R> method, Function<Orders.Target, Q> request);

    List<Found> count(Layout layout);

    /** Stops the layout's steps, and counts once nothing is on its way between its parts. */
    List<Found> drain(Layout layout);

    /** What the buffers and cells of parts that have stopped hold, and what is on its way to them. */
    List<Stock> remains(Layout layout);

    /** A buffer's oldest items, as JSON. There are fewer than asked for if they are large. */
    List<String> items(Layout layout, Found buffer);

    /** Installs the parts that a replacement still lacks, and returns their layout. */
    Layout install(Changing change, List<Found> stocks, Map<Holder, Holder> heirs);
}
