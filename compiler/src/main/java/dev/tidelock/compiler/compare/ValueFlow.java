package dev.tidelock.compiler.compare;

import dev.tidelock.compiler.compare.FlowGraph.Direction;
import dev.tidelock.compiler.compare.FlowGraph.Edge;
import dev.tidelock.compiler.compare.Succession.Holder;
import dev.tidelock.model.Connector.Channel;
import dev.tidelock.model.Term;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Where values can go. It has the vertices of a connector's graph, but in place of a channel with rules it has one for
 * each of its cells and {@link Moves}.
 */
final class ValueFlow {
    /** @param cells in the order of their numbers */
    private record Ruled(Channel channel, Moves moves, List<Holder> cells) {}

    final FlowGraph graph = new FlowGraph();

    /** The moves that {@link Moves#combines combine} values. */
    final BitSet combining = new BitSet();

    final IdentityHashMap<Holder, Integer> holders = new IdentityHashMap<>();

    private final Map<Integer, Ruled> ruled = new HashMap<>();

    void addBuffer(int vertex, Holder buffer) {
        holders.put(buffer, vertex);
    }

    void addRules(int vertex, Channel channel, Moves moves, List<Holder> cells) {
        ruled.put(vertex, new Ruled(channel, moves, cells));
    }

    /** Once, when all buffers and rules have been added. */
    void trace(FlowGraph channels) {
        while (graph.size() < channels.size()) {
            graph.add(FlowGraph.PLAIN);
        }
        for (int vertex = 0; vertex < channels.size(); vertex++) {
            for (Edge edge : channels.edges(vertex, Direction.DOWN)) {
                if (!ruled.containsKey(vertex) && !ruled.containsKey(edge.to())) {
                    graph.connect(vertex, edge.to(), 0);
                }
            }
        }
        ruled.values().forEach(this::open);
    }

    int vertex(Holder holder) {
        return Objects.requireNonNull(holders.get(holder));
    }

    /** Where the contents of these go first. */
    List<Integer> exits(Collection<Holder> sources) {
        return sources.stream()
                .flatMap(holder -> graph.edges(vertex(holder), Direction.DOWN).stream())
                .map(Edge::to)
                .toList();
    }

    private void open(Ruled rules) {
        List<Integer> cells = new ArrayList<>();
        for (Holder cell : rules.cells()) {
            cells.add(graph.add(FlowGraph.PLAIN));
            holders.put(cell, cells.getLast());
        }
        Channel channel = rules.channel();
        for (Moves.Move move : rules.moves().all) {
            int vertex = graph.add(FlowGraph.PLAIN);
            combining.set(vertex, rules.moves().combines(move));
            graph.connect(vertex, (move.toCell() ? cells : channel.outputs()).get(move.target()), 0);
            for (Term source : move.sources()) {
                if (source instanceof Term.Input(int index)) {
                    graph.connect(channel.inputs().get(index), vertex, 0);
                } else if (source instanceof Term.Memory(int cell)) {
                    graph.connect(cells.get(cell), vertex, 0);
                }
            }
        }
    }
}
