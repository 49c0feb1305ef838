package dev.tidelock.compiler.compare;

import dev.tidelock.compiler.Wiring;
import dev.tidelock.compiler.compare.FlowGraph.Direction;
import dev.tidelock.compiler.place.Chains;
import dev.tidelock.compiler.place.Chains.Chain;
import dev.tidelock.model.Connector;
import dev.tidelock.model.Connector.Channel;
import dev.tidelock.model.Primitive;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * A <i>tap</i> is a branch between two fifos in a row that leads only to readers which the other connector lacks. There the row
 * is one holder, and so it is compared as one here, with the tap at both its ends: any of its items may have passed it, or not.
 */
final class Taps {
    private Taps() {}

    /** All buffers and cells keep their names. */
    static Connector movedAside(Connector connector, Set<String> commonPorts) {
        Predicate<Channel> branches = leavesForOwnReaders(connector, commonPorts);
        List<Channel> rest =
                connector.channels().stream().filter(branches.negate()).toList();
        if (rest.size() == connector.channels().size()) {
            return connector;
        }
        Map<Integer, Chain> rows = new HashMap<>();
        Chains.beginningAt(new Wiring(new Connector(connector.nodes(), connector.ports(), rest)), _ -> false)
                .all()
                .forEach(row -> row.inner().forEach(node -> rows.put(node, row)));
        List<String> nodes = new ArrayList<>(connector.nodes());
        List<Channel> channels = new ArrayList<>();
        for (Channel channel : connector.channels()) {
            Chain row = branches.test(channel) ? rows.get(channel.inputs().getFirst()) : null;
            if (row == null || !row.initial().isEmpty()) {
                channels.add(channel);
                continue;
            }
            List<Integer> namesake = List.of(nodes.size());
            nodes.add(nodes.get(channel.inputs().getFirst()));
            channels.add(new Channel(channel.primitive(), namesake, channel.outputs(), channel.origin()));
            for (int end : List.of(row.from(), row.to())) {
                channels.add(new Channel(new Primitive.Sync(), List.of(end), namesake, channel.origin()));
            }
        }
        return new Connector(nodes, connector.ports(), channels);
    }

    /** The first channels of the branches whose items meet no others, and reach only such readers. */
    private static Predicate<Channel> leavesForOwnReaders(Connector connector, Set<String> commonPorts) {
        FlowGraph graph = new FlowGraph();
        connector.nodes().forEach(_ -> graph.add(FlowGraph.PLAIN));
        List<Integer> ownEnds = new ArrayList<>();
        List<Integer> sharedEnds = new ArrayList<>();
        connector.ports().forEach(port -> (commonPorts.contains(port.name()) ? sharedEnds : ownEnds).add(port.node()));
        for (Channel channel : connector.channels()) {
            if (channel.inputs().size() == 1) {
                channel.outputs()
                        .forEach(output -> graph.connect(channel.inputs().getFirst(), output, 0));
            } else {
                sharedEnds.addAll(channel.inputs());
            }
        }
        BitSet shared = graph.reach(sharedEnds, Direction.UP);
        BitSet own = graph.reach(ownEnds, Direction.UP);
        own.andNot(shared);
        return channel -> channel.inputs().size() == 1
                && shared.get(channel.inputs().getFirst())
                && !channel.outputs().isEmpty()
                && channel.outputs().stream().allMatch(own::get);
    }
}
