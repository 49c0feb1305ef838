package dev.tidelock.automaton.deadlock;

import com.google.common.graph.GraphBuilder;
import com.google.common.graph.MutableGraph;
import dev.tidelock.automaton.search.Circuit;
import dev.tidelock.automaton.search.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Finds priority mergers that oppose each other: a cycle in which each one's high input comes with the next one's low. */
final class Priorities {
    private Priorities() {}

    static List<String> opposed(Network network) {
        List<String> warnings = new ArrayList<>();
        for (Region region : network.regions) {
            MutableGraph<Integer> forces = forces(network, region);
            // What is left after peeling off the mergers at the edges lies on or between cycles.
            for (boolean peeled = true; peeled; ) {
                peeled = false;
                for (int merger : List.copyOf(forces.nodes())) {
                    peeled |= (forces.inDegree(merger) == 0 || forces.outDegree(merger) == 0)
                            && forces.removeNode(merger);
                }
            }
            if (!forces.nodes().isEmpty()) {
                Circuit circuit = region.circuit;
                warnings.add("the priority mergers into "
                        + forces.nodes().stream()
                                .map(merger -> circuit.nodeName(circuit.nodeOf[circuit.firstOutput[merger]]))
                                .collect(Collectors.joining(", "))
                        + " oppose each other, so one of them may take its low input while its high input waits");
            }
        }
        return warnings;
    }

    private static MutableGraph<Integer> forces(Network network, Region region) {
        Circuit circuit = region.circuit;
        int[] mergers = IntStream.range(0, circuit.atoms)
                .filter(atom -> circuit.kind[atom] == Kind.PRIORITY_MERGER)
                .toArray();
        MutableGraph<Integer> forces = GraphBuilder.directed().build();
        region.suppose(Region.Stores.FREE, Region.ANY_ITEM);
        for (int first : mergers) {
            for (int i = 0; i < mergers.length && !network.spent(); i++) {
                int high = circuit.firstNode(first);
                int otherHigh = circuit.firstNode(mergers[i]);
                int otherLow = circuit.nodeOf[circuit.firstWire[mergers[i]] + 1];
                if (first != mergers[i]
                        && !region.anyAt(_ -> true, high, otherHigh)
                        && region.anyAt(_ -> true, high, otherLow)) {
                    forces.putEdge(first, mergers[i]);
                }
            }
        }
        return forces;
    }
}
