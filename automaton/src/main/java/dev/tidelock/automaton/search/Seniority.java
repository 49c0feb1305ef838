package dev.tidelock.automaton.search;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Makes each bag and pool of a step give its oldest item with which the same sources can fire. They choose in {@linkplain End#turn turn}. A search
 * tries old items first, but it comes to the racks in any order, and may have chosen a rule or a route before them.
 */
final class Seniority {
    private final Circuit circuit;
    private final Search search;
    private final Search probe;

    // The sources of the best candidate so far: the others with their modes, and the racks in turn with the numbers of
    // their items.
    private final Map<Integer, Integer> plain = new LinkedHashMap<>();
    private final SequencedMap<Integer, Long> picks = new LinkedHashMap<>();

    /** @param probe another search over the same view */
    Seniority(Search search, Search probe) {
        this.search = search;
        this.probe = probe;
        circuit = search.flow.circuit;
        probe.flow.offers.skipsSleepers = true;
    }

    /**
     * Leaves the best candidate in the search, in place of an allowed one. Returns false if a search has run past its limit.
     *
     * @param allowed is last asked about that candidate, if it is asked at all
     */
    boolean enforce(Predicate<Flow> allowed) {
        if (search.colouring.failure != null || !hasPassedItemOver()) {
            return true;
        }
        adopt(search.flow);
        boolean improved = false;
        try {
            for (int rack : List.copyOf(picks.keySet())) {
                while (solve(probe, rack, allowed)) {
                    adopt(probe.flow);
                    improved = true;
                }
                if (probe.gaveUp()) {
                    return false;
                }
            }
        } finally {
            probe.reset();
        }
        return improved ? solve(search, Circuit.NONE, allowed) : allowed.test(search.flow);
    }

    private boolean hasPassedItemOver() {
        Colouring candidate = search.colouring;
        for (int change = 0; change < candidate.changes(); change++) {
            int atom = candidate.drawnIn(change);
            if (atom != Circuit.NONE && circuit.isRack(atom) && candidate.mode[atom] > 0) {
                return true;
            }
        }
        return false;
    }

    private void adopt(Flow flow) {
        Colouring candidate = flow.colouring;
        plain.clear();
        picks.clear();
        IntStream.range(0, candidate.changes())
                .map(candidate::drawnIn)
                .filter(atom -> atom != Circuit.NONE && circuit.kind[atom] == Kind.SOURCE)
                .boxed()
                .sorted(Comparator.comparingInt(source -> circuit.end(source).turn()))
                .forEach(source -> {
                    if (circuit.isRack(source)) {
                        picks.put(source, requireNonNull(flow.offers.held(source)).number);
                    } else {
                        plain.put(source, candidate.mode[source]);
                    }
                });
    }

    /** Seeks an allowed candidate with the same sources and items, but an older item at that rack and any at those after it. */
    private boolean solve(Search in, int improved, Predicate<Flow> allowed) {
        in.reset();
        Map<Integer, Offers.Range> ranges = new HashMap<>();
        boolean isLater = false;
        for (Map.Entry<Integer, Long> pick : picks.entrySet()) {
            long number = pick.getValue();
            ranges.put(
                    pick.getKey(),
                    isLater
                            ? Offers.Range.ALL
                            : pick.getKey() == improved
                                    ? new Offers.Range(Offers.Range.ALL.least(), number - 1)
                                    : new Offers.Range(number, number));
            isLater |= pick.getKey() == improved;
        }
        plain.keySet().forEach(source -> ranges.put(source, Offers.Range.ALL));
        in.flow.offers.ranges = ranges;
        plain.forEach((source, mode) -> in.flow.fire(source, mode, Causes.NONE));
        picks.sequencedKeySet().reversed().forEach(rack -> in.colouring.need(circuit.exitOf(rack), Causes.NONE));
        while (in.solve()) {
            Colouring candidate = in.colouring;
            if (candidate.failure == null
                    && picks.keySet().stream().allMatch(rack -> candidate.mode[rack] != Colouring.IDLE)
                    && !Strays.in(circuit, candidate)
                    && allowed.test(in.flow)) {
                return true;
            }
            in.reject();
        }
        return false;
    }
}
