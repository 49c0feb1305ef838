package dev.tidelock.compiler.place;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.tidelock.compiler.Plan;
import dev.tidelock.compiler.Wiring;
import dev.tidelock.model.Connector;
import dev.tidelock.model.Connector.Channel;
import dev.tidelock.model.Primitive;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/**
 * Places the nodes of every region that has a pin, with few cuts. That is a multiway cut, which is NP-hard, so it uses
 * isolating cuts: each shard takes its side of a minimum cut from all other shards, and each piece that is left joins
 * the shard to which it has the most wires.
 *
 * <p>The vertices are the nodes, then the channels. Each end of a synchronous channel is an edge.
 */
final class RegionCutter {
    private static final int WIRE_COST = 3;
    // Cheaper, so that a cut falls before a lossy channel, where the wire always accepts.
    private static final int LOSSY_INPUT_COST = 2;
    // Past this many edge visits, the vote alone places the rest. That keeps the worst case linear.
    private static final long MAX_VISITS = 30_000_000;

    // Split across sites, a buffer with this many places still passes as many items as a shard can fire.
    private static final int AMPLE_PLACES = 8_192;

    private static final int LARGE_GROUP = 32;

    private static final class Edge {
        final int writer;
        final int reader;
        final int cost;
        /** From writer to reader; negative the other way. */
        int flow;

        Edge(int writer, int reader, int cost) {
            this.writer = writer;
            this.reader = reader;
            this.cost = cost;
        }

        int other(int vertex) {
            return vertex == writer ? reader : writer;
        }

        int roomFrom(int vertex) {
            return vertex == writer ? cost - flow : cost + flow;
        }
    }

    private final Wiring wiring;
    private final Shards shards;
    private final int[] places;
    private final Map<Integer, Map<Integer, List<Integer>>> pinsByRegionAndShard = new TreeMap<>();

    /** By the node that fills it: the shard to which the reader of a buffer is pinned, if a split would slow it. */
    private final Map<Integer, Integer> bufferReaders = new HashMap<>();

    /** The ports that are not pinned, but lie behind pins. */
    private final Multiset<Plan.Place> groupedPorts = HashMultiset.create();

    private final List<List<Edge>> edges;
    private final Edge[] reachedBy;
    private final int[] lastSearch;
    private int search;
    private long visits;

    RegionCutter(Wiring wiring, Chains chains, int[] pins, Shards shards) {
        this.wiring = wiring;
        this.shards = shards;
        places = Arrays.copyOf(pins, pins.length + wiring.connector.channels().size());
        Arrays.fill(places, pins.length, places.length, Planner.NOWHERE);
        edges = new ArrayList<>(Collections.nCopies(places.length, List.of()));
        reachedBy = new Edge[places.length];
        lastSearch = new int[places.length];
        for (Chains.Chain chain : chains.all()) {
            int reader = pins[chain.to()];
            if (reader != Planner.NOWHERE
                    && !shards.isSiteDurable(reader)
                    && chains.maySplit(chain)
                    && chain.capacity() < AMPLE_PLACES) {
                bufferReaders.putIfAbsent(chain.from(), reader);
            }
        }
        for (int node = 0; node < pins.length; node++) {
            if (pins[node] != Planner.NOWHERE) {
                pinsByRegionAndShard
                        .computeIfAbsent(wiring.region(node), _ -> new LinkedHashMap<>())
                        .computeIfAbsent(pins[node], _ -> new ArrayList<>())
                        .add(node);
            }
        }
    }

    /** Each node's shard, or {@link Planner#NOWHERE} in a region without pins. */
    int[] nodeShards() {
        addEdges();
        List<Integer> unpinnedPorts = wiring.connector.ports().stream()
                .map(Connector.Port::node)
                .filter(node -> places[node] == Planner.NOWHERE)
                .toList();
        for (Map<Integer, List<Integer>> region : pinsByRegionAndShard.values()) {
            if (region.size() > 1) {
                region.forEach(this::isolate);
            }
        }
        unpinnedPorts.forEach(node -> groupedPorts.add(new Plan.Place(wiring.region(node), places[node])));
        for (int node = 0; node < wiring.nodeCount(); node++) {
            if (places[node] == Planner.NOWHERE && pinsByRegionAndShard.containsKey(wiring.region(node))) {
                placePiece(node);
            }
        }
        return Arrays.copyOf(places, wiring.nodeCount());
    }

    private void addEdges() {
        for (int vertex = wiring.nodeCount(); vertex < places.length; vertex++) {
            Channel channel = wiring.channel(vertex - wiring.nodeCount());
            if (!Wiring.isBuffer(channel) && pinsByRegionAndShard.containsKey(wiring.region(channel))) {
                int inputCost = channel.primitive() instanceof Primitive.Lossy ? LOSSY_INPUT_COST : WIRE_COST;
                for (int node : channel.inputs()) {
                    add(new Edge(node, vertex, inputCost));
                }
                for (int node : channel.outputs()) {
                    add(new Edge(vertex, node, WIRE_COST));
                }
            }
        }
    }

    private void add(Edge edge) {
        for (int vertex : new int[] {edge.writer, edge.reader}) {
            if (edges.get(vertex).isEmpty()) {
                edges.set(vertex, new ArrayList<>(2));
            }
            edges.get(vertex).add(edge);
        }
    }

    /** Edmonds-Karp from the shard's pins to everything that is placed elsewhere. */
    private void isolate(int shard, List<Integer> pins) {
        List<Edge> used = new ArrayList<>();
        while (visits < MAX_VISITS) {
            List<Integer> reached = new ArrayList<>(pins);
            int foreign = searchForOtherShard(reached, shard);
            if (foreign < 0) {
                reached.forEach(vertex -> places[vertex] = shard);
                break;
            }
            augment(foreign, shard, used);
        }
        used.forEach(edge -> edge.flow = 0);
    }

    /** Breadth first along edges with room, adding to {@code reached}. Returns a vertex of another shard, or -1. */
    private int searchForOtherShard(List<Integer> reached, int shard) {
        search++;
        visits += reached.size();
        for (int index = 0; index < reached.size(); index++) {
            int vertex = reached.get(index);
            for (Edge edge : edges.get(vertex)) {
                visits++;
                int next = edge.other(vertex);
                if (lastSearch[next] != search && places[next] != shard && edge.roomFrom(vertex) > 0) {
                    lastSearch[next] = search;
                    reachedBy[next] = edge;
                    if (places[next] != Planner.NOWHERE) {
                        return next;
                    }
                    reached.add(next);
                }
            }
        }
        return -1;
    }

    private void augment(int foreign, int shard, List<Edge> used) {
        int amount = Integer.MAX_VALUE;
        for (int vertex = foreign; places[vertex] != shard; vertex = reachedBy[vertex].other(vertex)) {
            amount = Math.min(amount, reachedBy[vertex].roomFrom(reachedBy[vertex].other(vertex)));
        }
        for (int vertex = foreign; places[vertex] != shard; vertex = reachedBy[vertex].other(vertex)) {
            Edge edge = reachedBy[vertex];
            edge.flow += vertex == edge.reader ? amount : -amount;
            used.add(edge);
        }
    }

    private void placePiece(int start) {
        search++;
        lastSearch[start] = search;
        List<Integer> piece = new ArrayList<>(List.of(start));
        Map<Integer, Long> votes = new HashMap<>();
        Set<Integer> writers = new HashSet<>();
        Set<Integer> readers = new HashSet<>();
        for (int index = 0; index < piece.size(); index++) {
            int vertex = piece.get(index);
            for (Edge edge : edges.get(vertex)) {
                int next = edge.other(vertex);
                if (places[next] != Planner.NOWHERE) {
                    votes.merge(places[next], (long) edge.cost, Long::sum);
                    (next == edge.writer ? writers : readers).add(places[next]);
                } else if (lastSearch[next] != search) {
                    lastSearch[next] = search;
                    piece.add(next);
                }
            }
        }
        if (votes.size() > 1) {
            voteForWholeBuffer(piece, votes);
        }
        // Writers on one shard share a wire, so a hub costs no more beside its reader, and there it saves a hop.
        int shard =
                writers.size() > 1 && readers.size() == 1 ? readers.iterator().next() : shards.winner(votes);
        int home = votes.size() > 2 ? awayFromPorts(shard, wiring.region(start)) : shard;
        piece.forEach(vertex -> places[vertex] = home);
    }

    /** A hub cannot fold the ports of its own shard, so it leaves a large group if the site has a shard to spare. */
    private int awayFromPorts(int shard, int region) {
        return groupedPorts.count(new Plan.Place(region, shard)) < LARGE_GROUP
                ? shard
                : shards.spareBeside(
                                shard,
                                Objects.requireNonNull(pinsByRegionAndShard.get(region))
                                        .keySet())
                        .orElse(shard);
    }

    /**
     * A split buffer passes only its capacity in each round trip, whereas a cut wire carries runs of any length. So
     * where steps are negotiated anyway, a buffer weighs a little more than a wire.
     */
    private void voteForWholeBuffer(List<Integer> piece, Map<Integer, Long> votes) {
        piece.stream()
                .map(bufferReaders::get)
                .filter(Objects::nonNull)
                .distinct()
                .forEach(shard -> votes.merge(shard, WIRE_COST + 1L, Long::sum));
    }
}
