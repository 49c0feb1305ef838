package dev.tidelock.verify.meaning;

import dev.tidelock.model.Connector;
import dev.tidelock.model.Operation;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Racks;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/**
 * A connector's wires and regions, by number. A wire joins a node to a port or to one end of a channel. The arrays
 * that methods return belong to this object.
 */
public final class Wiring {
    /** Stands for no channel, port, node or wire. */
    public static final int NONE = -1;

    /**
     * One wire.
     *
     * @param channel or {@link #NONE} for a port's wire
     * @param index of the port, or among the channel's inputs or its outputs
     * @param writes whether items go into the node: an output of a channel, or a put port
     */
    public record Wire(int node, int channel, int index, boolean writes) {}

    private final Connector connector;
    private final Primitive[] primitives;
    private final List<Wire> wires = new ArrayList<>();
    private final int[][] inputs;
    private final int[][] outputs;
    private final int[][] writers;
    private final int[][] readers;
    private final int firstPortWire;
    private final Map<String, Integer> portNumbers = new HashMap<>();
    private final int[] regions;
    private int regionCount;
    private final int[] turns;

    public Wiring(Connector connector) {
        this.connector = connector;
        int channels = connector.channels().size();
        primitives = new Primitive[channels];
        inputs = new int[channels][];
        outputs = new int[channels][];
        for (int channel = 0; channel < channels; channel++) {
            Connector.Channel instance = connector.channels().get(channel);
            primitives[channel] = instance.primitive();
            inputs[channel] = addWires(channel, instance.inputs(), false);
            outputs[channel] = addWires(channel, instance.outputs(), true);
        }
        firstPortWire = wires.size();
        for (Connector.Port port : connector.ports()) {
            int number = wires.size() - firstPortWire;
            portNumbers.put(port.name(), number);
            wires.add(new Wire(port.node(), NONE, number, port.operation() == Operation.PUT));
        }
        writers = wiresByNode(true);
        readers = wiresByNode(false);
        regions = new int[nodeCount()];
        numberRegions();
        turns = Racks.turns(connector);
    }

    private int[] addWires(int channel, List<Integer> nodes, boolean writes) {
        int[] numbers = new int[nodes.size()];
        for (int index = 0; index < numbers.length; index++) {
            numbers[index] = wires.size();
            wires.add(new Wire(nodes.get(index), channel, index, writes));
        }
        return numbers;
    }

    private int[][] wiresByNode(boolean writes) {
        int[] counts = new int[nodeCount()];
        wires.stream().filter(wire -> wire.writes() == writes).forEach(wire -> counts[wire.node()]++);
        int[][] byNode = new int[nodeCount()][];
        Arrays.setAll(byNode, node -> new int[counts[node]]);
        for (int wire = wires.size() - 1; wire >= 0; wire--) {
            if (wire(wire).writes() == writes) {
                byNode[node(wire)][--counts[node(wire)]] = wire;
            }
        }
        return byNode;
    }

    private void numberRegions() {
        Partition joined = new Partition(nodeCount());
        for (int wire = 1; wire < firstPortWire; wire++) {
            int channel = wire(wire).channel();
            if (channel == wire(wire - 1).channel() && !isBuffer(channel)) {
                joined.join(node(wire), node(wire - 1));
            }
        }
        Map<Integer, Integer> numbers = new HashMap<>();
        for (int node = 0; node < regions.length; node++) {
            regions[node] = numbers.computeIfAbsent(joined.find(node), _ -> regionCount++);
        }
    }

    public Connector connector() {
        return connector;
    }

    public int nodeCount() {
        return connector.nodes().size();
    }

    public int channelCount() {
        return primitives.length;
    }

    public int portCount() {
        return connector.ports().size();
    }

    public int wireCount() {
        return wires.size();
    }

    public int regionCount() {
        return regionCount;
    }

    public Wire wire(int wire) {
        return wires.get(wire);
    }

    public int node(int wire) {
        return wires.get(wire).node();
    }

    public Primitive primitive(int channel) {
        return primitives[channel];
    }

    public boolean isBuffer(int channel) {
        return channel != NONE
                && (primitives[channel] instanceof Primitive.Fifo || primitives[channel] instanceof Primitive.Keyed);
    }

    /** The take port to which that wire gives each client items of its own, or {@link #NONE} if it is no such output of a buffer. */
    public int portServedBy(Wire output) {
        boolean serves = output.writes()
                && output.index() == 0
                && output.channel() != NONE
                && primitives[output.channel()] instanceof Primitive.Keyed keyed
                && keyed.servesByName();
        return serves ? wire(readers[output.node()][0]).index() : NONE;
    }

    /** If the wire gives the oldest item that can flow, its rack's {@linkplain Racks#turns turn}. Otherwise 0. */
    public int turn(Wire wire) {
        return wire.writes() && wire.index() == 0 && wire.channel() != NONE ? turns[wire.channel()] : 0;
    }

    /** The wire by which that pool is asked, or {@link #NONE} for any other channel. */
    public int askOf(int channel) {
        if (!(primitives[channel] instanceof Primitive.Pool)) {
            return NONE;
        }
        int picker = wire(readers[node(outputs[channel][0])][0]).channel();
        return inputs[picker][Primitive.Pool.ASK];
    }

    public boolean isServedByName(int port) {
        return Arrays.stream(writers[portNode(port)]).anyMatch(writer -> portServedBy(wire(writer)) == port);
    }

    /** How many items a channel holds: 0 unless it is a buffer. */
    public int capacity(int channel) {
        return switch (primitives[channel]) {
            case Primitive.Fifo fifo -> fifo.capacity();
            case Primitive.Keyed keyed -> keyed.capacity();
            default -> 0;
        };
    }

    /** The wires from which a channel reads. */
    public int[] inputs(int channel) {
        return inputs[channel];
    }

    /** The wires to which a channel writes. */
    public int[] outputs(int channel) {
        return outputs[channel];
    }

    /** The wires that write to a node. */
    public int[] writers(int node) {
        return writers[node];
    }

    /** The wires that read from a node. */
    public int[] readers(int node) {
        return readers[node];
    }

    /** The number of the port with this name, or {@link #NONE}. */
    public int port(String name) {
        return portNumbers.getOrDefault(name, NONE);
    }

    public String portName(int port) {
        return connector.ports().get(port).name();
    }

    public int portWire(int port) {
        return firstPortWire + port;
    }

    public int portNode(int port) {
        return node(portWire(port));
    }

    public boolean isPut(int port) {
        return wire(portWire(port)).writes();
    }

    /** The synchronous region of a node. */
    public int region(int node) {
        return regions[node];
    }

    /** Whether some channel is of such a kind. */
    public boolean has(Predicate<Primitive> kind) {
        return Arrays.stream(primitives).anyMatch(kind);
    }

    /** The nodes that an item at {@code node} can reach over the channels that {@code passes} accepts, and itself. */
    public BitSet downstream(int node, IntPredicate passes) {
        return reach(node, readers, outputs, passes);
    }

    /** The nodes from which an item can reach {@code node} over the channels that {@code passes} accepts, and itself. */
    public BitSet upstream(int node, IntPredicate passes) {
        return reach(node, writers, inputs, passes);
    }

    private BitSet reach(int start, int[][] nearEnds, int[][] farEnds, IntPredicate passes) {
        BitSet reached = new BitSet();
        ArrayDeque<Integer> open = new ArrayDeque<>(List.of(start));
        reached.set(start);
        while (!open.isEmpty()) {
            for (int near : nearEnds[open.remove()]) {
                int channel = wire(near).channel();
                if (channel == NONE || !passes.test(channel)) {
                    continue;
                }
                for (int far : farEnds[channel]) {
                    if (!reached.get(node(far))) {
                        reached.set(node(far));
                        open.add(node(far));
                    }
                }
            }
        }
        return reached;
    }

    /**
     * Sorts {@code nodes} so that items flow only from earlier to later ones, over the channels that {@code passes}
     * accepts. Nodes on or behind a cycle are left out.
     */
    public List<Integer> inFlowOrder(BitSet nodes, IntPredicate passes) {
        int[] feeders = new int[nodeCount()];
        nodes.stream().forEach(node -> successors(node, passes).forEach(next -> feeders[next]++));
        List<Integer> order = new ArrayList<>();
        nodes.stream().filter(node -> feeders[node] == 0).forEach(order::add);
        for (int done = 0; done < order.size(); done++) {
            for (int next : successors(order.get(done), passes)) {
                if (--feeders[next] == 0 && nodes.get(next)) {
                    order.add(next);
                }
            }
        }
        return order;
    }

    /** The nodes one channel further on, each as often as there is a way to it. */
    public List<Integer> successors(int node, IntPredicate passes) {
        List<Integer> successors = new ArrayList<>();
        for (int reader : readers[node]) {
            int channel = wire(reader).channel();
            if (channel != NONE && passes.test(channel)) {
                Arrays.stream(outputs[channel]).forEach(output -> successors.add(node(output)));
            }
        }
        return successors;
    }

    /**
     * Numbers the node or channel on each side of a wire, so that flows can be told to touch. Ports and the halves of a
     * buffer have one wire each and count as part of their node.
     */
    public int farPart(int wire) {
        int channel = wire(wire).channel();
        return channel == NONE || isBuffer(channel) ? node(wire) : nodeCount() + channel;
    }

    /** Splits flowing wires into the groups that hang together. */
    public List<BitSet> components(BitSet flow) {
        Partition parts = new Partition(nodeCount() + channelCount());
        flow.stream().forEach(wire -> parts.join(node(wire), farPart(wire)));
        Map<Integer, BitSet> byRoot = new LinkedHashMap<>();
        flow.stream()
                .forEach(wire -> byRoot.computeIfAbsent(parts.find(node(wire)), _ -> new BitSet())
                        .set(wire));
        return List.copyOf(byRoot.values());
    }
}
