package dev.tidelock.compiler.place;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.TreeMultimap;
import dev.tidelock.automaton.Patience;
import dev.tidelock.automaton.search.Ends;
import dev.tidelock.automaton.search.Prospects;
import dev.tidelock.compiler.Plan;
import dev.tidelock.model.Cut;
import dev.tidelock.model.End;
import dev.tidelock.model.Fragment;
import dev.tidelock.model.Need;
import dev.tidelock.model.Neighbourhood;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Chooses the regions that negotiate as a <i>mesh</i>, and gives each of their fragments its {@link Neighbourhood}. The others keep a
 * spanning tree. The figures behind the choice are in journal/meshes.md.
 */
public final class Meshes {
    /** The level of formats from which servers know meshes. */
    public static final int LEVEL = 3;

    /** In a mesh, the fragments that compete for an end take turns of a round each. A tree's root serves any number at once. */
    private static final int MOST_RIVALS = 5;

    private Meshes() {}

    /**
     * Makes meshes of the regions whose fragments compete for each end only a few at a time, unless their root is the hub of a tree. So it
     * does if a tree could have a fragment decide steps in which it has no part, and a cut can part that from one at a single site.
     */
    public static Plan whereTheyPay(Plan plan, List<ShardSlot> slots) {
        Set<Integer> atOneSite =
                slots.stream().filter(ShardSlot::siteDurable).map(ShardSlot::id).collect(Collectors.toSet());
        return of(
                plan,
                region -> (Rivalry.in(region).isLocal() && (hasCycle(region) || !hasHub(region)))
                        || (region.stream().anyMatch(fragment -> atOneSite.contains(fragment.shard()))
                                && Rivalry.in(region).isSlight()
                                && region.stream().anyMatch(fragment -> mayDecideForOthers(fragment, region))));
    }

    /** Makes a mesh of every cut region that can be one. */
    public static Plan wherePossible(Plan plan) {
        return of(plan, region -> region.size() > 1);
    }

    private static Plan of(Plan plan, Predicate<List<Fragment>> wanted) {
        Map<Integer, Map<Integer, Neighbourhood>> meshes = new HashMap<>();
        plan.parts().stream()
                .flatMap(part -> part.fragments().stream())
                .filter(fragment -> !fragment.cuts().isEmpty())
                .collect(Collectors.groupingBy(Fragment::region))
                .forEach((id, region) -> {
                    if (region.stream().allMatch(Meshes::hasOnlyLocalRules) && wanted.test(region)) {
                        meshes.put(id, neighbourhoods(region));
                    }
                });
        return meshes.isEmpty()
                ? plan
                : plan.withFragments(fragment -> fragment.in(
                        meshes.getOrDefault(fragment.region(), Map.of()).get(fragment.shard())));
    }

    /** Each step of a mesh needs a source, whose home decides it, and may depend only on what it touches. */
    static boolean hasOnlyLocalRules(Fragment fragment) {
        return fragment.atoms().stream()
                .noneMatch(atom -> Need.of(atom.primitive()).contains(Need.ROOT));
    }

    /** The fragments are connected, so a tree would have one pair of neighbours fewer than fragments. */
    private static boolean hasCycle(List<Fragment> region) {
        return region.stream().mapToLong(Meshes::neighbours).sum() / 2 >= region.size();
    }

    /** Whether every step needs the root, which then decides them all with no loans. */
    private static boolean hasHub(List<Fragment> region) {
        return region.stream().anyMatch(fragment -> fragment.rank() == 0 && !mayDecideForOthers(fragment, region));
    }

    private static long neighbours(Fragment fragment) {
        return fragment.cuts().stream().map(Cut::neighbour).distinct().count();
    }

    /** Whether it could be above fragments in a tree that have a step without it. */
    private static boolean mayDecideForOthers(Fragment fragment, List<Fragment> region) {
        if (fragment.rank() > 0 && neighbours(fragment) == 1) {
            return false;
        }
        List<Fragment> others = region.stream()
                .filter(other -> other.shard() != fragment.shard())
                .toList();
        List<End> ends = others.stream().flatMap(other -> other.ends().stream()).toList();
        Prospects steps = new Prospects(others).given(Ends.IDLE, _ -> true, Patience.ENDLESS);
        return IntStream.range(0, ends.size())
                .anyMatch(end ->
                        ends.get(end).kind().source() && steps.jointStep(end).isPresent());
    }

    /**
     * How fragments compete for a region's ends.
     *
     * @param most that want one end. Counting stops once that is too many.
     * @param deciders the fragments whose sources have steps across a cut
     */
    private record Rivalry(int most, int deciders) {
        static Rivalry in(List<Fragment> region) {
            Walks walks = new Walks(region);
            Multiset<Walks.Vertex> rivals = HashMultiset.create();
            int deciders = 0;
            int most = 1;
            for (int index = 0; index < region.size() && most <= MOST_RIVALS; index++) {
                Walks.Reach reach = walks.ofSources(region.get(index).shard());
                deciders += reach.crossings().isEmpty() ? 0 : 1;
                for (Walks.Vertex end : reach.ends()) {
                    most = Math.max(most, rivals.add(end, 1) + 1);
                }
            }
            return new Rivalry(most, deciders);
        }

        boolean isSlight() {
            return most <= MOST_RIVALS;
        }

        /** Where most of the deciders want one end, a root may as well serve them all. */
        boolean isLocal() {
            return isSlight() && 2 * most <= deciders;
        }
    }

    private static Map<Integer, Neighbourhood> neighbourhoods(List<Fragment> region) {
        Walks walks = new Walks(region);
        SetMultimap<Integer, Integer> seen = TreeMultimap.create();
        Map<Integer, SetMultimap<Integer, Integer>> onward = new HashMap<>();
        region.forEach(fragment -> onward.put(fragment.shard(), TreeMultimap.create()));
        for (Fragment origin : region) {
            int shard = origin.shard();
            for (Walks.Crossing crossing : walks.ofWires(shard).crossings()) {
                if (crossing.to() != shard) {
                    seen.put(crossing.to(), shard);
                    if (crossing.from() != shard) {
                        onward.computeIfAbsent(crossing.from(), _ -> TreeMultimap.create())
                                .put(crossing.to(), shard);
                    }
                }
            }
        }
        Map<Integer, Neighbourhood> byShard = new HashMap<>();
        onward.forEach((shard, ways) -> byShard.put(
                shard,
                new Neighbourhood(
                        List.copyOf(seen.get(shard)),
                        ways.asMap().entrySet().stream()
                                .map(way -> new Neighbourhood.Onward(way.getKey(), List.copyOf(way.getValue())))
                                .toList())));
        return byShard;
    }
}
