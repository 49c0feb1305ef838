package dev.tidelock.cluster.control.rollout;

import com.google.protobuf.ByteString;
import dev.tidelock.cluster.catalog.Definition;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.cluster.control.carry.Consignments;
import dev.tidelock.cluster.control.carry.Found;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.rpc.Deadline;
import dev.tidelock.cluster.rpc.Method;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.cluster.shard.order.Exports;
import dev.tidelock.cluster.shard.order.OldStakes;
import dev.tidelock.cluster.shard.order.Orders;
import dev.tidelock.cluster.shard.query.Queries;
import dev.tidelock.cluster.shard.query.Traces;
import dev.tidelock.cluster.shard.route.LeaderCalls;
import dev.tidelock.engine.Portion;
import dev.tidelock.engine.Stock;
import dev.tidelock.engine.deploy.Remains;
import dev.tidelock.model.Part;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Gives {@link Orders} to all parts of one connector's layout at once. Each call throws if a shard does not answer.
 *
 * @param stamp of the row that gives them, so that shards turn them down after those of a later one
 */
record PartOrders(String name, LongSupplier stamp, Calls calls, LeaderCalls leaders) {
    static final Duration PATIENCE = Duration.ofSeconds(10);

    /** The connector stands still meanwhile, so one that does not drain is let go again. */
    static final Duration DRAIN_PATIENCE = Duration.ofSeconds(10);

    private static final Duration FILL_PATIENCE = Duration.ofMinutes(5);
    private static final Duration DRAIN_POLL = Duration.ofMillis(10);

    PartOrders at(long otherStamp) {
        return new PartOrders(name, () -> otherStamp, calls, leaders);
    }

    Orders.Target target(Layout layout, int shard) {
        return new Orders.Target(shard, name, layout.id(), stamp.getAsLong());
    }

    <Q, R> R call(int shard, Method<Q, R> method, Q request) {
        return leaders.call(shard, method, request, PATIENCE);
    }

    /** The answers are in the order of the layout's shards. */
    <R> List<R> give(Layout layout, Method<Orders.Target, R> method) {
        return give(layout, method, target -> target);
    }

    <Q, R> List<R> give(Layout layout, Method<Q, R> method, Function<Orders.Target, Q> request) {
        return calls.all(layout.shards(), shard -> call(shard, method, request.apply(target(layout, shard))));
    }

    /** For questions, which change nothing and so need no stamp. */
    <R> List<R> ask(Layout layout, Method<Queries.PartOf, R> method) {
        return give(layout, method, target -> new Queries.PartOf(target.shard(), layout.id()));
    }

    /** How much each end of a connector holds. */
    List<Found> count(Layout layout) {
        return count(calls, leaders, layout, PATIENCE);
    }

    static List<Found> count(Calls calls, LeaderCalls leaders, Layout layout, Duration patience) {
        return gather(calls, layout.shards(), shard -> {
            var part = new Queries.PartOf(shard, layout.id());
            Exports.Stocks stocks = leaders.call(shard, Exports.COUNT, part, patience);
            if (stocks.withStakes() || !mayHaveOldStakes(stocks)) {
                return stocks;
            }
            OldStakes stakes = leaders.call(shard, OldStakes.READERS, part, patience);
            return new Exports.Stocks(stocks.all().stream().map(stakes::addTo).toList());
        });
    }

    private static boolean mayHaveOldStakes(Exports.Stocks stocks) {
        return stocks.all().stream()
                .anyMatch(stock -> stock.span() != null || (stock.kind().port() && stock.items() > 0));
    }

    long countSteps(Layout layout) {
        return ask(layout, Traces.COUNT).stream().mapToLong(Long::longValue).sum();
    }

    /** Stops the steps, and waits a while for what is on its way between the parts. */
    List<Orders.Drain> drain(Layout layout) {
        Deadline deadline = Deadline.after(DRAIN_PATIENCE);
        List<Orders.Drain> parts = give(layout, Orders.PAUSE);
        while (anyBusy(parts) && !deadline.passed()) {
            Waiting.sleep(DRAIN_POLL);
            parts = give(layout, Orders.PAUSE);
        }
        return parts;
    }

    static boolean anyBusy(List<Orders.Drain> parts) {
        return parts.contains(Orders.Drain.BUSY) || parts.contains(Orders.Drain.OUT_OF_STEP);
    }

    /** Closes the ports on those shards, and returns what their parts then hold. See {@link Orders.Freeze}. */
    List<Found> freeze(Layout layout, List<Integer> shards, @Nullable Set<String> savingPorts) {
        return gather(
                calls,
                shards,
                shard -> call(shard, Orders.FREEZE, new Orders.Freeze(target(layout, shard), savingPorts)));
    }

    /** Returns a ticket for each shard. */
    Map<Integer, Long> sendAhead(Definition definition) {
        List<Part> parts = definition.plan().parts();
        List<Long> tickets = calls.all(parts, part -> call(part.shard(), Orders.SEND_AHEAD, part));
        return IntStream.range(0, parts.size())
                .boxed()
                .collect(Collectors.toMap(i -> parts.get(i).shard(), tickets::get));
    }

    /** Installs the parts of the definition, each with that portion of what it inherits from {@code source}. */
    void install(Layout layout, Definition definition, Portion portion, Layout source, Consignments consignments) {
        install(layout, definition, Map.of(), portion, source, consignments);
    }

    /** A part whose ticket is of no use, as after a failover, is sent again. */
    void install(
            Layout layout,
            Definition definition,
            Map<Integer, Long> tickets,
            Portion portion,
            Layout source,
            Consignments consignments) {
        calls.all(definition.plan().parts(), part -> {
            Orders.Target target = target(layout, part.shard());
            Long ticket = tickets.get(part.shard());
            return (ticket != null && hindrance(target, null, ticket, portion, source, consignments) == null)
                    || fill(target, part, portion, source, consignments);
        });
    }

    /** For parts that have their stock. */
    void passClients(Layout layout, Layout source, Consignments clients) {
        calls.all(layout.shards(), shard -> fill(target(layout, shard), null, Portion.CLIENTS, source, clients));
    }

    /** What the buffers and cells of a connector that has not drained hold, and what is on its way to them. */
    List<Stock> remains(Layout layout) {
        return Remains.total(withDecisions(layout, Orders.REMAINS).stream()
                .flatMap(stocks -> stocks.all().stream())
                .toList());
    }

    /** Tells each part what all have decided about their rounds. */
    <R> List<R> withDecisions(Layout layout, Method<Orders.Conclusion, R> method) {
        List<ByteString> decisions = give(layout, Orders.DECISIONS).stream()
                .map(Orders.Decided::record)
                .toList();
        return give(layout, method, target -> new Orders.Conclusion(target, decisions));
    }

    private boolean fill(
            Orders.Target target, @Nullable Part part, Portion portion, Layout source, Consignments consignments) {
        String obstacle = hindrance(target, part, null, portion, source, consignments);
        if (obstacle != null) {
            throw Waiting.unavailable(obstacle);
        }
        return true;
    }

    /** Gives an {@link Orders.Install}, and returns null if it was done. */
    private @Nullable String hindrance(
            Orders.Target target,
            @Nullable Part part,
            @Nullable Long ticket,
            Portion portion,
            Layout source,
            Consignments consignments) {
        List<Orders.Consignment> own = consignments.to(target.shard());
        var order = new Orders.Install(target, part, portion, source.id(), own, consignments.receivers(), ticket);
        return leaders.call(target.shard(), Orders.INSTALL, order, own.isEmpty() ? PATIENCE : FILL_PATIENCE)
                .hindrance();
    }

    private static List<Found> gather(Calls calls, List<Integer> shards, IntFunction<Exports.Stocks> ask) {
        return Found.joinHalves(
                calls
                        .all(
                                shards,
                                shard -> ask.apply(shard).all().stream()
                                        .map(stock -> new Found(shard, stock))
                                        .toList())
                        .stream()
                        .flatMap(List::stream)
                        .toList());
    }
}
