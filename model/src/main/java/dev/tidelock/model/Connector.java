package dev.tidelock.model;

import java.util.List;

/**
 * A flat graph of channels and nodes. In a step, a node takes an item from exactly one of the channels that write to
 * it and gives it to all that read from it. A node with no reader discards; one with no writer supplies nothing.
 *
 * @param nodes each node's name, by index. Nodes of the main component have their own names ({@code hop[3]}); those
 *     hidden inside an instance have a path with a slash ({@code screening#1/s[2]}).
 */
public record Connector(List<String> nodes, List<Port> ports, List<Channel> channels) {
    /** The take port that receives acknowledged items on which an expression failed. It is not in {@link #ports}. */
    public static final String DEAD_LETTER = "dead-letter";

    /**
     * The size that people are told. A router runs as one primitive, but counts as the plain channels that Reo builds it
     * from: a sync and a drain, and for each output a lossy and two syncs.
     */
    public int plainChannelCount() {
        return channels.stream()
                .mapToInt(channel -> channel.primitive() instanceof Primitive.Router
                        ? 2 + 3 * channel.outputs().size()
                        : 1)
                .sum();
    }

    /** A put port is one more writer of its node, and a take port one more reader. */
    public record Port(String name, int node, Operation operation) {}

    /**
     * An instance of a primitive, which reads the nodes {@code inputs} and writes the nodes {@code outputs}.
     *
     * @param origin where it was written, as {@code file:line:column}
     */
    public record Channel(Primitive primitive, List<Integer> inputs, List<Integer> outputs, String origin) {}
}
