package dev.tidelock.automaton;

import dev.tidelock.model.End;
import dev.tidelock.model.Value;
import java.util.Objects;
import java.util.stream.IntStream;

/** Tells a candidate as a {@link Step}. */
final class Effects {
    private final Circuit circuit;
    private final int[] deadLetterEnds;

    Effects(Circuit circuit) {
        this.circuit = circuit;
        deadLetterEnds = IntStream.range(0, circuit.ends)
                .filter(end ->
                        circuit.kind[end] == Kind.SINK && circuit.end(end).node() == End.NO_NODE)
                .toArray();
    }

    /** Returns whether anyone could tell that the step has fired: it moves an item at an end, or changes a cell. */
    boolean describe(Flow flow, Step step) {
        Colouring candidate = flow.colouring;
        boolean visible = false;
        step.clear();
        for (int change = 0; change < candidate.changes(); change++) {
            int atom = candidate.drawnIn(change);
            if (atom == Circuit.NONE) {
                continue;
            }
            if (atom < circuit.terminals) {
                step.use(atom, candidate.mode[atom], candidate.value(circuit.firstNode(atom)));
                visible = true;
            } else if (circuit.kind[atom] == Kind.RULES) {
                for (int cell : circuit.rules(atom).rows[candidate.mode[atom]].cells) {
                    step.use(cell, 0, candidate.nextCell[cell]);
                    visible = visible || !Objects.equals(candidate.nextCell[cell], flow.view.cell(cell));
                }
            }
        }
        return visible;
    }

    /** Describes the step that sets aside an item on which an expression failed, or returns false if it must wait. */
    boolean setAside(Flow flow, Colouring.Failure failure, Step step) {
        int origin = failure.origin();
        boolean cell = circuit.kind[origin] == Kind.CELL;
        int choice = cell ? 0 : flow.colouring.mode[origin];
        Value item = cell ? flow.view.cell(origin) : flow.view.item(origin, choice);
        step.clear();
        step.use(origin, choice, cell ? null : item);
        if (circuit.end(origin).kind() == End.Kind.PUT) {
            step.refuse(failure.cause());
            return true;
        }
        for (int end : deadLetterEnds) {
            if (flow.usable(end)) {
                step.use(end, 0, item);
                return true;
            }
        }
        return false;
    }
}
