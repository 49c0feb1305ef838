package dev.tidelock.sim.cluster;

import static java.util.Objects.requireNonNull;

import dev.tidelock.automaton.Patience;
import dev.tidelock.automaton.search.Ends;
import dev.tidelock.automaton.search.Prospects;
import dev.tidelock.model.Cut;
import dev.tidelock.model.End;
import dev.tidelock.model.Fragment;
import dev.tidelock.model.Neighbourhood;
import java.util.ArrayList;
import java.util.Collections;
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

    /** By end, its shard. */
    private final List<Integer> homes = new ArrayList<>();

    private final List<End> ends = new ArrayList<>();

    /** By end, those of all the steps that it may be in, whatever the items. */
    private final List<Set<Integer>> partners = new ArrayList<>();

    MeshTrips(World world, List<Fragment> group) {
        this.world = world;
        for (Fragment fragment : group) {
            fragments.put(fragment.shard(), fragment);
            ends.addAll(fragment.ends());
            homes.addAll(Collections.nCopies(fragment.ends().size(), fragment.shard()));
        }
        Prospects prospects = new Prospects(group).given(Ends.IDLE, _ -> true, Patience.ENDLESS);
        for (int end = 0; end < ends.size(); end++) {
            Set<Integer> found = new HashSet<>(Set.of(end));
            var _ = prospects.candidate(end, step -> {
                found.addAll(step.ends());
                return false;
            });
            partners.add(found);
        }
    }

    /** For the requests at that end. Where only one or two fragments can decide for its steps' ends, a mesh gets no more than a tree. */
    RoundTrips.Allowed at(int end) {
        int shard = homes.get(end);
        List<Integer> near = around(shard)
                .flatMap(this::around)
                .distinct()
                .filter(rival -> rival == shard
                        || fragment(rival).ends().stream()
                                .anyMatch(each -> each.kind().source()))
                .toList();
        List<Integer> deciders = partners.get(end).stream()
                .flatMap(partner -> partners.get(partner).stream())
                .filter(other -> ends.get(other).kind().source())
                .map(homes::get)
                .distinct()
                .toList();
        int trips = 2 * (near.size() + 2);
        return deciders.isEmpty() || deciders.size() > 2
                ? new RoundTrips.Allowed(trips, tripNanos(near))
                : new RoundTrips.Allowed(Math.min(trips, RoundTrips.inTree(deciders.size())), tripNanos(deciders));
    }

    private long tripNanos(List<Integer> rivals) {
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
        return routeNanos + commitNanos;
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
