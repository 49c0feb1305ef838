package dev.tidelock.automaton.search;

import java.util.BitSet;
import java.util.function.IntPredicate;

/**
 * The reasons that three-colouring gives for the wires that do not flow in a candidate. A reason starts at an end that
 * is not ready, a rule that its cells disable, or a flow that excludes the wire. It may also run round a cycle in the
 * direction of flow, which says only that no item can arrive. Rules can give an item that they have not got, so no such cycle runs through them.
 */
final class Reasons {
    private final Circuit circuit;
    private final Colouring candidate;
    private final View view;
    private final IntPredicate filterMayDrop;
    private final RuleFiring rules;
    /** The wires on which the atom gives a reason to the node. */
    private final BitSet fromAtom = new BitSet();

    /** For each node, how many of its readers give a reason, and whether all its writers do. */
    private final int[] blockedReaders;

    private final BitSet unsupplied = new BitSet();

    Reasons(Flow scratch, Colouring candidate, IntPredicate filterMayDrop) {
        this.candidate = candidate;
        this.filterMayDrop = filterMayDrop;
        circuit = scratch.circuit;
        view = scratch.view;
        rules = scratch.rules;
        blockedReaders = new int[circuit.nodes];
        do {
            findUnsupplied();
        } while (derive());
    }

    /** Whether the wire's node gives its atom a reason. */
    boolean fromNode(int wire) {
        int node = circuit.nodeOf[wire];
        if (candidate.flows(node)) {
            return !flows(wire);
        }
        if (circuit.isInput(wire)) {
            return unsupplied.get(node) || blockedReaders[node] > (fromAtom.get(wire) ? 1 : 0);
        }
        return blockedReaders[node] > 0;
    }

    private boolean flows(int wire) {
        int node = circuit.nodeOf[wire];
        return circuit.isInput(wire) ? candidate.flows(node) : candidate.writer[node] == wire;
    }

    /** Assumes every idle node unsupplied, and withdraws that wherever some writer has no reason. */
    private void findUnsupplied() {
        IntList doubted = new IntList();
        for (int node = 0; node < circuit.nodes; node++) {
            unsupplied.set(node, !candidate.flows(node));
        }
        for (int wire = 0; wire < circuit.wires; wire++) {
            if (!circuit.isInput(wire)) {
                doubted.add(wire);
            }
        }
        while (!doubted.isEmpty()) {
            int wire = doubted.removeLast();
            int node = circuit.nodeOf[wire];
            if (unsupplied.get(node) && !(needsOrigin(wire) ? fromAtom.get(wire) : gives(wire))) {
                unsupplied.clear(node);
                for (int reader : circuit.readers[node]) {
                    int atom = circuit.atomOf[reader];
                    for (int output = circuit.firstOutput[atom]; output < circuit.firstWire[atom + 1]; output++) {
                        doubted.add(output);
                    }
                }
            }
        }
    }

    /** Returns whether it found a new reason. Reasons run against the flow here, so it goes backwards. */
    private boolean derive() {
        boolean grew = false;
        for (int wire = circuit.wires - 1; wire >= 0; wire--) {
            if (needsOrigin(wire) && !flows(wire) && !fromAtom.get(wire) && gives(wire)) {
                fromAtom.set(wire);
                blockedReaders[circuit.nodeOf[wire]] += circuit.isInput(wire) ? 1 : 0;
                grew = true;
            }
        }
        return grew;
    }

    /** Whether the atom's reason on the wire must follow from others that are proven, and not only assumed. */
    private boolean needsOrigin(int wire) {
        return circuit.isInput(wire) || circuit.kind[circuit.atomOf[wire]] == Kind.RULES;
    }

    /** Whether the atom gives a reason on a wire that does not flow. */
    private boolean gives(int wire) {
        int atom = circuit.atomOf[wire];
        int first = circuit.firstWire[atom];
        boolean fired = candidate.mode[atom] != Colouring.IDLE;
        boolean input = circuit.isInput(wire);
        return switch (circuit.kind[atom]) {
            case SOURCE, SINK, CELL -> !view.usable(atom);
            case SYNC, SYNC_DRAIN, SPOUT, TRANSFORMER -> fromNode(circuit.otherWire(wire));
            case LOSSY -> !input && !fired && fromNode(first);
            case FILTER -> input ? fromNode(first + 1) && !filterMayDrop.test(atom) : fired || fromNode(first);
            case ASYNC_DRAIN -> fired;
            case PRIORITY_MERGER -> {
                if (fired) {
                    yield wire != first;
                }
                yield input ? fromNode(first + 2) : fromNode(first) && fromNode(first + 1);
            }
            case ROUTER -> fired || (input ? allOutputsBlocked(atom) : fromNode(first));
            case RULES -> fired || everyRuleBlocked(atom, wire);
        };
    }

    private boolean allOutputsBlocked(int router) {
        for (int wire = circuit.firstOutput[router]; wire < circuit.firstWire[router + 1]; wire++) {
            if (!fromNode(wire)) {
                return false;
            }
        }
        return true;
    }

    /** Whether each rule is disabled, or has a port other than {@code except} with a reason. */
    private boolean everyRuleBlocked(int atom, int except) {
        int first = circuit.firstWire[atom];
        for (RuleTable.Row row : circuit.rules(atom).rows) {
            if (!row.ports.isEmpty()
                    && row.ports.stream().noneMatch(port -> first + port != except && fromNode(first + port))
                    && !rules.disabledByCells(atom, row)) {
                return false;
            }
        }
        return true;
    }
}
