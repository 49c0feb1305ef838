package dev.tidelock.compiler.compare;

import dev.tidelock.compiler.compare.FlowGraph.Direction;
import dev.tidelock.compiler.compare.FlowGraph.Edge;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A connector cut apart at its <i>stations</i>, which are its ports and holders. What remains are the hops that an item
 * makes in one step. Their digests are equal in two connectors if the same channels lead between the same stations.
 */
final class Hops {
    /** One input of a station, fed by {@code node}. Its {@code vertex} is only in the graph that is cut apart. */
    record Entrance(int station, int node, int vertex) {}

    private final Holders holders;
    private final Map<Integer, Long> stations;
    private final FlowGraph cut = new FlowGraph();
    private final List<Entrance> entrances = new ArrayList<>();
    private final Set<Long> places = new HashSet<>();
    private final long[] waysIn;
    private final long[] waysOut;
    private final int[] sources;
    private final int[] targets;

    /**
     * @param stations by vertex, a number that only its counterpart in the other connector shares
     * @param omitted the vertices to which no hop is to lead
     */
    Hops(Holders holders, Map<Integer, Long> stations, BitSet omitted) {
        this.holders = holders;
        this.stations = stations;
        cutApart(holders.graph, omitted);
        Ways ways = new Ways(cut);
        waysIn = ways.digests(Direction.UP, cut::label);
        // What a channel makes of an item depends on what it combines the item with.
        waysOut = ways.digests(
                Direction.DOWN, vertex -> holders.combiners.get(vertex) ? waysIn[vertex] : cut.label(vertex));
        sources = ways.sole(Direction.UP, vertex -> stations.containsKey(vertex) ? vertex : Ways.NONE);
        targets = ways.sole(Direction.DOWN, vertex -> vertex >= holders.graph.size() ? vertex : Ways.NONE);
        IntStream.range(0, cut.size()).forEach(vertex -> places.add(place(vertex)));
    }

    /** The stations from which an item's next step differs in the other connector. */
    List<Integer> editedExits(Hops other) {
        return stations.keySet().stream()
                .filter(station -> differs(station, other))
                .toList();
    }

    /** The entrances to which items come from other stations there, or through other channels. */
    List<Entrance> editedEntrances(Hops other) {
        return entrances.stream()
                .filter(entrance -> differs(entrance.vertex(), other))
                .toList();
    }

    /** The numbers of the stations that are entered in a step which differs, if only for another copy of the item. */
    Set<Long> enteredOtherwise(Hops other) {
        BitSet beside =
                cut.reach(forks().filter(fork -> differs(fork, other)).boxed().toList(), Direction.DOWN);
        return entrances.stream()
                .filter(entrance -> beside.get(entrance.vertex()) || differs(entrance.vertex(), other))
                .map(entrance -> cut.label(entrance.station()))
                .collect(Collectors.toSet());
    }

    /** The vertices from which copies of one item can go to several stations. */
    IntStream forks() {
        return IntStream.range(0, holders.graph.size())
                .filter(vertex -> targets[vertex] == Ways.SEVERAL
                        && !holders.choosers.get(vertex)
                        && cut.edges(vertex, Direction.DOWN).size() > 1);
    }

    /** The channels at which different items can meet. A guard, where an item meets only itself, is not one. */
    IntStream meetings() {
        return holders.combiners.stream()
                .filter(vertex -> stations.containsKey(vertex) || sources[vertex] == Ways.SEVERAL);
    }

    private boolean differs(int vertex, Hops other) {
        return !other.places.contains(place(vertex));
    }

    private long place(int vertex) {
        long kind = stations.containsKey(vertex) || vertex >= holders.graph.size() ? cut.label(vertex) : 0;
        return Hashes.of(kind, Hashes.of(waysIn[vertex], waysOut[vertex]));
    }

    private void cutApart(FlowGraph graph, BitSet omitted) {
        for (int vertex = 0; vertex < graph.size(); vertex++) {
            cut.add(stations.getOrDefault(vertex, graph.label(vertex)));
        }
        for (int vertex = 0; vertex < graph.size(); vertex++) {
            for (Edge edge : graph.edges(vertex, Direction.UP)) {
                int end = vertex;
                if (stations.containsKey(vertex)) {
                    end = cut.add(Hashes.of(cut.label(vertex), edge.role()));
                    entrances.add(new Entrance(vertex, edge.to(), end));
                }
                if (!omitted.get(vertex)) {
                    cut.connect(edge.to(), end, edge.role());
                }
            }
        }
    }
}
