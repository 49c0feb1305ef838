package dev.tidelock.automaton.search;

import dev.tidelock.automaton.cel.Copies;
import dev.tidelock.automaton.cel.Expression;
import dev.tidelock.automaton.cel.Reads;
import dev.tidelock.model.Term;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Follows values of a colouring back to the sources and cells that they were made from, for {@link Blame}. */
final class Provenance {
    /** Past so many keys, a path stands for all that is below them. Paths could otherwise multiply at each expression. */
    private static final int MAX_PATH = 4;

    /** The field at a path of what a term of an atom gives. */
    private record Trail(int atom, Term term, List<Object> path) {}

    /** The ends that were reached. */
    final BitSet ends = new BitSet();

    /** The cells among them that are an atom's own state, such as a running total. */
    final BitSet state = new BitSet();

    private final Flow flow;
    private final Circuit circuit;
    private final Set<Trail> seen = new HashSet<>();
    private final Deque<Trail> open = new ArrayDeque<>();

    private boolean copiesOnly;

    Provenance(Flow flow) {
        this.flow = flow;
        circuit = flow.circuit;
    }

    /** One that stops at a value which an expression has computed. */
    static Provenance ofCopies(Flow flow) {
        Provenance provenance = new Provenance(flow);
        provenance.copiesOnly = true;
        return provenance;
    }

    void trace(int atom, Term term, List<Object> path) {
        add(atom, term, path);
        while (!open.isEmpty()) {
            flow.effort.spend(1);
            follow(open.remove());
        }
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
                followWire(flow.colouring.writer[node], trail.path());
            }
            case Term.Memory(int cell) -> {
                RuleTable rules = circuit.rules(atom);
                ends.set(rules.cells[cell]);
                state.set(rules.cells[cell], !rules.holdsItems(cell));
            }
            case Term.Cel cel -> followResult(atom, circuit.rules(atom).expression(cel), cel.arguments(), trail.path());
            case Term.Constant _, Term.Empty _ -> {}
        }
    }

    private void followWire(int output, List<Object> path) {
        int atom = circuit.atomOf[output];
        int mode = flow.colouring.mode[atom];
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
        for (Reads.Field field :
                copiesOnly ? Copies.of(expression, path) : Reads.in(expression).of(expression.syntax(), path)) {
            add(atom, arguments.get(field.argument()), field.path());
        }
    }
}
