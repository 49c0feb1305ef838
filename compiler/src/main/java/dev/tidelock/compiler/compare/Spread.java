package dev.tidelock.compiler.compare;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import dev.tidelock.compiler.compare.FlowGraph.Direction;
import dev.tidelock.compiler.compare.FlowGraph.Edge;
import dev.tidelock.compiler.compare.Hops.Door;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Where in the old connector an item has the {@link Hops} that differ behind it, and where ahead. */
final class Spread {
    final BitSet behind = new BitSet();
    final BitSet ahead = new BitSet();
    final BitSet beforePartners = new BitSet();

    /** From where an item itself can get to the edit. */
    private final BitSet leading = new BitSet();

    private final Hops before;
    private final Hops after;
    private final FlowGraph graph;
    private final Set<Integer> rewritten;
    private final List<Door> exits;
    private final SetMultimap<Integer, Integer> editedOutputs = HashMultimap.create();

    /** @param rewritten the stations that differ themselves. What that means for their own contents is left open. */
    Spread(Hops before, Hops after, Set<Integer> rewritten) {
        this.before = before;
        this.after = after;
        this.rewritten = rewritten;
        graph = before.holders.graph;
        exits = before.editedExits(after);
        exits.forEach(exit -> editedOutputs.put(exit.station(), exit.role()));
        leading.or(graph.reach(editedOutputs.keySet(), Direction.UP));
        leading.or(graph.beyond(rewritten, Direction.UP));
        ahead.or(leading);
        behind.or(graph.beyond(rewritten, Direction.DOWN));
        behind.or(passed());
        behind.or(copies());
        ahead.or(drivingSpouts());
        findMeetings();
    }

    boolean isLeftOtherwise(int station) {
        return editedOutputs.containsKey(station);
    }

    boolean isAhead(int station, Edge output) {
        return editedOutputs.containsEntry(station, output.role()) || leading.get(output.to());
    }

    /** Where an item can be that has made an edited hop. A new writer's hop is not one that it can have made. */
    private BitSet passed() {
        Set<Long> entered = before.enteredOtherwiseIn(after);
        List<Integer> starts = graph.reach(Lists.transform(exits, Door::node), Direction.DOWN).stream()
                .filter(vertex -> entered.contains(before.stations.get(vertex)))
                .boxed()
                .toList();
        return graph.reach(starts, Direction.DOWN);
    }

    /**
     * Where an item can be while a copy of it has gone through the edit by another branch. Copies that get there only in the
     * pairs of one channel do not count for each other, since a pair is one item.
     */
    private BitSet copies() {
        Holders holders = before.holders;
        Set<Integer> edited = new HashSet<>(rewritten);
        List<Integer> intoPairs = new ArrayList<>();
        for (Door exit : exits) {
            if (before.differsAlone(exit, after)) {
                edited.add(exit.station());
            } else {
                intoPairs.add(exit.node());
            }
        }
        BitSet inEditedStep = graph.reach(intoPairs, Direction.DOWN, vertex -> !before.stations.containsKey(vertex));
        int[] gates = new Ways(graph.without(holders::givesPairs)).sole(Direction.DOWN, vertex -> {
            boolean gate = holders.pairers.get(vertex) && (leading.get(vertex) || inEditedStep.get(vertex));
            return edited.contains(vertex) ? Ways.SEVERAL : gate ? vertex : Ways.NONE;
        });
        List<Integer> starts = new ArrayList<>();
        before.forks().forEach(fork -> {
            Predicate<Edge> leadsThere = branch -> gates[branch.to()] != Ways.NONE || isAhead(fork, branch);
            besideAnother(graph.edges(fork, Direction.DOWN), leadsThere).stream()
                    .filter(branch -> gates[fork] == Ways.SEVERAL || !leadsThere.test(branch))
                    .forEach(branch -> starts.add(branch.to()));
        });
        return graph.reach(starts, Direction.DOWN);
    }

    /** What a spout gives in an item's step must find room like a copy of that item. */
    private BitSet drivingSpouts() {
        List<Integer> spouts =
                before.holders.spouts.stream().filter(leading::get).boxed().toList();
        BitSet met = graph.reach(spouts, Direction.DOWN, vertex -> !before.stations.containsKey(vertex));
        met.and(before.holders.combiners);
        return graph.reach(met.stream().boxed().toList(), Direction.UP);
    }

    /** An item has the edit ahead of it too if it will meet one that comes through another part of the edit, or through it at another time. */
    private void findMeetings() {
        List<Integer> meetings = before.meetings().boxed().toList();
        SetMultimap<Integer, Integer> editedInputs = HashMultimap.create();
        // An edit before a fork is one edit, however many stations the copies enter.
        int[] forks = before.intactForks(after);
        for (Door entrance : before.editedEntrances(after)) {
            int fork = forks[entrance.vertex()];
            editedInputs.put(fork < 0 ? entrance.station() : fork, fork < 0 ? entrance.node() : fork);
        }
        meetings.forEach(meeting -> graph.edges(meeting, Direction.UP).stream()
                .filter(input -> before.isReachedOtherwise(input.to(), after))
                .forEach(input -> editedInputs.put(meeting, input.to())));
        int[] origins = before.holders.ways.sole(Direction.UP, vertex -> {
            int count = editedInputs.get(vertex).size();
            return count > 1 ? Ways.SEVERAL : count == 1 || rewritten.contains(vertex) ? vertex : Ways.NONE;
        });
        Predicate<List<Edge>> outOfTurn = differIn(before.holders.shifters, origins);
        Predicate<List<Edge>> keyedOtherwise = outOfTurn.or(differIn(before.holders.fallible, origins));
        List<Integer> mixing = new ArrayList<>();
        List<Integer> waiting = new ArrayList<>();
        for (int meeting : meetings) {
            List<Edge> inputs = graph.edges(meeting, Direction.UP);
            Predicate<Edge> reached =
                    input -> origins[input.to()] != Ways.NONE || editedInputs.containsEntry(meeting, input.to());
            Predicate<List<Edge>> bringStrangers = before.holders.pairsByKey(meeting) ? keyedOtherwise : outOfTurn;
            long count = inputs.stream().filter(reached).count();
            if (count > 1
                    && (origins[meeting] == Ways.SEVERAL
                            || bringStrangers.test(
                                    inputs.stream().filter(reached).toList()))) {
                mixing.add(meeting);
            }
            beforePartners.set(meeting, count > 0);
            besideAnother(inputs, reached).forEach(input -> waiting.add(input.to()));
        }
        ahead.or(graph.reach(mixing, Direction.UP));
        beforePartners.or(graph.reach(waiting, Direction.UP));
    }

    /** Whether some inputs have others of those vertices between them and the edit. */
    private Predicate<List<Edge>> differIn(BitSet vertices, int[] origins) {
        Holders holders = before.holders;
        PortSet[] shifts = holders.ways.ports(
                Direction.UP,
                vertex -> vertices.get(vertex) && origins[vertex] != Ways.NONE
                        ? PortSet.of(Integer.toString(vertex), true)
                        : PortSet.NONE);
        return inputs -> inputs.stream()
                .anyMatch(input ->
                        shifts[input.to()].digest != shifts[inputs.getFirst().to()].digest);
    }

    /** Those of the edges for which another of them is chosen. */
    private static List<Edge> besideAnother(List<Edge> edges, Predicate<Edge> chosen) {
        long count = edges.stream().filter(chosen).count();
        return edges.stream()
                .filter(edge -> count > (chosen.test(edge) ? 1 : 0))
                .toList();
    }
}
