package dev.tidelock.automaton.search;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Sees that some routers have fewer nodes to write to than they have items, as when twelve tasks have eleven workers. Backtracking
 * would try every assignment to learn that. This looks for a matching of the routers to the nodes.
 */
final class Crowding {
    /** For one search, which may be hard for other reasons. */
    private static final int MOST_PROBES = 1_000_000;

    /** The matching recurses so deep. */
    private static final int MOST_ROUTERS = 500;

    private final Flow flow;
    private final Circuit circuit;
    private final Colouring colouring;
    private final Colouring.Mark mark = new Colouring.Mark();
    private int probes;

    Crowding(Flow flow) {
        this.flow = flow;
        this.circuit = flow.circuit;
        this.colouring = flow.colouring;
    }

    /** Whether the pending routers cannot all pass their items on. Nothing may be left to propagate. */
    boolean isHopeless() {
        Map<Integer, List<Integer>> matched = new HashMap<>();
        for (int change = 0;
                change < colouring.changes() && probes++ < MOST_PROBES && matched.size() < MOST_ROUTERS;
                change++) {
            int atom = colouring.drawnIn(change);
            if (atom != Circuit.NONE
                    && circuit.kind[atom] == Kind.ROUTER
                    && colouring.mode[atom] == Colouring.PENDING) {
                List<Integer> nodes = nodesOpenTo(atom);
                if (!nodes.contains(Circuit.NONE) && !match(nodes, matched, new HashSet<>())) {
                    return true;
                }
            }
        }
        return false;
    }

    /** For each output that does not fail at once, the first node with several writers that it fills, or none. */
    private List<Integer> nodesOpenTo(int router) {
        List<Integer> nodes = new ArrayList<>();
        int before = colouring.nodes.size();
        colouring.save(mark);
        for (int wire = circuit.firstOutput[router]; wire < circuit.firstWire[router + 1]; wire++) {
            probes++;
            flow.fire(router, wire, Causes.NONE);
            if (flow.propagate()) {
                nodes.add(firstMergeFrom(before));
            }
            flow.undo(mark);
        }
        return nodes;
    }

    private int firstMergeFrom(int place) {
        for (int i = place; i < colouring.nodes.size(); i++) {
            if (circuit.writers[colouring.nodes.get(i)].length > 1) {
                return colouring.nodes.get(i);
            }
        }
        return Circuit.NONE;
    }

    /** @param matched for each node that is taken, those that are open to its router */
    private boolean match(List<Integer> nodes, Map<Integer, List<Integer>> matched, Set<Integer> tried) {
        flow.effort.spend(nodes.size());
        for (int node : nodes) {
            if (matched.putIfAbsent(node, nodes) == null) {
                return true;
            }
        }
        for (int node : nodes) {
            List<Integer> others = matched.get(node);
            if (others != null && tried.add(node) && match(others, matched, tried)) {
                matched.put(node, nodes);
                return true;
            }
        }
        return false;
    }
}
