package dev.tidelock.automaton.search;

import dev.tidelock.automaton.cel.Evaluation;
import dev.tidelock.automaton.cel.Expression;
import dev.tidelock.automaton.cel.Reads;
import dev.tidelock.model.Guard;
import dev.tidelock.model.Term;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Follows values of a colouring back to the sources and cells that they were made from, for {@link Blame}. */
final class Provenance {
    /** Past so many keys, a path stands for all that is below them. Paths could otherwise multiply at each expression. */
    private static final int MAX_PATH = 4;

    /** The field at a path of what a term of an atom gives. */
    private record Trail(int atom, Term term, List<Object> path) {}

    /** The ends that were reached. */
    final BitSet ends = new BitSet();

    /** Whether one of the {@link #deciders} is not known yet, since an output flows before all inputs of its rule do. */
    boolean awaitsInput;

    /** The filters and rule-based atoms that the values have come through. */
    private final BitSet passed = new BitSet();

    private final Flow flow;
    private final Circuit circuit;
    private final Set<Trail> seen = new HashSet<>();
    private final Deque<Trail> open = new ArrayDeque<>();

    Provenance(Flow flow) {
        this.flow = flow;
        circuit = flow.circuit;
    }

    void trace(int atom, Term term, List<Object> path) {
        add(atom, term, path);
        followAll();
    }

    private void followAll() {
        while (!open.isEmpty()) {
            flow.effort.spend(1);
            follow(open.remove());
        }
    }

    /**
     * The ends whose items have decided that the traced values reach this evaluation, at a filter or a guard. An atom's own state is
     * left out, since it routes items as the wiring does.
     */
    BitSet deciders(Evaluation failed) {
        Provenance tests = new Provenance(flow);
        tests.traceGuards(failed.atom(), failed.terms());
        passed.stream().forEach(atom -> {
            if (circuit.kind[atom] == Kind.FILTER) {
                tests.followResult(atom, circuit.expression(atom), List.of(new Term.Input(0)), List.of());
            } else {
                tests.traceGuards(atom, null);
            }
        });
        tests.followAll();
        awaitsInput = tests.awaitsInput;
        BitSet deciders = new BitSet();
        tests.ends.stream().filter(end -> !circuit.isOwnState(end)).forEach(deciders::set);
        return deciders;
    }

    /** Adds what an atom's rule has tested, up to the guard that has a call with these arguments. */
    private void traceGuards(int atom, @Nullable List<Term> failed) {
        if (circuit.kind[atom] == Kind.RULES) {
            circuit.rules(atom).rows[flow.colouring.mode[atom]].rule.guards().stream()
                    .takeWhile(guard -> tested(guard).noneMatch(term -> hasCall(term, failed)))
                    .flatMap(Provenance::tested)
                    .forEach(term -> add(atom, term, List.of()));
        }
    }

    /** Whether a cell is empty says nothing of its item. */
    private static Stream<Term> tested(Guard guard) {
        return switch (guard) {
            case Guard.Not(List<Guard> guards) -> guards.stream().flatMap(Provenance::tested);
            // A request only picks a pool's item, which would reach the same channels with any other.
            case Guard.Fits _ -> Stream.empty();
            case Guard.Equal(Term left, Term right) ->
                left instanceof Term.Empty || right instanceof Term.Empty ? Stream.empty() : Stream.of(left, right);
        };
    }

    @SuppressWarnings("ReferenceEquality")
    private static boolean hasCall(Term term, @Nullable List<Term> arguments) {
        return term instanceof Term.Cel call
                && (call.arguments() == arguments
                        || call.arguments().stream().anyMatch(inner -> hasCall(inner, arguments)));
    }

    private void add(int atom, Term term, List<Object> path) {
        Trail trail = new Trail(atom, term, path.subList(0, Math.min(path.size(), MAX_PATH)));
        if (seen.add(trail)) {
            open.add(trail);
        }
    }

    private void follow(Trail trail) {
        int atom = trail.atom();
        switch (trail.term()) {
            case Term.Input(int index) -> {
                int node = circuit.nodeOf[circuit.firstWire[atom] + index];
                if (flow.colouring.flows(node)) {
                    followWire(flow.colouring.writer[node], trail.path());
                } else {
                    awaitsInput = true;
                }
            }
            case Term.Memory(int cell) -> ends.set(circuit.rules(atom).cells[cell]);
            case Term.Cel cel -> followResult(atom, circuit.rules(atom).expression(cel), cel.arguments(), trail.path());
            case Term.Constant _, Term.Empty _ -> {}
        }
    }

    private void followWire(int output, List<Object> path) {
        int atom = circuit.atomOf[output];
        int mode = flow.colouring.mode[atom];
        passed.set(atom, circuit.kind[atom] == Kind.FILTER || circuit.kind[atom] == Kind.RULES);
        switch (circuit.kind[atom]) {
            case SOURCE -> ends.set(atom);
            case SPOUT -> {}
            case PRIORITY_MERGER -> add(atom, new Term.Input(mode - circuit.firstWire[atom]), path);
            case TRANSFORMER -> followResult(atom, circuit.expression(atom), List.of(new Term.Input(0)), path);
            case RULES ->
                circuit.rules(atom).rows[mode].rule.outputs().stream()
                        .filter(assignment -> assignment.target() == output - circuit.firstOutput[atom])
                        .forEach(assignment -> add(atom, assignment.term(), path));
            default -> add(atom, new Term.Input(0), path);
        }
    }

    private void followResult(int atom, Expression expression, List<Term> arguments, List<Object> path) {
        for (Reads.Field field : Reads.in(expression).of(expression.syntax(), path)) {
            add(atom, arguments.get(field.argument()), field.path());
        }
    }
}
