package dev.tidelock.automaton.search;

import dev.tidelock.model.Rule;
import dev.tidelock.model.Term;

/**
 * Judges the items of a {@link Flow} at sinks that a limit {@linkplain Ends#keepsOut has closed}. An item gets in if that of any end would
 * which the step uses up to make it. See journal/limits-stop-new-work.md.
 */
final class ClosedSinks {
    private final Flow flow;
    private final Circuit circuit;
    private final Colouring colouring;

    /** Those that got an item from a rule before all its inputs had flowed. Undoing does not forget them. */
    private final IntSet postponed;

    private final IntSet upstreamNodes;

    ClosedSinks(Flow flow) {
        this.flow = flow;
        circuit = flow.circuit;
        colouring = flow.colouring;
        postponed = new IntSet(circuit.ends);
        upstreamNodes = new IntSet(circuit.nodes);
    }

    void reset() {
        postponed.clear();
    }

    /** To be called when the colouring has no need left. */
    void judgePostponed() {
        for (int i = 0; i < postponed.size() && !flow.conflicted(); i++) {
            if (colouring.mode[postponed.get(i)] != Colouring.IDLE) {
                flow.judgeLimit(postponed.get(i));
            }
        }
    }

    /** Fails the flow, unless an end upstream lets the sink's item in or may yet do so. */
    void judge(int sink) {
        upstreamNodes.clear();
        upstreamNodes.add(circuit.firstNode(sink));
        boolean isComplete = true;
        int cause = Causes.NONE;
        for (int i = 0; i < upstreamNodes.size(); i++) {
            int node = upstreamNodes.get(i);
            flow.effort.spend(1);
            if (!colouring.flows(node)) {
                isComplete = false;
            } else if (visit(circuit.atomOf[colouring.writer[node]], sink)) {
                return;
            } else {
                cause = colouring.causes.union(cause, colouring.nodeCause[node]);
            }
        }
        if (isComplete) {
            colouring.reads.add(sink);
            flow.spoilProof();
            flow.fail(cause, circuit.firstNode(sink));
        } else {
            postponed.add(sink);
        }
    }

    /** Adds the nodes that the atom takes from, and returns whether it lets the item in by itself. */
    private boolean visit(int atom, int sink) {
        switch (circuit.kind[atom]) {
            case SOURCE -> {
                return atom < circuit.ends && letsIn(atom, sink);
            }
            case RULES -> {
                RuleTable.Row row = circuit.rules(atom).rows[colouring.mode[atom]];
                row.rule.inputs().forEach(input -> upstreamNodes.add(circuit.nodeOf[circuit.firstWire[atom] + input]));
                for (Rule.Assignment update : row.rule.updates()) {
                    int cell = circuit.rules(atom).cells[update.target()];
                    if (update.term() instanceof Term.Empty && flow.view.cell(cell) != null && letsIn(cell, sink)) {
                        return true;
                    }
                }
            }
            case PRIORITY_MERGER -> upstreamNodes.add(circuit.nodeOf[colouring.mode[atom]]);
            case SPOUT -> {}
            default -> upstreamNodes.add(circuit.firstNode(atom));
        }
        return false;
    }

    private boolean letsIn(int end, int sink) {
        colouring.reads.add(end);
        return !flow.keepsOut(sink, end);
    }
}
