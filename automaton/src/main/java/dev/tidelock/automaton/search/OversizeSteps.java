package dev.tidelock.automaton.search;

import dev.tidelock.model.Value;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The steps that searches have passed over as too large. To find one again would take all its memory again, so questions
 * are answered from here, on any thread.
 */
final class OversizeSteps {
    private record Use(int end, long fingerprint) {}

    private record Note(List<Use> uses, String cause) {}

    private final Circuit circuit;
    private final Map<Integer, Note> byEnd = new ConcurrentHashMap<>();
    private long leastLimitBytes = Long.MAX_VALUE;

    OversizeSteps(Circuit circuit) {
        this.circuit = circuit;
    }

    /** The step has no put, so each of its sources has one choice. */
    void add(Step step, Ends ends, String cause) {
        List<Use> uses = IntStream.range(0, step.uses())
                .map(step::end)
                .filter(end -> end < circuit.ends)
                .mapToObj(end -> new Use(end, fingerprint(end, ends)))
                .toList();
        Note note = new Note(uses, cause);
        uses.forEach(use -> byEnd.put(use.end(), note));
        leastLimitBytes = Math.min(leastLimitBytes, step.mostGivenBytes());
    }

    /** Whether one of them may fit the limit of this search. */
    boolean mayFit(Step next) {
        return next.mostGivenBytes() > leastLimitBytes;
    }

    /** Null unless the end lacks nothing else for such a step. */
    @Nullable
    Obstacle obstacle(int end, Ends ends) {
        Note note = byEnd.get(end);
        boolean stands = note != null
                && note.uses().stream()
                        .allMatch(use -> (use.end() == end || ends.ready(use.end()))
                                && fingerprint(use.end(), ends) == use.fingerprint());
        return note != null && stands ? new Obstacle(Obstacle.Kind.STRUCTURE, -1, -1, note.cause()) : null;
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
