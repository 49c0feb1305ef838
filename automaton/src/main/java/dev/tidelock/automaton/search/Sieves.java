package dev.tidelock.automaton.search;

import dev.tidelock.model.Primitive;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds each source's {@link Sieve} by following its item downstream. A wire that leads out of sight ends a way, since whatever
 * comes back from there is assumed able to do anything.
 */
final class Sieves {
    private static final int MOST_WIRES = 4096;
    private static final int LONGEST_WAY = 256;

    /** A sieve travels with every round that relies on it. */
    private static final int MOST_CHARACTERS = 16 << 10;

    private final Circuit circuit;
    private final IntPredicate goal;
    private final Map<Integer, Optional<Sieve>> known = new HashMap<>(0);

    /** @param goal the atoms that end a way, besides high inputs, syncdrains and rules */
    Sieves(Circuit circuit, IntPredicate goal) {
        this.goal = goal;
        this.circuit = circuit;
    }

    /** Null if any item may matter. */
    @Nullable
    Sieve of(int source) {
        return known.computeIfAbsent(source, _ -> new Walk().from(source)).orElse(null);
    }

    private final class Walk {
        private final List<List<Primitive>> ways = new ArrayList<>();
        private final List<Primitive> way = new ArrayList<>();
        private final BitSet onWay = new BitSet();
        private int wires;
        private int characters;

        Optional<Sieve> from(int source) {
            return leave(source) ? Optional.of(new Sieve(List.copyOf(ways))) : Optional.empty();
        }

        /** Returns whether each way on from the atom has a filter. No item reaches a node twice. */
        private boolean leave(int atom) {
            for (int output = circuit.firstOutput[atom]; output < circuit.firstWire[atom + 1]; output++) {
                int node = circuit.nodeOf[output];
                if (onWay.get(node)) {
                    continue;
                }
                onWay.set(node);
                for (int reader : circuit.readers[node]) {
                    if (++wires > MOST_WIRES || onWay.cardinality() > LONGEST_WAY || !enter(reader)) {
                        return false;
                    }
                }
                onWay.clear(node);
            }
            return true;
        }

        private boolean enter(int wire) {
            int atom = circuit.atomOf[wire];
            if (goal.test(atom)) {
                return endWay();
            }
            return switch (circuit.kind[atom]) {
                case SYNC_DRAIN, RULES -> endWay();
                case PRIORITY_MERGER -> wire == circuit.firstWire[atom] ? endWay() : leave(atom);
                case FILTER ->
                    pass(atom, new Primitive.Filter(circuit.expression(atom).text()));
                case TRANSFORMER ->
                    pass(
                            atom,
                            new Primitive.Transformer(circuit.expression(atom).text()));
                default -> leave(atom);
            };
        }

        private boolean pass(int atom, Primitive channel) {
            way.add(channel);
            boolean filtered = leave(atom);
            way.removeLast();
            return filtered;
        }

        private boolean endWay() {
            if (!ways.contains(way)) {
                ways.add(List.copyOf(way));
                characters += way.toString().length();
            }
            return characters <= MOST_CHARACTERS && way.stream().anyMatch(Primitive.Filter.class::isInstance);
        }
    }
}
