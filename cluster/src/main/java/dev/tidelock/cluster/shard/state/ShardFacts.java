package dev.tidelock.cluster.shard.state;

import com.google.common.collect.Streams;
import dev.tidelock.cluster.shard.state.ShardFact.Breakage;
import dev.tidelock.cluster.shard.state.ShardFact.Checked;
import dev.tidelock.cluster.shard.state.ShardFact.Halt;
import dev.tidelock.cluster.shard.state.ShardFact.Loaded;
import dev.tidelock.cluster.shard.state.ShardFact.Order;
import dev.tidelock.cluster.shard.state.ShardFact.Recovered;
import dev.tidelock.cluster.shard.state.ShardFact.Renumbered;
import dev.tidelock.cluster.shard.state.ShardFact.Stop;
import dev.tidelock.engine.PartId;
import dev.tidelock.model.Release;
import java.util.Collection;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.pcollections.TreePMap;

/** The latest {@link ShardFact}s of one shard, with 0 for each that it lacks. It is immutable, and versions share their rows. */
public final class ShardFacts {
    public static final ShardFacts NONE = new ShardFacts();

    private record Halted(String connector, long deployment, String release) {
        static final Comparator<Halted> ORDER = Comparator.comparing(Halted::connector)
                .thenComparingLong(Halted::deployment)
                .thenComparing(Halted::release);

        static Halted by(Halt halt) {
            return new Halted(halt.connector(), halt.deployment(), halt.release());
        }
    }

    // They change only in a copy that has yet to be returned.
    private TreePMap<String, Long> orders = TreePMap.empty();
    private TreePMap<String, Long> breakages = TreePMap.empty();
    private TreePMap<Halted, Long> halts = TreePMap.empty(Halted.ORDER);
    private TreePMap<String, Long> stops = TreePMap.empty();
    private long recovered;
    private long checkedTerm;
    private long renumberedFork;
    private long loadedStamp;

    private ShardFacts() {}

    public static ShardFacts of(Collection<? extends ShardFact> all) {
        var facts = new ShardFacts();
        all.forEach(facts::put);
        return facts;
    }

    public ShardFacts with(ShardFact fact) {
        var next = new ShardFacts();
        next.orders = orders;
        next.breakages = breakages;
        next.halts = halts;
        next.stops = stops;
        next.recovered = recovered;
        next.checkedTerm = checkedTerm;
        next.renumberedFork = renumberedFork;
        next.loadedStamp = loadedStamp;
        next.put(fact);
        return next;
    }

    private void put(ShardFact fact) {
        switch (fact) {
            case Order order -> orders = orders.plus(order.connector(), order.version());
            case Breakage breakage -> breakages = breakages.plus(breakage.connector(), breakage.term());
            case Halt halt -> halts = halts.plus(Halted.by(halt), halt.untilOrder());
            case Stop stop -> stops = stops.plus(stop.connector(), stop.untilRecovery());
            case Recovered(long recovery) -> recovered = recovery;
            case Checked(long term) -> checkedTerm = term;
            case Renumbered(long fork) -> renumberedFork = fork;
            case Loaded(long stamp) -> loadedStamp = stamp;
        }
    }

    /** Whether it has that fact, or one that outdates it. */
    public boolean covers(ShardFact fact) {
        return switch (fact) {
            case Order order -> lastOrder(order.connector()) >= order.version();
            case Breakage breakage -> lastBrokenTerm(breakage.connector()) >= breakage.term();
            case Halt halt -> halts.getOrDefault(Halted.by(halt), 0L) >= halt.untilOrder();
            case Stop stop -> stops.getOrDefault(stop.connector(), 0L) >= stop.untilRecovery();
            case Recovered(long recovery) -> recovered >= recovery;
            case Checked(long term) -> checkedTerm >= term;
            case Renumbered(long fork) -> renumberedFork >= fork;
            case Loaded(long stamp) -> loadedStamp >= stamp;
        };
    }

    Stream<ShardFact> stream() {
        return Streams.concat(
                orders.entrySet().stream().map(row -> new Order(row.getKey(), row.getValue())),
                breakages.entrySet().stream().map(row -> new Breakage(row.getKey(), row.getValue())),
                halts.entrySet().stream()
                        .map(row -> new Halt(
                                row.getKey().connector(),
                                row.getKey().deployment(),
                                row.getKey().release(),
                                row.getValue())),
                stops.entrySet().stream().map(row -> new Stop(row.getKey(), row.getValue())),
                Stream.<ShardFact>of(
                                new Recovered(recovered),
                                new Checked(checkedTerm),
                                new Renumbered(renumberedFork),
                                new Loaded(loadedStamp))
                        .filter(fact -> !NONE.covers(fact)));
    }

    /** Whether nothing was ever deployed on the shard. Its leaders then log no other fact either. */
    public boolean isUnused() {
        return orders.isEmpty() && stream().findAny().isEmpty();
    }

    /** By connector, the version of the catalog at which it last took an order. */
    public Map<String, Long> orders() {
        return orders;
    }

    public long lastOrder(String connector) {
        return orders.getOrDefault(connector, 0L);
    }

    public long lastBrokenTerm(String connector) {
        return breakages.getOrDefault(connector, 0L);
    }

    /** By this release. */
    boolean isHalted(PartId part) {
        return halts.getOrDefault(new Halted(part.connector(), part.deployment(), Release.VERSION), 0L)
                > lastOrder(part.connector());
    }

    /** The connector of a stop that this recovery does not end. */
    public Optional<String> stoppedDespite(long recovery) {
        return stops.entrySet().stream()
                .filter(stop -> stop.getValue() > recovery)
                .map(Map.Entry::getKey)
                .findFirst();
    }

    public long recovered() {
        return recovered;
    }

    public long loadedStamp() {
        return loadedStamp;
    }

    /** The latest version of the catalog that any fact but an order names. */
    public long latestOtherVersion() {
        return LongStream.concat(
                        Streams.concat(halts.values().stream(), stops.values().stream())
                                .mapToLong(Long::longValue),
                        LongStream.of(recovered, renumberedFork, loadedStamp))
                .reduce(0, Math::max);
    }
}
