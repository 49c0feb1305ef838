package dev.tidelock.compiler;

import dev.tidelock.model.Connector;
import dev.tidelock.model.Connector.Channel;
import dev.tidelock.model.Operation;
import dev.tidelock.model.Primitive;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** What follows from a connector alone: its synchronous regions, and who reads and writes each node. */
public final class Wiring {
    public final Connector connector;
    public final int regionCount;

    private final int[] regions;
    private final int[] writerCounts;
    private final int[] readerCounts;
    private final int[] lastReaders;
    private final BitSet nodesWithPorts = new BitSet();
    private final BitSet nodesWithPuts = new BitSet();

    public Wiring(Connector connector) {
        this.connector = connector;
        int nodes = connector.nodes().size();
        writerCounts = new int[nodes];
        readerCounts = new int[nodes];
        lastReaders = new int[nodes];
        DisjointSets joined = new DisjointSets(nodes);
        for (int index = 0; index < connector.channels().size(); index++) {
            Channel channel = channel(index);
            for (int node : channel.inputs()) {
                readerCounts[node]++;
                lastReaders[node] = index;
            }
            channel.outputs().forEach(node -> writerCounts[node]++);
            if (!isBuffer(channel)) {
                ends(channel).forEach(node -> joined.join(firstNode(channel), node));
            }
        }
        regions = new int[nodes];
        int count = 0;
        for (int node = 0; node < nodes; node++) {
            regions[node] = joined.find(node) == node ? count++ : regions[joined.find(node)];
        }
        regionCount = count;
        connector.ports().forEach(port -> nodesWithPorts.set(port.node()));
        connector.ports().stream()
                .filter(port -> port.operation() == Operation.PUT)
                .forEach(port -> nodesWithPuts.set(port.node()));
    }

    public static boolean isBuffer(Channel channel) {
        return isFifo(channel) || channel.primitive() instanceof Primitive.Keyed;
    }

    public static boolean isFifo(Channel channel) {
        return channel.primitive() instanceof Primitive.Fifo;
    }

    public static List<Integer> ends(Channel channel) {
        List<Integer> nodes = new ArrayList<>(channel.inputs());
        nodes.addAll(channel.outputs());
        return nodes;
    }

    /** Whether the name is of a node of the main component, and not of one hidden in an instance. */
    public static boolean isMain(String node) {
        return node.indexOf('/') < 0;
    }

    public List<Channel> keyedBuffers() {
        return connector.channels().stream()
                .filter(channel -> channel.primitive() instanceof Primitive.Keyed)
                .toList();
    }

    public int nodeCount() {
        return regions.length;
    }

    public String name(int node) {
        return connector.nodes().get(node);
    }

    public Channel channel(int index) {
        return connector.channels().get(index);
    }

    public int region(int node) {
        return regions[node];
    }

    /** For a buffer, the region that writes to its first input. */
    public int region(Channel channel) {
        return regions[firstNode(channel)];
    }

    /** Whether the node has no port and only hands items from one channel to one other. */
    public boolean isPlain(int node) {
        return writerCounts[node] == 1 && readerCounts[node] == 1 && !nodesWithPorts.get(node);
    }

    /** Whether only one channel or port writes the node. */
    public boolean hasOneWriter(int node) {
        return writerCounts[node] + (nodesWithPuts.get(node) ? 1 : 0) == 1;
    }

    /** The channel that reads a plain node. */
    public int soleReader(int node) {
        return lastReaders[node];
    }

    private static int firstNode(Channel channel) {
        return (channel.inputs().isEmpty() ? channel.outputs() : channel.inputs()).getFirst();
    }
}
