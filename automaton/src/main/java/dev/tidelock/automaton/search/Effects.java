package dev.tidelock.automaton.search;

import com.google.common.collect.Sets;
import dev.tidelock.automaton.Effort;
import dev.tidelock.model.End;
import dev.tidelock.model.Value;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;

/** Tells a candidate as a {@link Step}. */
final class Effects {
    private final Circuit circuit;
    private final Ends ends;
    private final int[] deadLetterEnds;

    Effects(Circuit circuit, Ends ends) {
        this.ends = ends;
        this.circuit = circuit;
        deadLetterEnds = circuit.deadLetterEnds();
    }

    /** Returns whether anyone could tell that the step has fired: it moves an item at an end, or changes a cell. A step that is {@linkplain #isTooLarge too large}, or for which a cell has no room, counts as none. */
    boolean describe(Flow flow, Step step) {
        Colouring candidate = flow.colouring;
        boolean visible = false;
        boolean fits = true;
        step.clear();
        for (int change = 0; change < candidate.changes(); change++) {
            int atom = candidate.drawnIn(change);
            if (atom == Circuit.NONE) {
                continue;
            }
            if (atom < circuit.terminals) {
                step.use(atom, candidate.mode[atom], candidate.value(circuit.firstNode(atom)));
                step.addPick(atom, flow.offers.held(atom));
                if (circuit.end(atom).lossy() && flow.view.drops(atom)) {
                    candidate.reads.add(atom);
                } else {
                    visible = true;
                }
            } else if (circuit.kind[atom] == Kind.RULES) {
                for (int cell : circuit.rules(atom).rows[candidate.mode[atom]].cells) {
                    Value next = candidate.nextCell[cell];
                    step.use(cell, 0, next);
                    visible = visible || !Objects.equals(next, flow.view.cell(cell));
                    if (next != null && next.size() > ends.cellRoom(cell) && !next.equals(flow.view.cell(cell))) {
                        candidate.reads.add(cell);
                        fits = false;
                    }
                }
            }
        }
        return visible && fits && !isTooLarge(flow, step);
    }

    /** Whether the step gives more to its sinks and cells than a step may. A value that several get counts once. */
    boolean isTooLarge(Flow flow, Step step) {
        long mostBytes = mostBytes(flow, step);
        long bytes = 0;
        for (int use = 0; use < step.uses(); use++) {
            Value value = step.value(use);
            bytes += value == null ? 0 : value.size();
        }
        if (bytes <= mostBytes) {
            return false;
        }
        return givesOver(mostBytes, flow.effort, step);
    }

    /** Copies of one value, such as those of split buffers, become one object, which a record or a message then holds once. */
    private boolean givesOver(long mostBytes, Effort effort, Step step) {
        Set<Value> read = Sets.newIdentityHashSet();
        Map<Value, Value> given = new HashMap<>();
        long bytes = 0;
        for (int use = 0; use < step.uses() && bytes <= mostBytes; use++) {
            Value value = step.value(use);
            if (value == null || circuit.kind[step.end(use)] == Kind.SOURCE) {
                continue;
            }
            if (read.add(value)) {
                effort.compare(value.size());
            }
            Value first = given.putIfAbsent(value, value);
            if (first == null) {
                bytes += value.size();
            } else {
                step.replace(use, first);
            }
        }
        return bytes > mostBytes;
    }

    /** Items that are only passed on take no more memory than they did. */
    private static long mostBytes(Flow flow, Step step) {
        return flow.colouring.resultBytes > step.mostGivenBytes() ? step.mostGivenBytes() : Step.MOST_BYTES;
    }

    static String whyTooLarge(Flow flow, Step step) {
        long mostBytes = mostBytes(flow, step);
        return "its step would move over " + mostBytes + " bytes of different values"
                + (mostBytes < Step.MOST_BYTES ? ", which is all that its servers' heaps allow" : "");
    }

    /** Whether an item could be moved to the dead letters now. */
    boolean hasRoomForLetter(Flow flow) {
        return IntStream.of(deadLetterEnds).anyMatch(flow::usable);
    }

    boolean refuse(Flow flow, int source, String cause, Step step) {
        Failure failure = Failure.of(source, new Step.Fault("", cause));
        flow.colouring.failure = failure;
        return settle(flow, failure, step);
    }

    /** Describes the step that refuses or sets aside an item in place of a failed one, or returns false if that must wait. */
    boolean settle(Flow flow, Failure failure, Step step) {
        step.meet(failure, flow.offers);
        if (failure.verdict() != Failure.Verdict.GOES) {
            return false;
        }
        if (circuit.end(failure.origin()).kind() != End.Kind.PUT) {
            return moveToDeadLetters(flow, failure.origin(), failure.fault(), step);
        }
        remove(flow, failure.origin(), step);
        // The writer may have no right to see the stored items, and `why` gives the connector's admin the whole error.
        step.refuse(
                failure.suspects().isEmpty()
                        ? failure.fault().error()
                        : failure.fault().errorWithoutItems() + "; the fault may also lie in what it met in "
                                + circuit.names(failure.suspects()));
        return true;
    }

    private boolean moveToDeadLetters(Flow flow, int origin, Step.Fault fault, Step step) {
        remove(flow, origin, step);
        for (int end : deadLetterEnds) {
            if (flow.usable(end)) {
                step.use(end, 0, flow.item(origin));
                step.blame(fault);
                return true;
            }
        }
        return false;
    }

    private void remove(Flow flow, int origin, Step step) {
        boolean cell = circuit.kind[origin] == Kind.CELL;
        step.clear();
        step.use(origin, cell ? 0 : flow.colouring.mode[origin], cell ? null : flow.item(origin));
        step.addPick(origin, flow.offers.held(origin));
        addPartners(flow, origin, step);
    }

    /** A lossy sink is none, since it accepts whatever its state. */
    private void addPartners(Flow flow, int origin, Step step) {
        Colouring candidate = flow.colouring;
        for (int change = 0; change < candidate.changes(); change++) {
            int atom = candidate.drawnIn(change);
            if (atom == Circuit.NONE || atom == origin) {
                continue;
            }
            if (atom < circuit.terminals && !circuit.end(atom).lossy()) {
                step.addPartner(atom, candidate.mode[atom]);
                step.addPick(atom, flow.offers.held(atom));
            } else if (circuit.kind[atom] == Kind.RULES) {
                IntStream.of(circuit.rules(atom).rows[candidate.mode[atom]].cells)
                        .filter(cell -> cell != origin)
                        .forEach(cell -> step.addPartner(cell, 0));
            }
        }
    }
}
