package dev.tidelock.sim.servers.judge;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The model's state of a name that may have partitions. A change may end after some partitions, but their division changes at one
 * instant.
 *
 * @param division the latest, even if nothing runs now
 * @param shapes by index, the number of the shape that runs there
 */
public record Partitioned(Division division, Map<Integer, Integer> shapes) {
    public static final Partitioned NEVER_DEPLOYED = new Partitioned(Division.NONE, Map.of());

    public static Partitioned running(Division division, int shape) {
        return new Partitioned(division, Maps.toMap(division.indexes(), _ -> shape));
    }

    public boolean runs() {
        return !shapes.isEmpty();
    }

    /** With those running that shape, or with null stopped. */
    public Partitioned with(Collection<Integer> indexes, @Nullable Integer shape) {
        Map<Integer, Integer> next = new TreeMap<>(shapes);
        indexes.forEach(index -> next.compute(index, (_, _) -> shape));
        return new Partitioned(division, next);
    }

    /** As {@link #with}, for any of them, or none. */
    public List<Partitioned> withSome(Collection<Integer> indexes, @Nullable Integer shape) {
        return Sets.powerSet(new TreeSet<>(indexes)).stream()
                .map(some -> with(some, shape))
                .distinct()
                .toList();
    }
}
