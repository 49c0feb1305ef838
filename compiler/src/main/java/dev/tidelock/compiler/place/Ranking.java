package dev.tidelock.compiler.place;

import dev.tidelock.model.Cut;
import dev.tidelock.model.End;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.stream.Collectors;

/** Orders the fragments of a region by how well each would do as the root, which decides the steps. */
final class Ranking {
    /** With fewer, it matters more that the root is where the writers meet, which saves their steps a trip. */
    private static final int MANY_WRITERS = 32;

    private Ranking() {}

    /** The root first, then the others by their distance from it. The fragments are given by shard. */
    static List<Draft> order(SortedMap<Integer, Draft> region) {
        List<Draft> order = new ArrayList<>(List.of(root(region.values())));
        Set<Integer> ranked = new HashSet<>(Set.of(order.getFirst().shard));
        for (int index = 0; index < order.size(); index++) {
            for (Cut cut : order.get(index).cuts) {
                if (ranked.add(cut.neighbour())) {
                    order.add(Objects.requireNonNull(region.get(cut.neighbour())));
                }
            }
        }
        return order;
    }

    /** With the writers if they are all in one fragment, and otherwise where most of them meet, or all of very many. */
    private static Draft root(Collection<Draft> region) {
        // Only the root decides all steps at its ends.
        Optional<Draft> withBuffer =
                region.stream().filter(draft -> draft.decidesAtBuffer).findAny();
        if (withBuffer.isPresent()) {
            return withBuffer.get();
        }
        List<Draft> writers = having(End.Kind.PUT, region);
        if (writers.isEmpty()) {
            writers = having(End.Kind.POP, region);
        }
        if (writers.size() == 1) {
            return writers.getFirst();
        }
        // With a centre as the root, every other fragment may fold.
        List<Draft> readers = region.stream()
                .filter(draft -> draft.ends.stream().anyMatch(end -> end.kind().sink() && end.node() != End.NO_NODE))
                .toList();
        if (readers.size() == 1
                && writers.stream()
                                .mapToLong(draft -> draft.count(End.Kind.PUT))
                                .sum()
                        >= MANY_WRITERS
                && Centres.isCentre(readers.getFirst(), region)) {
            return readers.getFirst();
        }
        Map<Draft, Long> feeders = region.stream().collect(Collectors.toMap(draft -> draft, Ranking::feeders));
        return Collections.max(
                region,
                Comparator.<Draft>comparingLong(draft -> feeders.getOrDefault(draft, 0L))
                        .thenComparing(draft -> draft.count(End.Kind.TAKE) > 0));
    }

    private static List<Draft> having(End.Kind kind, Collection<Draft> region) {
        return region.stream().filter(draft -> draft.count(kind) > 0).toList();
    }

    private static long feeders(Draft draft) {
        return draft.cuts.stream()
                .filter(cut -> !cut.outgoing())
                .map(Cut::neighbour)
                .distinct()
                .count();
    }
}
