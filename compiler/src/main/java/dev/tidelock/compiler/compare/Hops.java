package dev.tidelock.compiler.compare;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.tidelock.compiler.compare.FlowGraph.Direction;
import dev.tidelock.compiler.compare.FlowGraph.Edge;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A connector cut apart at its <i>stations</i>, which are its ports and holders. What remains are the hops that an item
 * makes in one step. Their digests are equal in two connectors if the same channels lead between the same stations.
 */
final class Hops {
    /** One input or output of a station, at {@code node}. Its {@code vertex} is only in the graph that is cut apart. */
    record Door(int station, int role, int node, int vertex) {}

    final Holders holders;
    final Map<Integer, Long> stations;

    private final FlowGraph cut = new FlowGraph();
    private final List<Door> entrances = new ArrayList<>();
    private final List<Door> exits = new ArrayList<>();
    private final Ways ways;
    private final long[] waysIn;
    private final long[] waysOut;

    /** As {@link #waysOut}, without what lies beyond the channels that make pairs. */
    private final long[] waysAlone;

    private final Set<Long> places = new HashSet<>();
    private final Set<Long> arrivals = new HashSet<>();
    private final Set<Long> departures = new HashSet<>();

    /** By each fork outside loops, beyond which no other way comes in within the hop, a digest of what lies there. */
    private final Map<Integer, Long> fans = new HashMap<>();

    /**
     * @param stations by vertex, a number that only its counterpart in the other connector shares
     * @param omitted the vertices that are to be in no hop
     */
    Hops(Holders holders, Map<Integer, Long> stations, BitSet omitted, IntToLongFunction labels) {
        this.holders = holders;
        this.stations = stations;
        cutApart(holders.graph, omitted, labels);
        ways = new Ways(cut);
        // Nothing flows through a loop with no buffer, even one of syncs.
        IntToLongFunction own = vertex -> ways.isInLoop(vertex) ? Hashes.of(cut.label(vertex), 1) : cut.label(vertex);
        waysIn = ways.digests(Direction.UP, own);
        // What a channel makes of an item depends on whose items it combines it with.
        long[] sources = ways.digests(Direction.UP, vertex -> isDoor(vertex) ? cut.label(vertex) : FlowGraph.PLAIN);
        IntToLongFunction onward = vertex -> holders.combiners.get(vertex)
                ? Hashes.of(own.applyAsLong(vertex), sources[vertex])
                : own.applyAsLong(vertex);
        waysOut = ways.digests(Direction.DOWN, onward);
        waysAlone = holders.pairers.isEmpty()
                ? waysOut
                : new Ways(cut.without(holders::givesPairs)).digests(Direction.DOWN, onward);
        IntStream.range(0, cut.size()).forEach(vertex -> places.add(place(vertex)));
        holders.combiners.stream()
                .forEach(combiner ->
                        holders.graph.edges(combiner, Direction.UP).forEach(input -> arrivals.add(waysIn[input.to()])));
        exits.forEach(exit -> departures.add(waysAlone[exit.vertex()]));
        if (!holders.combiners.isEmpty()) {
            findFans();
        }
    }

    private void findFans() {
        BitSet beforeMerges = cut.beyond(
                IntStream.range(0, cut.size())
                        .filter(vertex -> cut.edges(vertex, Direction.UP).size() > 1 || ways.isInLoop(vertex))
                        .boxed()
                        .toList(),
                Direction.UP);
        copiers()
                .filter(vertex -> cut.label(vertex) == FlowGraph.PLAIN
                        && !beforeMerges.get(vertex)
                        && !holders.ways.isInLoop(vertex))
                .forEach(fork -> fans.put(fork, waysOut[fork]));
    }

    /** By vertex, the first fork that alone feeds it, and from which on the hop is the same in the other connector. */
    int[] intactForks(Hops other) {
        Set<Long> theirs = Set.copyOf(other.fans.values());
        Set<Integer> intact = Maps.filterValues(fans, theirs::contains).keySet();
        BitSet later = cut.beyond(intact, Direction.DOWN);
        return ways.sole(Direction.UP, vertex -> intact.contains(vertex) && !later.get(vertex) ? vertex : Ways.NONE);
    }

    /** The exits from which an item's next step differs in the other connector. */
    List<Door> editedExits(Hops other) {
        return exits.stream().filter(exit -> differs(exit.vertex(), other)).toList();
    }

    /** Whether that step differs before the item is part of a pair. */
    boolean differsAlone(Door exit, Hops other) {
        return !holders.givesPairs(exit.station(), exit.role()) && !other.departures.contains(waysAlone[exit.vertex()]);
    }

    /** Whether items come to that input of a meeting from other stations there, or through other channels. */
    boolean isReachedOtherwise(int node, Hops other) {
        return !other.arrivals.contains(waysIn[node]);
    }

    /** The entrances of which that is so. */
    List<Door> editedEntrances(Hops other) {
        return entrances.stream()
                .filter(entrance -> differs(entrance.vertex(), other))
                .toList();
    }

    /**
     * The numbers of the stations that are entered in a step which differs in the next connector, if only for another copy of the
     * item. A guard that goes does not count, since what it let in gets in without it, unless it took
     * something for that from a station that stays.
     */
    Set<Long> enteredOtherwiseIn(Hops next) {
        Set<Long> staying = Set.copyOf(next.stations.values());
        BitSet lasting = new BitSet();
        exits.forEach(exit -> lasting.set(exit.vertex(), staying.contains(stations.get(exit.station()))));
        int[] sources = ways.sole(Direction.UP, vertex -> lasting.get(vertex) ? vertex : Ways.NONE);
        BitSet paying = cut.reach(
                meetings()
                        .filter(meeting -> sources[meeting] == Ways.SEVERAL)
                        .boxed()
                        .toList(),
                Direction.UP);
        return Sets.union(
                enteredOtherwise(next, IntStream.concat(forks(), copiers().filter(paying::get))),
                next.enteredOtherwise(this, next.copiers()));
    }

    private Set<Long> enteredOtherwise(Hops other, IntStream forks) {
        BitSet beside =
                cut.reach(forks.filter(fork -> differs(fork, other)).boxed().toList(), Direction.DOWN);
        return entrances.stream()
                .filter(entrance -> beside.get(entrance.vertex()) || differs(entrance.vertex(), other))
                .map(entrance -> stations.get(entrance.station()))
                .collect(Collectors.toSet());
    }

    /** The vertices from which copies of one item can go to several stations. */
    IntStream forks() {
        int[] targets = soleDoors(Direction.DOWN);
        return IntStream.concat(
                copiers().filter(vertex -> targets[vertex] == Ways.SEVERAL),
                stations.keySet().stream()
                        .mapToInt(station -> station)
                        .filter(station -> copies(holders.graph, station)));
    }

    /** The channels at which different items can meet. A guard, where an item meets only itself, is not one. */
    IntStream meetings() {
        int[] sources = soleDoors(Direction.UP);
        return holders.combiners.stream()
                .filter(vertex -> stations.containsKey(vertex) || sources[vertex] == Ways.SEVERAL);
    }

    private IntStream copiers() {
        return IntStream.range(0, holders.graph.size()).filter(vertex -> copies(cut, vertex));
    }

    private boolean copies(FlowGraph graph, int vertex) {
        return !holders.choosers.get(vertex)
                && graph.edges(vertex, Direction.DOWN).size() > 1;
    }

    private int[] soleDoors(Direction direction) {
        return ways.sole(direction, vertex -> isDoor(vertex) ? vertex : Ways.NONE);
    }

    private boolean isDoor(int vertex) {
        return vertex >= holders.graph.size();
    }

    private boolean differs(int vertex, Hops other) {
        return !other.places.contains(place(vertex));
    }

    private long place(int vertex) {
        return Hashes.of(isDoor(vertex) ? cut.label(vertex) : 0, Hashes.of(waysIn[vertex], waysOut[vertex]));
    }

    private void cutApart(FlowGraph graph, BitSet omitted, IntToLongFunction labels) {
        IntStream.range(0, graph.size()).mapToLong(labels).forEach(cut::add);
        for (int vertex = omitted.nextClearBit(0); vertex < graph.size(); vertex = omitted.nextClearBit(vertex + 1)) {
            for (Edge edge : Iterables.filter(graph.edges(vertex, Direction.UP), input -> !omitted.get(input.to()))) {
                cut.connect(
                        door(edge.to(), edge.role(), vertex, exits, "exit"),
                        door(vertex, edge.role(), edge.to(), entrances, "entrance"),
                        edge.role());
            }
        }
    }

    /** The vertex itself, unless it is a station. */
    private int door(int vertex, int role, int node, List<Door> doors, String side) {
        Long station = stations.get(vertex);
        if (station == null) {
            return vertex;
        }
        doors.add(new Door(vertex, role, node, cut.add(Hashes.of(Hashes.of(station, role), side.hashCode()))));
        return doors.getLast().vertex();
    }
}
