package dev.tidelock.compiler;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.tidelock.model.Connector;
import dev.tidelock.model.Connector.Channel;
import dev.tidelock.model.Operation;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;

/** Tells whether the items that meet in a step are all made from one, which one port or buffer gave. */
final class Meetings {
    private static final int NONE = -1;

    /** By node, the first that every way to it passes within a step. That is itself where ways of different origins merge, or in a loop. */
    private final int[] origins;

    Meetings(Connector connector) {
        int nodes = connector.nodes().size();
        origins = IntStream.range(0, nodes).toArray();
        // A synchronous channel with inputs gets a number beyond the nodes.
        int vertices = nodes + connector.channels().size();
        ListMultimap<Integer, Integer> onward = ArrayListMultimap.create();
        BitSet sources = new BitSet();
        connector.ports().stream()
                .filter(port -> port.operation() == Operation.PUT)
                .forEach(port -> sources.set(port.node()));
        for (int index = 0; index < connector.channels().size(); index++) {
            Channel channel = connector.channels().get(index);
            int middle = nodes + index;
            if (Wiring.isBuffer(channel)) {
                channel.outputs().forEach(sources::set);
            } else {
                channel.inputs().forEach(node -> onward.put(node, middle));
                onward.putAll(middle, channel.outputs());
            }
        }
        int[] unknownWriters = new int[vertices];
        onward.values().forEach(vertex -> unknownWriters[vertex]++);
        int[] found = IntStream.range(0, vertices)
                .map(vertex -> sources.get(vertex) || unknownWriters[vertex] == 0 ? vertex : NONE)
                .toArray();
        Queue<Integer> ready = new ArrayDeque<>();
        IntStream.range(0, vertices)
                .filter(vertex -> unknownWriters[vertex] == 0)
                .forEach(ready::add);
        while (!ready.isEmpty()) {
            int vertex = ready.remove();
            if (vertex < nodes) {
                origins[vertex] = found[vertex];
            }
            for (int next : onward.get(vertex)) {
                found[next] = found[next] == NONE || found[next] == found[vertex] ? found[vertex] : next;
                if (--unknownWriters[next] == 0) {
                    ready.add(next);
                }
            }
        }
    }

    boolean haveOneOrigin(List<Integer> nodes) {
        return nodes.stream().map(node -> origins[node]).distinct().count() <= 1;
    }
}
