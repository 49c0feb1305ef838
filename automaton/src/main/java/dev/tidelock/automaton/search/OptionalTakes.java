package dev.tidelock.automaton.search;

import static dev.tidelock.automaton.search.Colouring.IDLE;

import com.google.common.collect.Sets;
import dev.tidelock.automaton.cel.ExpressionException;
import dev.tidelock.model.End;
import dev.tidelock.model.Value;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the take ports of which a step is allowed both ways: it gives the item if a take waits, and loses it otherwise. Such a
 * port is the only end that a lossy's item reaches, through nothing but syncs, filters and transformers.
 */
final class OptionalTakes {
    private record Arrival(int node, Value item) {}

    private final Circuit circuit;
    private final Flow flow;
    private final Colouring candidate;

    /** The nodes that the items of the lossy channels so far would reach. */
    private final BitSet reached = new BitSet();

    /** A rival may then use another rule, and so bring a filter another item. */
    private final boolean rulesFire;

    OptionalTakes(Flow flow) {
        this.flow = flow;
        circuit = flow.circuit;
        candidate = flow.colouring;
        rulesFire = IntStream.range(0, candidate.changes())
                .map(candidate::drawnIn)
                .anyMatch(atom -> atom != Circuit.NONE && circuit.kind[atom] == Kind.RULES);
    }

    /** To be called with the judge's acquittal of the candidate that the step describes. */
    void addTo(Step step, Judge verdict) {
        Set<Value> moved = Sets.newIdentityHashSet();
        IntStream.range(0, step.uses())
                .mapToObj(step::value)
                .filter(Objects::nonNull)
                .forEach(moved::add);
        long movedBytes = moved.stream().mapToLong(Value::size).sum();
        for (int change = 0; change < candidate.changes(); change++) {
            int atom = candidate.drawnIn(change);
            Step.Option option = atom != Circuit.NONE && circuit.kind[atom] == Kind.LOSSY ? follow(atom) : null;
            if (option != null
                    && !verdict.decidesPriority(option.end())
                    && movedBytes + candidate.resultBytes <= step.mostGivenBytes()) {
                step.addOption(option);
            }
        }
    }

    private Step.@Nullable Option follow(int lossy) {
        boolean passes = candidate.mode[lossy] == Colouring.PASS;
        Step.Option option = null;
        Deque<Arrival> arrivals = new ArrayDeque<>();
        boolean free = write(lossy, candidate.value(circuit.firstNode(lossy)), passes, arrivals);
        while (free && !arrivals.isEmpty()) {
            Arrival arrival = arrivals.remove();
            flow.effort.spend(circuit.readers[arrival.node()].length);
            for (int reader : circuit.readers[arrival.node()]) {
                int atom = circuit.atomOf[reader];
                if (option == null && isPlainTake(atom)) {
                    option = new Step.Option(atom, arrival.item());
                } else {
                    free = free && pass(atom, arrival.item(), passes, arrivals);
                }
            }
        }
        return free ? option : null;
    }

    private boolean isPlainTake(int atom) {
        return atom < circuit.ends
                && circuit.end(atom).kind() == End.Kind.TAKE
                && !circuit.end(atom).lossy();
    }

    /** Returns whether the atom needs nothing else to take the item. */
    private boolean pass(int atom, Value item, boolean passes, Deque<Arrival> arrivals) {
        try {
            return switch (circuit.kind[atom]) {
                case SYNC -> write(atom, item, passes, arrivals);
                case FILTER ->
                    !(passes && rulesFire)
                            && (!circuit.expression(atom).holds(flow.effort, item)
                                    || write(atom, item, passes, arrivals));
                case TRANSFORMER -> {
                    Value result = passes
                            ? candidate.value(circuit.nodeOf[circuit.firstOutput[atom]])
                            : flow.apply(circuit.expression(atom), item);
                    yield write(atom, result, passes, arrivals);
                }
                default -> false;
            };
        } catch (ExpressionException _) {
            return false;
        }
    }

    /** Returns whether the rest of the step is the same whether or not the atom writes its node. */
    private boolean write(int atom, Value item, boolean passes, Deque<Arrival> arrivals) {
        int wire = circuit.firstOutput[atom];
        int node = circuit.nodeOf[wire];
        if (reached.get(node) || candidate.flows(node) != passes || !shutsNobodyOut(wire, node)) {
            return false;
        }
        reached.set(node);
        arrivals.add(new Arrival(node, item));
        return true;
    }

    /** Another writer's item might be dropped behind the node, and so be able to pass only if this one is lost. */
    private boolean shutsNobodyOut(int wire, int node) {
        return Arrays.stream(circuit.readers[node]).anyMatch(reader -> isPlainTake(circuit.atomOf[reader]))
                || Arrays.stream(circuit.writers[node])
                        .filter(other -> other != wire)
                        .map(other -> circuit.atomOf[other])
                        .allMatch(other -> circuit.kind[other] == Kind.LOSSY && candidate.mode[other] == IDLE);
    }
}
