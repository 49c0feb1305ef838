package dev.tidelock.automaton.search;

import dev.tidelock.model.End;
import dev.tidelock.model.Value;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The steps that searches have passed over as too large. To find one again would take all its memory again, so questions
 * are answered from here, on any thread.
 */
final class OversizeSteps {
    private record Use(int end, long fingerprint) {}

    private record Note(List<Use> stores, List<Integer> takes, String cause) {}

    private final Circuit circuit;
    private final Map<Integer, Note> byEnd = new ConcurrentHashMap<>();
    private final Map<Integer, Note> byFirstTake = new TreeMap<>();
    private long leastLimitBytes = Long.MAX_VALUE;

    OversizeSteps(Circuit circuit) {
        this.circuit = circuit;
    }

    /** The step has no put, so each of its sources has one choice. */
    void add(Step step, Ends ends, String cause) {
        List<Integer> used = IntStream.range(0, step.uses())
                .map(step::end)
                .filter(end -> end < circuit.ends)
                .boxed()
                .toList();
        Note note = new Note(
                used.stream()
                        .filter(end -> !isTake(end))
                        .map(end -> new Use(end, fingerprint(end, ends)))
                        .toList(),
                used.stream().filter(this::isTake).toList(),
                cause);
        used.forEach(end -> byEnd.put(end, note));
        if (!note.takes().isEmpty()) {
            byFirstTake.put(note.takes().getFirst(), note);
        }
        leastLimitBytes = Math.min(leastLimitBytes, step.mostGivenBytes());
    }

    /** Whether one of them may fit the limit of this search. */
    boolean mayFit(Step next) {
        return next.mostGivenBytes() > leastLimitBytes;
    }

    /** Refuses the takes of each such step that is enabled. Beside a lossy only one, since the step may fit without it. */
    void refuseTakes(Ends ends, Step none) {
        for (Note note : byFirstTake.values()) {
            if (note.takes().stream().allMatch(ends::ready) && stands(note, Circuit.NONE, ends)) {
                note.takes().stream()
                        .filter(take -> !circuit.end(take).lossy() || !ends.drops(take))
                        .limit(circuit.has(Kind.LOSSY) ? 1 : Long.MAX_VALUE)
                        .forEach(take -> none.refuseTake(take, note.cause()));
            }
        }
    }

    /** Null unless the end lacks nothing but takes for such a step. */
    @Nullable
    Obstacle obstacle(int end, Ends ends) {
        Note note = byEnd.get(end);
        return note != null && stands(note, end, ends)
                ? new Obstacle(Obstacle.Kind.STRUCTURE, -1, -1, note.cause())
                : null;
    }

    private boolean stands(Note note, int askedEnd, Ends ends) {
        return note.stores().stream()
                .allMatch(use -> (use.end() == askedEnd || ends.ready(use.end()))
                        && fingerprint(use.end(), ends) == use.fingerprint());
    }

    private boolean isTake(int end) {
        return circuit.end(end).kind() == End.Kind.TAKE;
    }

    private long fingerprint(int end, Ends ends) {
        Value value = !ends.ready(end)
                ? null
                : switch (circuit.kind[end]) {
                    case SOURCE -> ends.item(end, 0);
                    case CELL -> ends.cell(end);
                    default -> null;
                };
        return value == null ? 0 : value.fingerprint();
    }
}
