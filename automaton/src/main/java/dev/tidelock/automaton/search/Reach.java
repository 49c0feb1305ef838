package dev.tidelock.automaton.search;

/** Follows an item through a candidate. */
final class Reach {
    private final Circuit circuit;
    private final Ages ages;
    private final IntSet nodes;

    Reach(Circuit circuit, Ages ages) {
        this.circuit = circuit;
        this.ages = ages;
        nodes = new IntSet(circuit.nodes);
    }

    /** Since when the sinks have waited that get the wire's item; {@link Ages#NEVER} if there are none. */
    long since(Colouring candidate, int wire) {
        long since = Ages.NEVER;
        nodes.clear();
        nodes.add(circuit.nodeOf[wire]);
        for (int i = 0; i < nodes.size(); i++) {
            for (int reader : circuit.readers[nodes.get(i)]) {
                int atom = circuit.atomOf[reader];
                if (circuit.kind[atom] == Kind.SINK) {
                    since = Math.min(since, ages.since(atom));
                } else if (circuit.kind[atom] == Kind.ROUTER && candidate.mode[atom] >= 0) {
                    follow(candidate, candidate.mode[atom]);
                } else {
                    for (int output = circuit.firstOutput[atom]; output < circuit.firstWire[atom + 1]; output++) {
                        follow(candidate, output);
                    }
                }
            }
        }
        return since;
    }

    private void follow(Colouring candidate, int output) {
        int node = circuit.nodeOf[output];
        if (candidate.flows(node) && candidate.writer[node] == output) {
            nodes.add(node);
        }
    }
}
