package dev.tidelock.verify;

import dev.tidelock.model.Primitive;
import dev.tidelock.verify.meaning.Values;
import dev.tidelock.verify.meaning.Wiring;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/** What lies upstream of each node: what can arrive there besides the items of this run. */
final class UpstreamSources {
    /** Nothing bounds the number. */
    static final long ENDLESS = 1L << 40;

    private final Wiring wiring;
    private final long[] leftovers;
    private final Map<Integer, Long> lanes = new HashMap<>();
    private final BitSet altered = new BitSet();
    private final Map<BitSet, Long> capacities = new HashMap<>();
    private final Map<BitSet, BitSet> upstreams = new HashMap<>();
    private final Map<String, Integer> nodesByName = new HashMap<>();

    UpstreamSources(Wiring wiring) {
        this.wiring = wiring;
        for (int node = 0; node < wiring.nodeCount(); node++) {
            nodesByName.put(wiring.connector().nodes().get(node), node);
        }
        leftovers = new long[wiring.nodeCount()];
        Arrays.fill(leftovers, ENDLESS);
        BitSet all = new BitSet();
        all.set(0, wiring.nodeCount());
        altered.or(all);
        wiring.inFlowOrder(all, _ -> true).forEach(this::survey);
    }

    private void survey(int node) {
        long count = 0;
        altered.clear(node);
        for (int writer : wiring.writers(node)) {
            int channel = wiring.wire(writer).channel();
            if (channel == Wiring.NONE) {
                lanes.merge(node, Route.DIRECT, Route::meet);
                continue;
            }
            Primitive primitive = wiring.primitive(channel);
            boolean makes = primitive instanceof Primitive.Rules
                    || primitive instanceof Primitive.SyncSpout
                    || Values.regroups(primitive);
            count += makes ? ENDLESS : wiring.capacity(channel);
            if (makes || primitive instanceof Primitive.Transformer || primitive instanceof Primitive.Stamp) {
                altered.set(node);
            }
            for (int input : wiring.inputs(channel)) {
                int from = wiring.node(input);
                count += leftovers[from];
                altered.set(node, altered.get(node) || altered.get(from));
                long lane = lanes.getOrDefault(from, Route.MIXED);
                boolean queued = lane != Route.MIXED && wiring.isBuffer(channel);
                lanes.merge(node, queued ? Values.mix(lane, channel) : lane, Route::meet);
            }
        }
        leftovers[node] = Math.min(ENDLESS, count);
    }

    /** How many items can reach a port that nobody put in this run, or {@link #ENDLESS}. */
    long leftovers(int port) {
        return leftovers[wiring.portNode(port)];
    }

    /** Whether a port may get values that the connector made or changed, or that circle in it. */
    boolean altered(int port) {
        return altered.get(wiring.portNode(port));
    }

    /** Whether all items come to a port through the same buffers, so that older ones come first. */
    boolean singleLane(int port) {
        return lanes.getOrDefault(wiring.portNode(port), Route.MIXED) != Route.MIXED;
    }

    /** The number of places in all buffers from which an item can reach one of the ports. */
    long capacity(BitSet ports) {
        return capacities.computeIfAbsent(
                ports,
                _ -> upstream(ports).stream()
                        .flatMap(node -> Arrays.stream(wiring.writers(node)))
                        .map(writer -> wiring.wire(writer).channel())
                        .filter(wiring::isBuffer)
                        .mapToLong(wiring::capacity)
                        .sum());
    }

    /** Whether the items in a buffer, named {@code FROM->TO}, can reach one of the ports. True if the name says nothing. */
    boolean mayFeed(String buffer, BitSet ports) {
        Integer from = nodesByName.get(buffer.split("->", 2)[0]);
        return from == null || upstream(ports).get(from);
    }

    private BitSet upstream(BitSet ports) {
        return upstreams.computeIfAbsent(ports, _ -> {
            BitSet nodes = new BitSet();
            ports.stream().forEach(port -> nodes.or(wiring.upstream(wiring.portNode(port), _ -> true)));
            return nodes;
        });
    }
}
