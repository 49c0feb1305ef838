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

    /**
     * What becomes of a candidate that is too large, when its seed has no other. A put is refused. An item that is too large by itself becomes
     * a dead letter if no heap would do, or if a lossy would lose it as soon as its readers left. Other stored items wait.
     */
    static Failure verdict(Flow flow, Effects effects, int seed, Step.Fault fault) {
        Circuit circuit = flow.circuit;
        Colouring candidate = flow.colouring;
        List<Integer> givers = ends(flow)
                .filter(end -> circuit.kind[end] == Kind.SOURCE
                        || (circuit.kind[end] == Kind.CELL && flow.view.cell(end) != null))
                .boxed()
                .toList();
        if (givers.stream().anyMatch(flow.blame::isPut)) {
            // A put that is not the seed has a search of its own.
            return flow.blame.isPut(seed)
                    ? Failure.of(seed, fault)
                    : new Failure(Failure.Verdict.WAITS, Circuit.NONE, List.of(), fault);
        }
        boolean mayBeLost = IntStream.range(circuit.terminals, circuit.atoms)
                .anyMatch(atom -> circuit.kind[atom] == Kind.LOSSY
                        && candidate.mode[atom] == Colouring.PASS
                        && candidate.origin[circuit.firstNode(atom)] == seed);
        return givers.equals(List.of(seed))
                        && (mayBeLost || candidate.resultBytes > Step.MOST_BYTES)
                        && effects.hasRoomForLetter(flow)
                ? Failure.of(seed, fault)
                : new Failure(Failure.Verdict.WAITS, Circuit.NONE, givers, fault);
    }

    private static IntStream ends(Flow flow) {
        Circuit circuit = flow.circuit;
        Colouring candidate = flow.colouring;
        return IntStream.range(0, candidate.changes())
                .map(candidate::drawnIn)
                .filter(atom -> atom != Circuit.NONE)
                .flatMap(atom -> circuit.kind[atom] == Kind.RULES
                        ? IntStream.of(circuit.rules(atom).rows[candidate.mode[atom]].cells)
                        : IntStream.of(atom))
                .filter(atom -> atom < circuit.ends);
    }

    /** Notes the flow's candidate, which was sought within the step's limit. */
    void add(Flow flow, Step step, Ends ends, String cause) {
        List<Use> uses =
                ends(flow).mapToObj(end -> new Use(end, fingerprint(end, ends))).toList();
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
