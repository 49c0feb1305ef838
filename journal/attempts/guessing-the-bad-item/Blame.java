package dev.tidelock.automaton.search;

import com.google.common.primitives.Ints;
import dev.tidelock.automaton.cel.Diagnosis;
import dev.tidelock.automaton.cel.Diagnosis.Evaluation;
import dev.tidelock.automaton.cel.Expression;
import dev.tidelock.automaton.cel.ExpressionException;
import dev.tidelock.automaton.cel.Reads;
import dev.tidelock.model.End;
import dev.tidelock.model.Term;
import dev.tidelock.model.Value;
import java.lang.ref.SoftReference;
import java.util.BitSet;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the item to refuse or set aside when an expression of a {@link Flow} fails. The suspects are the items from which the
 * operands at fault were made. Of several, a put goes first, since its client is told and nothing acknowledged is lost.
 */
final class Blame {
    /** The acknowledged items of these ends may be at fault as well as the one that was blamed. */
    record Doubt(Evaluation evaluation, List<Integer> suspects) {}

    private final Strikes strikes = new Strikes();
    private final Flow flow;
    private final Circuit circuit;
    private final Ages ages;

    /** By the terms of an expression's several arguments: their values when it last succeeded. */
    private final IdentityHashMap<List<Term>, SoftReference<Value[]>> lastGood = new IdentityHashMap<>(0);

    Blame(Flow flow, Ages ages) {
        this.flow = flow;
        this.ages = ages;
        circuit = flow.circuit;
    }

    void succeeded(List<Term> terms, Value[] arguments) {
        if (arguments.length > 1) {
            lastGood.put(terms, new SoftReference<>(arguments));
        }
    }

    /** Whether an item went into the evaluation, and not only constants and atoms' own state. */
    boolean hasSuspect(Evaluation failed) {
        return failed.origin() != Circuit.NONE
                && (!circuit.isOwnState(failed.origin())
                        || !items(read(failed)).isEmpty()
                        || badFirstItem(failed) != Circuit.NONE);
    }

    private Provenance read(Evaluation failed) {
        Provenance all = new Provenance(flow);
        failed.terms().forEach(term -> all.trace(failed.atom(), term, List.of()));
        return all;
    }

    /**
     * The total that is still only its first item, and is alone at fault, or none. A reader condemns it only for a wrong
     * type or a missing field in the item itself, since the next item may mend anything else.
     */
    private int badFirstItem(Evaluation failed) {
        IntPredicate mayGo = cell -> circuit.startsWithItem(cell)
                && ends().hasFirstContent(cell)
                && (failed.failure().isWrongShape() || wouldAddTo(failed.atom(), cell));
        if (read(failed).state.stream().noneMatch(mayGo)) {
            return Circuit.NONE;
        }
        Diagnosis.Finding finding = Diagnosis.of(failed, flow.effort);
        Provenance atFault = trace(failed, finding, _ -> true);
        if (!items(atFault).isEmpty()) {
            return Circuit.NONE;
        }
        Provenance misshapen = Provenance.ofCopies(flow);
        finding.misshapen()
                .forEach(field -> misshapen.trace(failed.atom(), failed.terms().get(field.argument()), field.path()));
        return first(atFault.state.stream()
                .filter(mayGo)
                .filter(cell -> misshapen.state.get(cell) || wouldAddTo(failed.atom(), cell)));
    }

    private boolean wouldAddTo(int atom, int cell) {
        int rule = flow.colouring.mode[atom];
        return circuit.kind[atom] == Kind.RULES
                && rule >= 0
                && circuit.rules(atom).rows[rule].rule.updates().stream()
                        .anyMatch(update -> circuit.rules(atom).cells[update.target()] == cell
                                && update.term() instanceof Term.Cel);
    }

    private Ends ends() {
        return flow.view instanceof View.Actual actual ? actual.ends() : Ends.IDLE;
    }

    /** The evaluation must {@linkplain #hasSuspect have a suspect}. */
    Colouring.Failure assign(Evaluation failed) {
        var fault = new Step.Fault(failed.failure().expression, failed.failure().description());
        int firstItem = badFirstItem(failed);
        if (firstItem != Circuit.NONE) {
            return new Colouring.Failure(firstItem, null, fault);
        }
        BitSet suspects = items(read(failed));
        int fallback = circuit.isOwnState(failed.origin()) ? first(suspects.stream()) : failed.origin();
        BitSet unproven = suspects;
        if (suspects.cardinality() > 1) {
            Diagnosis.Finding finding = Diagnosis.of(failed, flow.effort);
            BitSet proven = proven(failed);
            unproven = items(failed, finding, argument -> !proven.get(argument));
            suspects = finding.missedLookUp() || unproven.isEmpty() ? items(failed, finding, _ -> true) : unproven;
        }
        int blamed = suspects.isEmpty() ? fallback : first(suspects.stream());
        int[] others = unproven.stream()
                .filter(end -> end != blamed && !isPut(end) && !stays(end))
                .toArray();
        return new Colouring.Failure(blamed, others.length == 0 ? null : new Doubt(failed, Ints.asList(others)), fault);
    }

    /**
     * The end whose item is to go in place of the blamed one, or none.
     *
     * <p>Beside a put, that is an item which has met {@link Ends#PUTS_SPARED} others and is seen to keep out one that suits this put. What cannot
     * be seen proves nothing, so {@code sampled} gets the sources of which the next verdict needs samples. Between acknowledged items one
     * must go at once, and that is one which has failed before, so no bad item costs more than one good one.
     */
    int overrule(int blamed, Doubt doubt, BitSet sampled) {
        int spared = isPut(blamed) ? Ends.PUTS_SPARED : 1;
        List<Integer> due = doubt.suspects().stream()
                .filter(end -> strikes.add(end, flow.item(end), flow.item(blamed)) > spared)
                .toList();
        if (!isPut(blamed)) {
            return first(due.stream().mapToInt(end -> end));
        }
        Ends ends = due.isEmpty() ? Ends.IDLE : ends();
        Alternatives alternatives = new Alternatives(flow, blamed, ends::sample);
        Evaluation failed = doubt.evaluation();
        List<Integer> inTheWay = alternatives.results(failed.atom(), failed.expression(), failed.terms()).stream()
                .filter(success -> !alternatives.failsLater(failed, success.value()))
                .map(success -> doubt.suspects().stream()
                        .filter(end -> !success.kept().get(end))
                        .toList())
                .filter(replaced -> !replaced.isEmpty())
                .min(Comparator.comparingInt(List::size))
                .orElse(List.of());
        sampled.or(alternatives.sources);
        return first(inTheWay.stream().filter(due::contains).mapToInt(end -> end));
    }

    /**
     * Of two ends that are equally suspect, the one to blame: a put, then a buffer, then a cell that the step would use up.
     * Between two of a kind it is the older, so that a bad item cannot stay while the good ones that meet it go.
     */
    int first(int left, int right) {
        if (left == Circuit.NONE || right == Circuit.NONE) {
            return Math.max(left, right);
        }
        if (rank(left) != rank(right)) {
            return rank(left) < rank(right) ? left : right;
        }
        return ages.before(left, right) ? left : right;
    }

    private int first(IntStream ends) {
        return ends.reduce(Circuit.NONE, this::first);
    }

    private int rank(int end) {
        if (circuit.kind[end] != Kind.CELL) {
            return isPut(end) ? 0 : 1;
        }
        return stays(end) ? 3 : 2;
    }

    boolean isPut(int terminal) {
        return terminal < circuit.ends && circuit.end(terminal).kind() == End.Kind.PUT;
    }

    private boolean stays(int end) {
        return circuit.kind[end] == Kind.CELL && !flow.colouring.consumed[end];
    }

    private BitSet items(Evaluation failed, Diagnosis.Finding finding, IntPredicate arguments) {
        return items(trace(failed, finding, arguments));
    }

    private Provenance trace(Evaluation failed, Diagnosis.Finding finding, IntPredicate arguments) {
        Provenance provenance = new Provenance(flow);
        for (Reads.Field field : finding.fields()) {
            if (arguments.test(field.argument())) {
                provenance.trace(failed.atom(), failed.terms().get(field.argument()), field.path());
            }
        }
        return provenance;
    }

    /** An atom's own state is no suspect, since emptying it could stop the connector for good. */
    private static BitSet items(Provenance provenance) {
        BitSet items = (BitSet) provenance.ends.clone();
        items.andNot(provenance.state);
        return items;
    }

    /** The arguments with which the expression's last success would have been one too. */
    private BitSet proven(Evaluation failed) {
        BitSet proven = new BitSet();
        SoftReference<Value[]> kept = lastGood.get(failed.terms());
        Value @Nullable [] good = kept == null ? null : kept.get();
        for (int i = 0; good != null && i < good.length; i++) {
            Value[] mixed = good.clone();
            mixed[i] = failed.arguments().get(i);
            proven.set(i, succeeds(failed.expression(), mixed));
        }
        return proven;
    }

    private boolean succeeds(Expression expression, Value[] arguments) {
        try {
            var _ = expression.apply(flow.effort, arguments);
            return true;
        } catch (ExpressionException _) {
            return false;
        }
    }
}
