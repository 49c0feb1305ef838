package dev.tidelock.cluster.control.carry;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.cluster.catalog.Definition;
import dev.tidelock.cluster.catalog.Heirs;
import dev.tidelock.cluster.catalog.Lineage;
import dev.tidelock.cluster.shard.order.Orders;
import dev.tidelock.compiler.compare.Succession.Holder;
import dev.tidelock.compiler.place.Planner;
import dev.tidelock.compiler.place.ShardSlot;
import dev.tidelock.engine.Move;
import dev.tidelock.engine.Stock;
import dev.tidelock.model.Connector;
import dev.tidelock.model.End;
import dev.tidelock.model.Part;
import dev.tidelock.model.PlacementRule;
import dev.tidelock.model.Value;
import dev.tidelock.treo.Treo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;

/** A change of a connector whose buffers and cells hold labels of 1 MiB, carried out on lists as the shards would. */
public final class Bequest {
    private static final List<ShardSlot> SHARDS = IntStream.range(0, 6)
            .mapToObj(id -> new ShardSlot(id, Character.toString('a' + id % 3), "m" + id, false, 0))
            .toList();

    final Inheritance inheritance;
    final Consignments consignments;

    /** By the name of each new buffer or cell that is sent anything, oldest first. */
    final Map<String, List<String>> contents = new TreeMap<>();

    private final Definition after;

    Bequest(Definition before, Function<String, List<String>> items, Definition after) {
        this(before, Map.of(), items, after, judged(before, Lineage.NONE, after));
    }

    /** With heirs that are chosen from what is held. */
    public Bequest(
            Definition before,
            Function<String, List<String>> items,
            Definition after,
            Function<List<Stock>, Map<Holder, Holder>> heirs) {
        this(
                before,
                Map.of(),
                items,
                after,
                judged(before, Lineage.NONE, after),
                (_, stocks) -> Allotment.of(stocks, heirs.apply(stocks), after));
    }

    private Bequest(
            Definition before,
            Map<String, List<String>> inherited,
            Function<String, List<String>> items,
            Definition after,
            Function<List<Found>, Inheritance> decide) {
        this(before, inherited, items, after, decide, (inheritance, _) -> inheritance.heirs());
    }

    private Bequest(
            Definition before,
            Map<String, List<String>> inherited,
            Function<String, List<String>> items,
            Definition after,
            Function<List<Found>, Inheritance> decide,
            BiFunction<Inheritance, List<Stock>, Heirs> heirs) {
        this.after = after;
        List<Found> stocks = new ArrayList<>();
        Map<String, Integer> shards = new HashMap<>();
        for (Part part : before.plan().parts()) {
            for (End end : ends(part)) {
                if (end.kind() == End.Kind.POP || end.kind() == End.Kind.CELL) {
                    stocks.add(new Found(
                            part.shard(),
                            stock(end, items.apply(end.name()), inherited.getOrDefault(end.name(), List.of()))));
                    shards.put(end.name(), part.shard());
                }
            }
        }
        inheritance = decide.apply(stocks);
        consignments = new Consignments(heirs.apply(inheritance, Found.stocks(stocks)), stocks, after);
        Map<String, Long> totals = new HashMap<>();
        for (Part part : after.plan().parts()) {
            List<End> ends = ends(part);
            for (Orders.Consignment consignment : consignments.to(part.shard())) {
                for (Move move : consignment.moves()) {
                    assertThat(shards.get(move.name())).isEqualTo(consignment.source());
                    End end = ends.get(move.end());
                    assertThat(end.kind()).isEqualTo(move.kind());
                    if (end.kind() == End.Kind.CELL) {
                        contents.put(end.name(), items.apply(move.name()));
                        continue;
                    }
                    if (move.total() != Move.LATER) {
                        contents.put(end.name(), new ArrayList<>());
                        totals.put(end.name(), move.total());
                    }
                    requireNonNull(contents.get(end.name()))
                            .addAll(items.apply(move.name())
                                    .subList((int) move.skip(), (int) (move.skip() + move.count())));
                }
            }
        }
        totals.forEach((name, total) -> assertThat(contents.get(name)).hasSize(total.intValue()));
    }

    /** The change that follows this one. */
    Bequest then(Function<String, List<String>> items, Definition next) {
        return new Bequest(after, contents, items, next, judged(after, inheritance.lineage(), next));
    }

    private static Function<List<Found>, Inheritance> judged(Definition before, Lineage lineage, Definition after) {
        return stocks -> new Inheritance(stocks, Layouts.of(1, "", before).withLineage(lineage), before, after);
    }

    /** Between two texts with no placement rules, where each named buffer or cell holds one item: its own name. */
    static Bequest of(String before, String after, String... stock) {
        Definition old = define(before);
        assertThat(holders(old)).containsAll(List.of(stock));
        return new Bequest(old, name -> List.of(stock).contains(name) ? List.of(name) : List.of(), define(after));
    }

    public static Definition define(String treo, PlacementRule... rules) {
        Connector connector = Treo.compileText("main", Treo.libraryImports() + treo, Map.of());
        return new Definition(connector, List.of(rules), Planner.plan("c", 1, connector, List.of(rules), SHARDS));
    }

    /** On one shard, and with a buffer for dead letters. */
    static Definition define(Connector connector) {
        return new Definition(
                connector,
                List.of(),
                Planner.plan("c", 1, connector, List.of(), SHARDS.subList(0, 1), null, true, Integer.MAX_VALUE));
    }

    /** The names of its buffers and cells. */
    static List<String> holders(Definition definition) {
        return definition.plan().parts().stream()
                .flatMap(part -> ends(part).stream())
                .filter(end -> end.kind() == End.Kind.POP || end.kind() == End.Kind.CELL)
                .map(End::name)
                .toList();
    }

    /** Where each item is now, if the change is not refused. */
    public Map<String, String> places() {
        assertThat(inheritance.losses()).isEmpty();
        return arrivals();
    }

    /** The same, whatever today's rules say of the change. */
    public Map<String, String> arrivals() {
        Map<String, String> places = new TreeMap<>();
        contents.forEach((place, items) ->
                items.forEach(item -> assertThat(places.put(item, place)).isNull()));
        return places;
    }

    private static Stock stock(End end, List<String> items, List<String> inherited) {
        long count = items.size();
        long front = 0;
        if (count > 0 && end.kind() == End.Kind.CELL) {
            front = items.getFirst().hashCode() | 1;
            count = items.getFirst().equals(String.valueOf(end.initial())) ? 0 : 1;
        } else if (count > 0 && inherited.contains(items.getFirst())) {
            front = -1;
        }
        return new Stock(
                end.kind(),
                end.name(),
                count,
                count << 20,
                front,
                count > 0 && Value.json(items.getFirst()).isFigure(),
                0);
    }

    static List<End> ends(Part part) {
        return part.fragments().stream()
                .flatMap(fragment -> fragment.ends().stream())
                .toList();
    }
}
