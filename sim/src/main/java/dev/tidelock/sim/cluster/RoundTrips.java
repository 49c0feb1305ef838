package dev.tidelock.sim.cluster;

import dev.tidelock.automaton.Patience;
import dev.tidelock.automaton.search.Ends;
import dev.tidelock.automaton.search.Prospects;
import dev.tidelock.model.Cut;
import dev.tidelock.model.Fragment;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** The tree of a connected group of fragments, worked out from the deployment, and what promise 5 allows in it. */
final class RoundTrips {
    private final World world;
    private final Map<Integer, Fragment> unvisited = new TreeMap<>();
    private long routeNanos;
    private long commitNanos;

    /** The most fragments on one path from the root that can decide a step. */
    private final int deciders;

    private RoundTrips(World world, List<Fragment> fragments) {
        this.world = world;
        fragments.forEach(fragment -> unvisited.put(fragment.shard(), fragment));
        deciders = Math.max(
                1, visit(Collections.min(fragments, Comparator.comparingInt(Fragment::rank)), 0, new ArrayList<>()));
    }

    /** So many round trips, each of that length with its commit. */
    record Allowed(int trips, long tripNanos) {}

    /** For each of the group's ends. */
    static List<Allowed> byEnd(World world, List<Fragment> fragments) {
        int ends =
                fragments.stream().mapToInt(fragment -> fragment.ends().size()).sum();
        return fragments.getFirst().neighbourhood() == null
                ? Collections.nCopies(ends, new RoundTrips(world, fragments).allowed())
                : IntStream.range(0, ends)
                        .mapToObj(new MeshTrips(world, fragments)::at)
                        .toList();
    }

    /** The round trips that promise 5 allows where so many fragments can decide. */
    static int inTree(int deciders) {
        return 2 * deciders * (deciders + 2);
    }

    static long longestNanos(World world, List<Fragment> fragments) {
        return byEnd(world, fragments).stream()
                .mapToLong(Allowed::tripNanos)
                .max()
                .orElse(0);
    }

    /** The round trip is the longest from the root. */
    private Allowed allowed() {
        return new Allowed(inTree(deciders), routeNanos + commitNanos);
    }

    private int visit(Fragment fragment, long fromRootNanos, List<Fragment> visited) {
        unvisited.remove(fragment.shard());
        int shard = world.operator.shardOf(fragment.shard());
        routeNanos = Math.max(routeNanos, fromRootNanos);
        commitNanos =
                Math.max(commitNanos, world.shard(shard).leader().orElseThrow().commitNanos());
        List<Fragment> subtree = new ArrayList<>(List.of(fragment));
        int below = 0;
        for (int neighbour :
                fragment.cuts().stream().map(Cut::neighbour).sorted().toList()) {
            Fragment child = unvisited.get(neighbour);
            if (child != null) {
                long hopNanos = world.network.roundTripNanos(shard, world.operator.shardOf(neighbour));
                below = Math.max(below, visit(child, fromRootNanos + hopNanos, subtree));
            }
        }
        visited.addAll(subtree);
        return below + (hasStep(subtree) ? 1 : 0);
    }

    private static boolean hasStep(List<Fragment> fragments) {
        Prospects prospects = new Prospects(fragments).given(Ends.IDLE, _ -> true, Patience.ENDLESS);
        int ends =
                fragments.stream().mapToInt(fragment -> fragment.ends().size()).sum();
        return IntStream.range(0, ends)
                .anyMatch(end -> prospects.step(end, _ -> true).isPresent());
    }
}
