package dev.tidelock.automaton.search;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import dev.tidelock.automaton.Effort;
import dev.tidelock.automaton.cel.FieldClasses;
import dev.tidelock.automaton.cel.Items;
import dev.tidelock.model.Value;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Remembers the steps that left the search no choice: one source's item runs through syncs and {@linkplain Comparisons simple filters} to
 * sinks. Any item whose fields are of the same {@linkplain FieldClasses classes} gets the same verdicts, and so reaches the same sinks.
 *
 * <p>Each source has a decision tree, which reads fields in the order in which its filters do. It is only for regions without routers,
 * lossies and priorities, where a step is allowed whatever other steps there are. See journal/cheap-gains.md.
 */
final class StepCache {
    /** So the cache adds little to the memory that its circuit takes. */
    private static final int SLOTS_PER_WIRE = 12;

    private static final int SLOTS_PER_NODE = 10;

    private sealed interface Node {}

    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    private record Branch(FieldClasses classes, @Nullable Node[] children) implements Node {}

    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    private record Leaf(int[] ends) implements Node {}

    private final Circuit circuit;
    private final View view;
    private final Effort effort;
    private final @Nullable Node[] roots;
    private final Map<String, FieldClasses> fields = new HashMap<>(0);
    private long freeSlots;

    StepCache(Circuit circuit, View view, Effort effort) {
        this.circuit = circuit;
        this.view = view;
        this.effort = effort;
        roots = new Node[circuit.ends];
        freeSlots = (long) SLOTS_PER_WIRE * circuit.wires;
        SetMultimap<String, Object> constants = HashMultimap.create();
        for (int atom = circuit.terminals; atom < circuit.atoms; atom++) {
            if (circuit.kind[atom] == Kind.FILTER) {
                constants.putAll(circuit.expression(atom).comparedConstants());
            }
        }
        constants.asMap().forEach((field, compared) -> fields.put(field, new FieldClasses(field, compared)));
    }

    /** Describes the step of the origin's oldest item, and returns its ends. Null if it is not known, or one of its sinks is not ready. */
    int @Nullable [] recall(int origin, Step step) {
        Value item = origin < circuit.ends && roots[origin] != null ? view.item(origin, 0) : null;
        int[] ends = item == null ? null : endsReached(origin, item);
        if (ends == null) {
            return null;
        }
        effort.spend(ends.length);
        for (int end : ends) {
            if (!view.usable(end) || view.keepsOut(end, origin, item)) {
                return null;
            }
        }
        step.clear();
        for (int end : ends) {
            step.use(end, 0, item);
        }
        return ends;
    }

    /** The origin, and then the sinks that the item reaches from it. Null if they are not known. */
    int @Nullable [] endsReached(int origin, Value item) {
        Node node = roots[origin];
        while (node instanceof Branch branch) {
            int found = classify(branch.classes(), item);
            node = found == FieldClasses.NONE ? null : branch.children()[found];
        }
        return node instanceof Leaf(int[] ends) ? ends : null;
    }

    /** Takes a step that the search has just found from the origin, and keeps it if it is of the kind. */
    void offer(int origin, Colouring candidate, Step step) {
        if (freeSlots <= 0 || !hasNoChoice(origin, candidate)) {
            return;
        }
        Value item = Objects.requireNonNull(view.item(origin, 0));
        Set<String> read = new LinkedHashSet<>();
        for (int change = 0; change < candidate.changes(); change++) {
            int atom = candidate.drawnIn(change);
            if (atom != Circuit.NONE && circuit.kind[atom] == Kind.FILTER) {
                if (!circuit.expression(atom).isPlainOn(effort, item)) {
                    return;
                }
                read.addAll(circuit.expression(atom).comparedConstants().keySet());
            }
        }
        @Nullable Node[] siblings = roots;
        int place = origin;
        for (String field : read) {
            FieldClasses classes = Objects.requireNonNull(fields.get(field));
            if (siblings[place] == null) {
                siblings[place] = new Branch(classes, new Node[classes.count()]);
                freeSlots -= SLOTS_PER_NODE + classes.count();
            }
            siblings = ((Branch) Objects.requireNonNull(siblings[place])).children();
            place = classify(classes, item);
            if (place == FieldClasses.NONE) {
                return;
            }
        }
        siblings[place] =
                new Leaf(IntStream.range(0, step.uses()).map(step::end).toArray());
        freeSlots -= SLOTS_PER_NODE + step.uses();
    }

    private boolean hasNoChoice(int origin, Colouring candidate) {
        boolean fixed = origin < circuit.ends
                && !circuit.isRack(origin)
                && candidate.mode[origin] == 0
                && candidate.failure == null;
        for (int change = 0; fixed && change < candidate.changes(); change++) {
            int atom = candidate.drawnIn(change);
            fixed = atom == Circuit.NONE
                    || switch (circuit.kind[atom]) {
                        case SOURCE -> atom == origin;
                        case SINK -> !circuit.end(atom).lossy();
                        case SYNC -> true;
                        case FILTER ->
                            !circuit.expression(atom).comparedConstants().isEmpty();
                        default -> false;
                    };
        }
        return fixed;
    }

    private int classify(FieldClasses classes, Value item) {
        effort.enter();
        try {
            effort.read(item.size());
            return classes.of(Items.field(item, classes.field));
        } catch (IOException _) {
            // The search finds out whether that matters.
            return FieldClasses.NONE;
        } finally {
            effort.leave();
        }
    }
}
