package dev.tidelock.compiler;

import dev.tidelock.compiler.FlowGraph.Direction;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Term;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;

/**
 * Finds what holds running totals: values that the connector computes from their own earlier ones and from items. No
 * put replaces such a value and no take removes it, and it is no item of anybody's.
 */
final class Totals {
    private final BitSet folding = new BitSet();
    private final BitSet combining = new BitSet();

    /** The holders that keep a loop from ever being empty. */
    private final BitSet lasting = new BitSet();

    void addRules(int vertex, Primitive.Rules rules, int inputs) {
        folding.set(
                vertex,
                rules.rules().stream()
                        .flatMap(rule -> rule.updates().stream())
                        .anyMatch(update -> update.term() instanceof Term.Cel && Holders.readsCell(update.term())));
        combining.set(vertex, inputs > 1);
    }

    void addHolder(int vertex, Succession.Holder holder) {
        if (holder.register() || holder.startsWithTokens()) {
            lasting.set(vertex);
        }
    }

    /** The vertices that make totals, and those beyond to which no item of these puts can get as it is. */
    BitSet in(FlowGraph graph, Collection<Integer> puts) {
        BitSet makers = (BitSet) folding.clone();
        makers.and(lasting);
        for (int[] loop : graph.components()) {
            if (loop.length > 1
                    && Arrays.stream(loop).anyMatch(lasting::get)
                    && Arrays.stream(loop).anyMatch(combining::get)) {
                Arrays.stream(loop).forEach(makers::set);
            }
        }
        if (makers.isEmpty()) {
            return makers;
        }
        List<Integer> starts = makers.stream().boxed().toList();
        BitSet totals = graph.reach(starts, Direction.DOWN);
        graph.spread(puts, Direction.DOWN, vertex -> !makers.get(vertex), (vertex, _) -> totals.clear(vertex));
        return totals;
    }
}
