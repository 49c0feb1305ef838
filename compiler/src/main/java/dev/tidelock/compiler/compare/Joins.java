package dev.tidelock.compiler.compare;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import dev.tidelock.compiler.compare.FlowGraph.Direction;
import dev.tidelock.compiler.compare.FlowGraph.Edge;
import dev.tidelock.model.Primitive;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the holders that lie between a fork and a channel that waits for both its branches. What they hold is counted
 * elsewhere too: by a partner in the other branch, or by a missing credit if that branch holds nothing.
 */
final class Joins {
    /**
     * For how many other branches a holder's items must have a partner, and for how many a credit.
     *
     * @param avoided how many joins of the same stream it is not in a branch of
     * @param lags for a holder in a loop, its {@link Laps place} against each join whose branch it may be in
     */
    record Debts(int partners, int credits, int avoided, Multiset<Long> lags) {
        boolean exceed(Debts other) {
            return partners > other.partners
                    || credits > other.credits
                    || !Multisets.containsOccurrences(other.lags, lags);
        }

        /** Whether the heir is no longer in a branch of a join that may still be there, and still count its items. */
        boolean areLeftBy(Debts heir) {
            return exceed(heir) && heir.avoided > avoided;
        }
    }

    private final FlowGraph graph;
    private final BitSet holders;
    private final BitSet joins;
    private final int[] partners;
    private final int[] credits;
    private final int[] avoided;
    private final ListMultimap<Integer, Long> lags = ArrayListMultimap.create();

    /** For each join, the holders of each of its branches. */
    private final List<List<int[]>> meetings = new ArrayList<>();

    Joins(FlowGraph graph, Ways ways, BitSet holders, BitSet joins) {
        this.graph = graph;
        this.holders = holders;
        this.joins = joins;
        partners = new int[graph.size()];
        credits = new int[graph.size()];
        avoided = new int[graph.size()];
        PortSet[] above = ways.ports(
                Direction.UP,
                vertex -> holders.get(vertex) ? PortSet.of(Integer.toString(vertex), true) : PortSet.NONE);
        Laps laps = new Laps(graph, ways, holders);
        joins.stream().forEach(join -> {
            List<Integer> inputs = inputs(join);
            Map<Integer, Long> lagging = laps.lags(inputs);
            lagging.forEach(lags::put);
            // Most joins are guards, whose inputs come through the same holders.
            if (!lagging.isEmpty()
                    || inputs.stream()
                                    .mapToLong(input -> above[input].digest)
                                    .distinct()
                                    .count()
                            > 1) {
                weigh(inputs, lagging.keySet());
            }
        });
    }

    static boolean waitsForSeveral(Primitive primitive, int inputs) {
        return primitive instanceof Primitive.SyncDrain
                || (primitive instanceof Primitive.Rules rules
                        && inputs > 1
                        && (!rules.cells().isEmpty()
                                || rules.rules().stream()
                                        .anyMatch(rule -> rule.inputs().size() > 1)));
    }

    Debts of(int holder) {
        return new Debts(
                partners[holder], credits[holder], avoided[holder], ImmutableMultiset.copyOf(lags.get(holder)));
    }

    /** The holders that lie in another branch of some join than one of the chosen. */
    BitSet partnersOf(BitSet chosen) {
        BitSet found = inOtherStreams(chosen.stream().boxed().toList());
        for (List<int[]> branches : meetings) {
            List<int[]> touched = branches.stream()
                    .filter(branch -> Arrays.stream(branch).anyMatch(chosen::get))
                    .limit(2)
                    .toList();
            branches.stream()
                    .filter(branch -> touched.size() > (touched.contains(branch) ? 1 : 0))
                    .flatMapToInt(Arrays::stream)
                    .forEach(found::set);
        }
        return found;
    }

    /** What feeds a join at an input that the chosen cannot reach, while they reach another. */
    private BitSet inOtherStreams(List<Integer> chosen) {
        BitSet reached = graph.reach(chosen, Direction.DOWN);
        List<Integer> others = joins.stream()
                .filter(reached::get)
                .boxed()
                .flatMap(join -> inputs(join).stream())
                .filter(input -> !reached.get(input))
                .toList();
        BitSet found = graph.reach(others, Direction.UP);
        found.andNot(graph.reach(chosen, Direction.UP));
        return found;
    }

    private List<Integer> inputs(int join) {
        return graph.edges(join, Direction.UP).stream().map(Edge::to).toList();
    }

    private void weigh(List<Integer> inputs, Set<Integer> lagging) {
        BitSet once = new BitSet();
        BitSet shared = new BitSet();
        List<BitSet> branches = new ArrayList<>();
        for (int input : inputs) {
            BitSet upstream = graph.reach(List.of(input), Direction.UP);
            upstream.stream().filter(once::get).forEach(shared::set);
            once.or(upstream);
            branches.add(upstream);
        }
        BitSet forked = graph.reach(shared.stream().boxed().toList(), Direction.DOWN);
        branches.removeIf(branch -> !branch.intersects(shared));
        for (BitSet branch : branches) {
            branch.and(forked);
            branch.andNot(shared);
            branch.and(holders);
        }
        meetings.add(branches.stream().map(branch -> branch.stream().toArray()).toList());
        if (!lagging.isEmpty()) {
            // Any holder of the loop may have the partners of any other, and of those in the branches outside it.
            BitSet involved = new BitSet();
            lagging.forEach(involved::set);
            branches.forEach(involved::or);
            meetings.add(
                    involved.stream().mapToObj(holder -> new int[] {holder}).toList());
        }
        branches.forEach(forked::andNot);
        lagging.forEach(forked::clear);
        forked.stream().forEach(vertex -> avoided[vertex]++);
        int direct = (int) branches.stream().filter(BitSet::isEmpty).count();
        for (BitSet branch : branches) {
            branch.stream().forEach(holder -> {
                partners[holder] += branches.size() - direct - 1;
                credits[holder] += direct;
            });
        }
    }
}
