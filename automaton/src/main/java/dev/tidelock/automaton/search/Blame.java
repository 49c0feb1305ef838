package dev.tidelock.automaton.search;

import dev.tidelock.automaton.cel.Diagnosis;
import dev.tidelock.automaton.cel.Evaluation;
import dev.tidelock.automaton.cel.ExpressionException;
import dev.tidelock.automaton.cel.Reads;
import dev.tidelock.model.End;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Says what a failed expression of a {@link Flow} means for the items that it read. A stored item goes only if the expression would fail on
 * it beside any others. Otherwise a put among them is refused, which loses nothing, and without one the step waits.
 */
final class Blame {
    private final Flow flow;
    private final Circuit circuit;
    private final Ages ages;

    Blame(Flow flow, Ages ages) {
        this.flow = flow;
        this.ages = ages;
        circuit = flow.circuit;
    }

    /** Null if no item went into the evaluation, but only constants and what cells started with. */
    @Nullable
    Failure assign(Evaluation failed) {
        Provenance read = new Provenance(flow);
        failed.terms().forEach(term -> read.trace(failed.atom(), term, List.of()));
        BitSet deciders = read.deciders(failed);
        BitSet involved = (BitSet) read.ends.clone();
        involved.or(deciders);
        List<Integer> suspects = involved.stream()
                .filter(end -> !circuit.isOwnState(end) || !hasInitialContent(end))
                .boxed()
                .sorted((left, right) -> left.equals(right) ? 0 : first(left, right) == left ? -1 : 1)
                .toList();
        if (read.ends.stream().noneMatch(suspects::contains)) {
            return null;
        }
        // Emptying an atom's own state would start a total again, or stop the atom for good.
        List<Integer> items =
                suspects.stream().filter(end -> !circuit.isOwnState(end)).toList();
        // A stored item is not at fault by itself if another has steered it to the expression.
        List<Integer> unsteered = items.stream()
                .filter(item ->
                        isPut(item) || (!read.awaitsInput && deciders.stream().allMatch(item::equals)))
                .toList();
        Optional<Diagnosis.Proof> proof = involved.cardinality() == 1
                ? unsteered.stream().findFirst().map(only -> new Diagnosis.Proof(only, failed.failure()))
                : prove(failed, unsteered);
        if (proof.isPresent()) {
            return Failure.of(proof.get().item(), fault(proof.get().failure()));
        }
        int origin = items.isEmpty() ? Circuit.NONE : items.getFirst();
        List<Integer> stored = suspects.stream().filter(end -> !isPut(end)).toList();
        Step.Fault fault = fault(failed.failure());
        // Another writer's value is not this one's to see. Beside stored items, the refusal leaves out all values
        // anyway.
        boolean quotesOthers = stored.isEmpty() && suspects.size() > 1;
        return new Failure(
                isPut(origin) ? Failure.Verdict.GOES : Failure.Verdict.WAITS,
                origin,
                stored,
                quotesOthers ? new Step.Fault(fault.expression(), fault.errorWithoutItems()) : fault);
    }

    private Optional<Diagnosis.Proof> prove(Evaluation failed, List<Integer> items) {
        Map<Reads.Field, BitSet> origins = new HashMap<>();
        return Diagnosis.of(
                failed,
                items,
                field -> origins.computeIfAbsent(field, _ -> {
                    Provenance provenance = new Provenance(flow);
                    provenance.trace(failed.atom(), failed.terms().get(field.argument()), field.path());
                    return provenance.ends;
                }),
                flow.effort);
    }

    private boolean hasInitialContent(int cell) {
        return Objects.equals(flow.view.cell(cell), circuit.end(cell).initial());
    }

    static Step.Fault fault(ExpressionException failure) {
        return new Step.Fault(failure.expression, failure.description());
    }

    /** Of two ends, the one to look at first: a put, then a buffer, then a cell. Between two of a kind it is the older. */
    int first(int left, int right) {
        if (left == Circuit.NONE || right == Circuit.NONE) {
            return Math.max(left, right);
        }
        if (rank(left) != rank(right)) {
            return rank(left) < rank(right) ? left : right;
        }
        return ages.before(left, right) ? left : right;
    }

    private int rank(int end) {
        return isPut(end) ? 0 : circuit.kind[end] == Kind.CELL ? 2 : 1;
    }

    boolean isPut(int terminal) {
        return terminal >= 0 && terminal < circuit.ends && circuit.end(terminal).kind() == End.Kind.PUT;
    }
}
