package dev.tidelock.automaton.search;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Walks against the flow from a node that has no value, to find all that could still give it one. */
final class Upstream {
    /** The idle origins that are ready. */
    final IntList origins = new IntList();

    /** An output of a pending atom, or none. */
    int pendingWire;

    /** Whether a rule that has fired is waiting for an input to make a value on the way. */
    boolean waitingRule;

    /** Why the other ways are shut. */
    int barriers;

    private final Flow flow;
    private final Circuit circuit;
    private final Colouring colouring;
    private final @Nullable Outlets outlets;
    private final IntSet nodes;
    private final IntSet found;

    Upstream(Flow flow, @Nullable Outlets outlets) {
        this.flow = flow;
        this.outlets = outlets;
        circuit = flow.circuit;
        colouring = flow.colouring;
        nodes = new IntSet(circuit.nodes);
        found = new IntSet(circuit.atoms);
    }

    /** Returns how many wires it looked at. */
    int walk(int start) {
        int wires = 0;
        origins.clear();
        pendingWire = Circuit.NONE;
        waitingRule = false;
        barriers = Causes.NONE;
        nodes.clear();
        found.clear();
        nodes.add(start);
        for (int i = 0; i < nodes.size(); i++) {
            if (sinksUsable(nodes.get(i))) {
                for (int wire : circuit.writers[nodes.get(i)]) {
                    visit(wire);
                    wires++;
                }
            }
        }
        return wires;
    }

    private boolean sinksUsable(int node) {
        for (int wire : circuit.readers[node]) {
            if (circuit.atomOf[wire] >= circuit.terminals) {
                break;
            }
            if (!flow.usable(circuit.atomOf[wire])) {
                return false;
            }
        }
        return true;
    }

    private void visit(int wire) {
        int atom = circuit.atomOf[wire];
        int mode = colouring.mode[atom];
        Kind kind = circuit.kind[atom];
        int output = wire - circuit.firstOutput[atom];
        if (mode == Colouring.PENDING) {
            if (pendingWire == Circuit.NONE || (outlets != null && outlets.since(wire) < outlets.since(pendingWire))) {
                pendingWire = wire;
            }
        } else if (mode != Colouring.IDLE) {
            barriers = colouring.causes.union(barriers, colouring.atomCause[atom]);
            if (kind == Kind.RULES) {
                visitChosenRule(atom, output);
            }
        } else if (kind == Kind.RULES) {
            if (circuit.rules(atom).originated.get(output)) {
                addOrigin(atom);
            }
            visitInputs(atom, circuit.rules(atom).feeds[output]);
        } else if (kind == Kind.SPOUT || (kind == Kind.SOURCE && flow.usable(atom))) {
            addOrigin(atom);
        } else {
            for (int input = circuit.firstWire[atom]; input < circuit.firstOutput[atom]; input++) {
                nodes.add(circuit.nodeOf[input]);
            }
        }
    }

    private void visitChosenRule(int atom, int output) {
        RuleTable.Row row = circuit.rules(atom).rows[colouring.mode[atom]];
        for (int i = 0; i < row.feeds.size(); i++) {
            if (row.rule.outputs().get(i).target() == output) {
                waitingRule = true;
                visitInputs(atom, row.feeds.get(i));
            }
        }
    }

    private void visitInputs(int atom, BitSet inputs) {
        for (int input = inputs.nextSetBit(0); input >= 0; input = inputs.nextSetBit(input + 1)) {
            int node = circuit.nodeOf[circuit.firstWire[atom] + input];
            if (!colouring.flows(node)) {
                nodes.add(node);
            }
        }
    }

    private void addOrigin(int atom) {
        if (found.add(atom)) {
            origins.add(atom);
        }
    }
}
