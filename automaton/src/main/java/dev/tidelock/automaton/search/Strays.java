package dev.tidelock.automaton.search;

/** Finds out whether a candidate is made of several firings that share no wire. */
final class Strays {
    private Strays() {}

    static boolean in(Circuit circuit, Colouring candidate) {
        if (candidate.nodes.isEmpty()) {
            return false;
        }
        IntSet reached = new IntSet(circuit.nodes);
        reached.add(candidate.nodes.get(0));
        for (int i = 0; i < reached.size(); i++) {
            int node = reached.get(i);
            reach(circuit, candidate, circuit.atomOf[candidate.writer[node]], reached);
            for (int wire : circuit.readers[node]) {
                reach(circuit, candidate, circuit.atomOf[wire], reached);
            }
        }
        return reached.size() < candidate.nodes.size();
    }

    private static void reach(Circuit circuit, Colouring candidate, int atom, IntSet reached) {
        for (int wire = circuit.firstWire[atom]; wire < circuit.firstWire[atom + 1]; wire++) {
            int node = circuit.nodeOf[wire];
            if (circuit.isInput(wire) ? candidate.flows(node) : candidate.writer[node] == wire) {
                reached.add(node);
            }
        }
    }
}
