package dev.tidelock.compiler.compare;

import dev.tidelock.compiler.compare.FlowGraph.Direction;
import dev.tidelock.compiler.compare.Succession.Holder;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Finds what holds running totals: values that the connector computes from their own earlier ones and from items. No
 * put replaces such a value and no take removes it, and it is no item of anybody's.
 */
final class Totals {
    private final ValueFlow flow;
    private final FlowGraph graph;
    private final BitSet holders = new BitSet();

    /** The holders that keep a loop from ever being empty. */
    private final BitSet lasting = new BitSet();

    /** The holders in which a total rests. An item is one until it gets there. */
    private final BitSet stores = new BitSet();

    /** Those, and all beyond them to which no item can get in another way. */
    private final BitSet totals;

    /** @param feedsReader by vertex of the connector's graph, whether channels lead from it to a take port */
    Totals(ValueFlow flow, Collection<Integer> puts, Collection<Integer> takes, IntPredicate feedsReader) {
        this.flow = flow;
        graph = flow.graph;
        BitSet read = graph.reach(takes, Direction.UP);
        flow.holders.forEach((holder, vertex) -> {
            holders.set(vertex);
            lasting.set(vertex, holder.register() || holder.startsWithTokens());
            // Credits that items pick up on their way, and whose values no reader gets, cannot be taken either.
            stores.set(vertex, holder.startsWithTokens() && !read.get(vertex) && feedsReader.test(vertex));
        });
        graph.components().stream().filter(loop -> loop.length > 1).forEach(this::findStores);
        totals = graph.reach(stores.stream().boxed().toList(), Direction.DOWN);
        totals.andNot(outsideStores(puts));
    }

    boolean has(Holder holder) {
        return totals.get(flow.vertex(holder));
    }

    /** The holders into which the contents of these can get once they have left them: as items, or among totals. */
    Predicate<Holder> beyond(Collection<Holder> sources) {
        BitSet reached = graph.reach(flow.exits(sources), Direction.DOWN);
        reached.and(totals);
        reached.or(outsideStores(
                flow.exits(sources.stream().filter(holder -> !has(holder)).toList())));
        return holder -> reached.get(flow.vertex(holder));
    }

    private BitSet outsideStores(Collection<Integer> starts) {
        return graph.reach(starts, Direction.DOWN, vertex -> !stores.get(vertex));
    }

    /** A total rests where it starts, and where it waits for the next item. */
    private void findStores(int[] loop) {
        List<Integer> combining =
                Arrays.stream(loop).filter(flow.combining::get).boxed().toList();
        if (combining.isEmpty() || Arrays.stream(loop).noneMatch(lasting::get)) {
            return;
        }
        Set<Integer> members = Arrays.stream(loop).boxed().collect(Collectors.toSet());
        members.stream().filter(lasting::get).forEach(stores::set);
        graph.spread(
                combining,
                Direction.UP,
                vertex -> members.contains(vertex) && !holders.get(vertex),
                (vertex, _) -> graph.edges(vertex, Direction.UP).stream()
                        .map(FlowGraph.Edge::to)
                        .filter(earlier -> members.contains(earlier) && holders.get(earlier))
                        .forEach(stores::set));
    }
}
