package dev.tidelock.sim.cluster;

import static java.util.Objects.requireNonNull;

import dev.tidelock.model.Cut;
import dev.tidelock.model.Fragment;
import dev.tidelock.model.Neighbourhood;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** What promise 5 allows a request in a mesh. Only the fragments that its steps and their rivals touch count, however large the mesh is. */
final class MeshTrips {
    private final World world;
    private final Map<Integer, Fragment> fragments = new TreeMap<>();

    MeshTrips(World world, List<Fragment> group) {
        this.world = world;
        group.forEach(fragment -> fragments.put(fragment.shard(), fragment));
    }

    /** For the requests at that fragment. */
    RoundTrips.Allowed at(int shard) {
        List<Integer> rivals = around(shard)
                .flatMap(this::around)
                .distinct()
                .filter(rival -> rival == shard
                        || fragment(rival).ends().stream()
                                .anyMatch(end -> end.kind().source()))
                .toList();
        long routeNanos =
                rivals.stream().mapToLong(this::longestRouteNanos).max().orElseThrow();
        long commitNanos = rivals.stream()
                .flatMap(this::around)
                .mapToLong(near -> world.shard(world.operator.shardOf(near))
                        .leader()
                        .orElseThrow()
                        .commitNanos())
                .max()
                .orElseThrow();
        return new RoundTrips.Allowed(2 * (rivals.size() + 2), routeNanos + commitNanos);
    }

    private Stream<Integer> around(int shard) {
        return Stream.concat(Stream.of(shard), neighbourhood(shard).shards().stream())
                .filter(fragments::containsKey);
    }

    /** Of the routes with the fewest hops that its offers take, the slowest round trip. */
    private long longestRouteNanos(int origin) {
        long longestNanos = 0;
        Set<Integer> reached = new HashSet<>(Set.of(origin));
        for (Map<Integer, Long> front = Map.of(origin, 0L); !front.isEmpty(); ) {
            Map<Integer, Long> next = new HashMap<>();
            front.forEach((from, nanos) -> onward(from, origin)
                    .filter(to -> fragments.containsKey(to) && !reached.contains(to))
                    .forEach(to -> next.merge(to, nanos + roundTripNanos(from, to), Math::max)));
            reached.addAll(next.keySet());
            longestNanos = next.values().stream().reduce(longestNanos, Math::max);
            front = next;
        }
        return longestNanos;
    }

    private Stream<Integer> onward(int from, int origin) {
        return from == origin
                ? fragment(from).cuts().stream().map(Cut::neighbour)
                : neighbourhood(from).onward().stream()
                        .filter(way -> way.shards().contains(origin))
                        .map(Neighbourhood.Onward::neighbour);
    }

    private long roundTripNanos(int one, int other) {
        return world.network.roundTripNanos(world.operator.shardOf(one), world.operator.shardOf(other));
    }

    private Fragment fragment(int shard) {
        return requireNonNull(fragments.get(shard));
    }

    private Neighbourhood neighbourhood(int shard) {
        return requireNonNull(fragment(shard).neighbourhood());
    }
}
