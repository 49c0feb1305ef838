package dev.tidelock.cluster.shard.order;

import dev.tidelock.cluster.rpc.Method;
import dev.tidelock.cluster.shard.query.Queries;
import dev.tidelock.engine.Stake;
import dev.tidelock.engine.Stock;
import dev.tidelock.model.End;
import java.util.ArrayList;
import java.util.List;

/** A part's {@link Stake}s as release 0.6.0 asks for them and tells them, in a call of their own. */
public record OldStakes(List<Uncollected> uncollected, List<String> usedLogs) {
    public static final Method<Queries.PartOf, OldStakes> READERS =
            new Method<>("readers", Queries.PartOf.class, OldStakes.class);

    record Uncollected(String port, String client, long items) {}

    static OldStakes of(List<Stock> stocks) {
        return new OldStakes(
                stocks.stream()
                        .flatMap(stock -> stock.stakes().stream()
                                .filter(stake -> stake.kind() == Stake.Kind.UNACKNOWLEDGED)
                                .map(stake ->
                                        new Uncollected(stock.name(), String.valueOf(stake.client()), stake.count())))
                        .toList(),
                stocks.stream()
                        .filter(stock -> stock.has(Stake.Kind.OFFSETS))
                        .map(Stock::name)
                        .toList());
    }

    public Stock addTo(Stock stock) {
        List<Stake> stakes = new ArrayList<>();
        if (stock.kind() == End.Kind.POP && usedLogs.contains(stock.name())) {
            stakes.add(new Stake(Stake.Kind.OFFSETS, null, 0));
        }
        uncollected.stream()
                .filter(reader -> stock.kind() == End.Kind.TAKE && reader.port.equals(stock.name()))
                .forEach(reader -> stakes.add(new Stake(Stake.Kind.UNACKNOWLEDGED, reader.client, reader.items)));
        return stock.with(stakes);
    }
}
