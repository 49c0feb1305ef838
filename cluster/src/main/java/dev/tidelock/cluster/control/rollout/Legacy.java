package dev.tidelock.cluster.control.rollout;

import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.Definition;
import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.catalog.Heirs;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.cluster.catalog.State;
import dev.tidelock.cluster.control.carry.Consignments;
import dev.tidelock.cluster.control.carry.Difference;
import dev.tidelock.cluster.control.carry.Found;
import dev.tidelock.cluster.control.carry.Inheritance;
import dev.tidelock.engine.Stock;
import dev.tidelock.keys.PartitionNames;
import dev.tidelock.model.End;
import dev.tidelock.model.Operation;
import dev.tidelock.net.Levels;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a name that is deployed afresh inherits: the ports' stocks and the history of its own earlier layout.
 *
 * <p>A port without partitions counts as its partition 0, so {@code NAME} and {@code NAME@0} are <i>twins</i>. If the twin ran last, the take
 * ports come from that, and their readers' numbers go on. The twin keeps them too, but only for repeats.
 */
public final class Legacy {
    final List<Found> stocks;

    /** Those that have any of the stocks, its own first. */
    final List<Layout> sources;

    private final Set<String> portsOfTwin;

    /** Its own take ports that give way to the twin's, though the twin never had them. Only a division before level 4 leaves such. */
    private final List<Stock> replaced;

    /** @param twin see {@link #twinOf} */
    Legacy(@Nullable Layout earlier, @Nullable Layout twin, Function<Layout, List<Found>> count) {
        List<Found> readers =
                ports(twin, count).filter(found -> isTakePort(found.stock())).toList();
        portsOfTwin = readers.stream().map(found -> found.stock().name()).collect(Collectors.toSet());
        Map<Boolean, List<Found>> isReplaced = ports(earlier, count)
                .collect(Collectors.partitioningBy(found -> isTakePort(found.stock())
                        && portsOfTwin.contains(found.stock().name())));
        List<Found> own = isReplaced.getOrDefault(false, List.of());
        replaced = Found.stocks(isReplaced.getOrDefault(true, List.of()));
        stocks = Stream.concat(own.stream(), readers.stream()).toList();
        sources = Stream.concat(
                        Stream.ofNullable(own.isEmpty() ? null : earlier),
                        Stream.ofNullable(readers.isEmpty() ? null : twin))
                .toList();
    }

    public static Optional<String> twinName(String name) {
        int index = PartitionNames.indexOf(name);
        return index > 0
                ? Optional.empty()
                : Optional.of(index == 0 ? PartitionNames.wholeOf(name) : PartitionNames.of(name, 0));
    }

    /** The row of the name's twin, if that has run since the name's earlier layout. */
    public static @Nullable Deployment twinOf(Catalog catalog, String name, @Nullable Layout earlier) {
        Deployment twin = twinName(name).map(catalog.deployments()::get).orElse(null);
        boolean ranLast = twin != null
                && (earlier == null
                        || earlier.parts().isEmpty()
                        || twin.layout().id() > earlier.id());
        return ranLast ? twin : null;
    }

    private static Stream<Found> ports(@Nullable Layout layout, Function<Layout, List<Found>> count) {
        return Stream.ofNullable(layout)
                .flatMap(source -> unlessHandedOn(count.apply(source), source).stream())
                .filter(found -> found.stock().kind().port());
    }

    /** Without the take ports from which a twin has gone on. */
    public static List<Found> unlessHandedOn(List<Found> stocks, Layout layout) {
        return stocks.stream()
                .filter(found -> !isTakePort(found.stock())
                        || !layout.hasHandedOn(found.stock().name()))
                .toList();
    }

    /** The twin's layout, once its take ports are the heir's. */
    static Layout handedOn(Layout twin) {
        String history = Layout.ClosedPort.key(Stock.HISTORY, Operation.TAKE);
        Map<String, Layout.ClosedPort> ports = new LinkedHashMap<>(twin.closedPorts());
        ports.replaceAll((key, port) -> new Layout.ClosedPort(
                port.operation(), port.shard(), port.operation() == Operation.TAKE && !key.equals(history)));
        return twin.withClosedPorts(ports);
    }

    private static boolean isTakePort(Stock stock) {
        return stock.kind() == End.Kind.TAKE && !stock.isHistory();
    }

    boolean isFromTwin() {
        return !portsOfTwin.isEmpty();
    }

    /** Where it lies on disk. A partition that stays there has nothing to copy. */
    public List<Integer> heavyShards() {
        return stocks.stream()
                .filter(found -> found.stock().diskBytes() > 0)
                .map(Found::shard)
                .toList();
    }

    /** Before level 4 a twin's ports cannot be marked as handed on, so a take that they keep would be kept twice. */
    void requireNoSecondCopy(String name, int level) {
        requireNoSecondCopy(
                name,
                stocks.stream()
                        .filter(found -> portsOfTwin.contains(found.stock().name()))
                        .toList(),
                level);
    }

    /** The same, given what the twin has. */
    public static void requireNoSecondCopy(String name, List<Found> ofTwin, int level) {
        List<String> kept =
                keeping(Found.stocks(ofTwin).stream().filter(Legacy::isTakePort).toList());
        if (level < Levels.FOURTH && !kept.isEmpty()) {
            throw Refusals.of(
                    name + " would inherit takes for which no client has said done",
                    kept,
                    "`collect` them, or first run `tidelock upgrade --finish`");
        }
    }

    private static List<String> keeping(List<Stock> ports) {
        return ports.stream()
                .filter(port -> port.items() > 0)
                .map(port -> "port " + port.name() + " keeps " + Difference.items(port.items()))
                .toList();
    }

    /** Null if it can have its twin's take ports. */
    @Nullable
    ClusterException whyNotFromTwin(String name, int level) {
        if (sources.size() > 1 && level < Levels.FOURTH) {
            return Refusals.of(
                    "the numbers of the readers of " + name + " could not go on",
                    portsOfTwin.stream().sorted().map(port -> "port " + port).toList(),
                    "bring all servers to this release, and run `tidelock upgrade --finish`");
        }
        List<String> kept = keeping(replaced);
        if (!kept.isEmpty()) {
            return Refusals.of(
                    name + " has takes from an earlier division, for which no client has said done",
                    kept,
                    "`inspect` lists their clients, and `collect` gets them");
        }
        return null;
    }

    /** Throws if the connector cannot have it, however much room there is. */
    void requireFit(String name, Definition definition) {
        List<String> losses = stocks.isEmpty()
                ? List.of()
                : new Inheritance(
                                stocks,
                                State.Stopped.after(sources.getFirst(), 0).layout(),
                                null,
                                definition)
                        .losses();
        if (!losses.isEmpty()) {
            throw Refusals.unsafe(name, losses);
        }
    }

    Consignments consignTo(Definition definition) {
        var consignments = new Consignments(Heirs.NONE, stocks, definition);
        if (sources.size() > 1) {
            consignments.fetchFrom(sources.getLast().id(), portsOfTwin);
        }
        return consignments;
    }
}
