package dev.tidelock.automaton.search;

import dev.tidelock.automaton.cel.Evaluation;
import dev.tidelock.automaton.cel.Expression;
import dev.tidelock.automaton.cel.ExpressionException;
import dev.tidelock.automaton.cel.Fit;
import dev.tidelock.automaton.cel.Items;
import dev.tidelock.automaton.match.Wish;
import dev.tidelock.model.Guard;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Rule;
import dev.tidelock.model.Term;
import dev.tidelock.model.Value;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Carries out the chosen rule of a rule-based atom. Each output flows as soon as the inputs it is made from do. */
final class RuleFiring {
    private enum Truth {
        YES,
        NO,
        UNKNOWN
    }

    private final Flow flow;
    private final Circuit circuit;
    private final Colouring colouring;

    /** What the last {@link #wishAt} that found one rests on. */
    int wishCause;

    // The atom in hand, what its results rest on, and the origin of the term last evaluated.
    private int atom;
    private int cause;
    private int origin;

    RuleFiring(Flow flow) {
        this.flow = flow;
        circuit = flow.circuit;
        colouring = flow.colouring;
    }

    /** The atom's mode has just been set to the number of a rule. */
    void begin(int chosenAtom) {
        RuleTable.Row row = select(chosenAtom);
        int first = circuit.firstWire[atom];
        for (int wire = first; wire < circuit.firstOutput[atom]; wire++) {
            if (row.ports.get(wire - first)) {
                colouring.need(circuit.nodeOf[wire], cause);
            } else if (colouring.flows(circuit.nodeOf[wire])) {
                exclude(wire);
                return;
            }
        }
        for (int cell : row.cells) {
            colouring.reads.add(cell);
            if (!flow.usable(cell)) {
                fail();
                return;
            }
            colouring.inspected[cell] = false;
            colouring.nextCell[cell] = flow.view.cell(cell);
        }
        if (!mayHold(row.earlyGuards)) {
            fail();
        } else {
            advance(row, Circuit.NONE);
        }
    }

    /** A value has reached an input of an atom whose rule is chosen. */
    void arrive(int wire) {
        RuleTable.Row row = select(circuit.atomOf[wire]);
        if (row.ports.get(wire - circuit.firstWire[atom])) {
            advance(row, wire - circuit.firstWire[atom]);
        } else {
            exclude(wire);
        }
    }

    /** What a chosen rule that reads the idle node will demand of its item, given one that the rule has already. Null if nothing. */
    @Nullable
    Wish wishAt(int node) {
        for (int wire : circuit.readers[node]) {
            int reader = circuit.atomOf[wire];
            if (circuit.kind[reader] != Kind.RULES || colouring.mode[reader] < 0) {
                continue;
            }
            int wanted = wire - circuit.firstWire[reader];
            for (RuleTable.Match match :
                    circuit.rules(reader).rows[colouring.mode[reader]].matches.reversed()) {
                int other = circuit.nodeOf[
                        circuit.firstWire[reader] + (match.right() == wanted ? match.left() : match.right())];
                if ((match.left() == wanted || match.right() == wanted) && colouring.flows(other)) {
                    colouring.turnOn(colouring.origin[other]);
                    wishCause = colouring.causes.union(colouring.atomCause[reader], colouring.nodeCause[other]);
                    return new Wish(
                            match.right() == wanted ? match.fromLeft() : match.fromRight(),
                            colouring.value(other),
                            circuit.rules(reader).isPicker);
                }
            }
        }
        return null;
    }

    /** Whether the cells alone keep a rule from firing. It may leave a conflict behind. */
    boolean disabledByCells(int idleAtom, RuleTable.Row row) {
        atom = idleAtom;
        cause = Causes.NONE;
        for (int i = 0; i < row.feeds.size(); i++) {
            if (row.feeds.get(i).isEmpty() && evaluate(row.rule.outputs().get(i).term()) == null) {
                return true;
            }
        }
        return all(row.earlyGuards) == Truth.NO;
    }

    private RuleTable.Row select(int selected) {
        atom = selected;
        cause = colouring.atomCause[atom];
        return circuit.rules(atom).rows[colouring.mode[atom]];
    }

    private void exclude(int wire) {
        int node = circuit.nodeOf[wire];
        flow.fail(colouring.causes.union(cause, colouring.nodeCause[node]), node);
    }

    /** Only a guard that fails makes other items worth trying. */
    private void fail() {
        colouring.turnOnOperands();
        flow.fail(cause, someNode());
    }

    private int someNode() {
        return circuit.firstWire[atom] < circuit.firstWire[atom + 1] ? circuit.firstNode(atom) : Circuit.NONE;
    }

    /** @param arrived the input that is new, or none if all may be */
    private void advance(RuleTable.Row row, int arrived) {
        if (!circuit.rules(atom).isPicker && !mayMatch(row, arrived)) {
            return;
        }
        Rule rule = row.rule;
        boolean complete = true;
        for (int i = 0; i < rule.inputs().size(); i++) {
            int node = input(rule.inputs().get(i));
            if (colouring.flows(node)) {
                cause = colouring.causes.union(cause, colouring.nodeCause[node]);
            } else {
                complete = false;
            }
        }
        if (complete && !mayHold(row.lateGuards)) {
            fail();
            return;
        }
        for (int i = 0; i < rule.outputs().size(); i++) {
            Rule.Assignment output = rule.outputs().get(i);
            int wire = circuit.firstOutput[atom] + output.target();
            if (colouring.writer[circuit.nodeOf[wire]] != wire && arrived(row.feeds.get(i))) {
                Value item = evaluate(output.term());
                if (item == null) {
                    fail();
                    return;
                }
                colouring.guessed |= View.perhapsEmpty(item);
                flow.write(wire, View.perhapsEmpty(item) ? View.UNKNOWN : item, origin, cause);
            }
        }
        for (int i = 0; complete && i < rule.updates().size(); i++) {
            Rule.Assignment update = rule.updates().get(i);
            colouring.nextCell[circuit.rules(atom).cells[update.target()]] = evaluate(update.term());
        }
    }

    /** An input that is to match one that flows is sought next, so that a mismatch is found before others multiply it. */
    private boolean mayMatch(RuleTable.Row row, int arrived) {
        for (int i = 0; i < row.matches.size(); i++) {
            RuleTable.Match match = row.matches.get(i);
            int left = input(match.left());
            int right = input(match.right());
            if (colouring.flows(left) != colouring.flows(right)) {
                colouring.need(colouring.flows(left) ? right : left, colouring.atomCause[atom]);
            } else if (colouring.flows(left)
                    && (arrived == Circuit.NONE || arrived == match.left() || arrived == match.right())
                    && isMismatch(
                            match.fromLeft(), left, right, row.rule.inputs().size() == 2)) {
                colouring.noteOperand(colouring.origin[left]);
                colouring.noteOperand(colouring.origin[right]);
                // The other inputs have no part in it, so their items are not tried again.
                cause = colouring.causes.union(
                        cause, colouring.causes.union(colouring.nodeCause[left], colouring.nodeCause[right]));
                fail();
                return false;
            }
        }
        return true;
    }

    /** @param cheaply since the whole guard is judged next anyway */
    private boolean isMismatch(Fit fit, int leftNode, int rightNode, boolean cheaply) {
        Value left = colouring.value(leftNode);
        Value right = colouring.value(rightNode);
        return !View.unknown(left) && !View.unknown(right) && fit.rulesOut(left, right, cheaply, flow.effort);
    }

    private int input(int index) {
        return circuit.nodeOf[circuit.firstWire[atom] + index];
    }

    private boolean arrived(BitSet inputs) {
        for (int index = inputs.nextSetBit(0); index >= 0; index = inputs.nextSetBit(index + 1)) {
            if (!colouring.flows(input(index))) {
                return false;
            }
        }
        return true;
    }

    private boolean mayHold(List<Guard> guards) {
        Truth truth = all(guards);
        colouring.guessed |= truth == Truth.UNKNOWN;
        return truth != Truth.NO;
    }

    private Truth all(List<Guard> guards) {
        Truth all = Truth.YES;
        for (int i = 0; i < guards.size() && all != Truth.NO; i++) {
            Truth truth = judge(guards.get(i));
            all = truth == Truth.YES ? all : truth;
        }
        return all;
    }

    private Truth judge(Guard guard) {
        return switch (guard) {
            case Guard.Equal(Term left, Term right) -> equal(left, right);
            case Guard.Fits _ -> fits();
            case Guard.Not(List<Guard> guards) ->
                switch (all(guards)) {
                    case YES -> Truth.NO;
                    case NO -> Truth.YES;
                    case UNKNOWN -> Truth.UNKNOWN;
                };
        };
    }

    private Truth fits() {
        int ask = input(Primitive.Pool.ASK);
        int held = input(Primitive.Pool.HELD);
        if (View.unknown(colouring.value(ask)) || View.unknown(colouring.value(held))) {
            return Truth.UNKNOWN;
        }
        if (flow.offers.isFoundFor(colouring.origin[held], colouring.value(ask))) {
            return Truth.YES;
        }
        colouring.noteOperand(colouring.origin[ask]);
        colouring.noteOperand(colouring.origin[held]);
        Fit fit = circuit.rules(atom).rows[0].matches.getFirst().fromLeft();
        return new Wish(fit, colouring.value(ask), true).isMetBy(colouring.value(held), flow.effort)
                ? Truth.YES
                : Truth.NO;
    }

    private Truth equal(Term leftTerm, Term rightTerm) {
        Value left = evaluate(leftTerm);
        int leftOrigin = origin;
        Value right = evaluate(rightTerm);
        if (left == null || right == null) {
            Value other = left == null ? right : left;
            if (View.perhapsEmpty(other)) {
                return Truth.UNKNOWN;
            }
            return other == null ? Truth.YES : Truth.NO;
        }
        if (View.unknown(left) || View.unknown(right)) {
            return Truth.UNKNOWN;
        }
        colouring.noteOperand(leftOrigin);
        colouring.noteOperand(origin);
        return Items.same(left, right, flow.effort) ? Truth.YES : Truth.NO;
    }

    private @Nullable Value evaluate(Term term) {
        origin = Circuit.NONE;
        return switch (term) {
            case Term.Empty _ -> null;
            case Term.Constant(Value value) -> value;
            case Term.Input(int index) -> {
                origin = colouring.origin[input(index)];
                yield colouring.value(input(index));
            }
            case Term.Memory(int cell) -> {
                origin = circuit.rules(atom).cells[cell];
                yield flow.view.cell(origin);
            }
            case Term.Cel cel -> call(cel);
        };
    }

    private @Nullable Value call(Term.Cel term) {
        Value[] arguments = new Value[term.arguments().size()];
        Value unknown = null;
        int suspect = Circuit.NONE;
        boolean unknownCell = false;
        for (int i = 0; i < arguments.length; i++) {
            Value argument = evaluate(term.arguments().get(i));
            if (argument == null) {
                return null;
            }
            arguments[i] = argument;
            if (View.unknown(argument) && !View.perhapsEmpty(unknown)) {
                unknown = argument;
            }
            unknownCell |= View.unknown(argument) && origin != Circuit.NONE && circuit.kind[origin] == Kind.CELL;
            colouring.noteOperand(origin);
            suspect = flow.blame.first(suspect, origin);
        }
        origin = suspect;
        if (unknown != null) {
            // The cell may hold something for which every put is refused.
            colouring.guessed |= unknownCell && flow.blame.isPut(suspect);
            return unknown;
        }
        Expression expression = circuit.rules(atom).expression(term);
        try {
            return flow.apply(expression, arguments);
        } catch (ExpressionException e) {
            flow.expressionFailed(
                    new Evaluation(atom, term.arguments(), expression, List.of(arguments), e),
                    suspect,
                    cause,
                    someNode());
            return View.UNKNOWN;
        }
    }
}
