package dev.tidelock.compiler;

import dev.tidelock.model.Connector;
import dev.tidelock.model.Connector.Channel;
import dev.tidelock.model.Primitive;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Names the buffers and cells of one plan after their nodes. Stored plans are read by these names, so they must not
 * change between releases.
 */
public final class StateNames {
    // No node's name has a '>' or a '~', so a name can be taken apart, and a numbered one never meets another.
    private static final String ARROW = "->";

    private final Wiring wiring;
    private final Map<String, Integer> counts = new HashMap<>();

    public StateNames(Wiring wiring) {
        this.wiring = wiring;
    }

    public String buffer(int from, int to) {
        return unique(wiring.name(from) + ARROW + wiring.name(to));
    }

    public String buffer(Channel keyed) {
        int output = keyed.outputs().getFirst();
        // A pool's own output is hidden before its picker.
        return buffer(
                keyed.inputs().getFirst(),
                keyed.primitive() instanceof Primitive.Pool
                        ? wiring.channel(wiring.soleReader(output)).outputs().getFirst()
                        : output);
    }

    public String cell(Channel channel, Primitive.Cell cell) {
        return unique(firstName(channel.inputs()) + ARROW + firstName(channel.outputs()) + ":$" + cell.name());
    }

    public String deadLetters(String place) {
        return unique(place + ARROW + Connector.DEAD_LETTER);
    }

    public static String firstNode(String buffer) {
        return buffer.substring(0, buffer.indexOf(ARROW));
    }

    public static String lastNode(String buffer) {
        int number = buffer.indexOf('~');
        return buffer.substring(buffer.indexOf(ARROW) + ARROW.length(), number < 0 ? buffer.length() : number);
    }

    private String firstName(List<Integer> nodes) {
        return nodes.isEmpty() ? "" : wiring.name(nodes.getFirst());
    }

    private String unique(String name) {
        int count = counts.merge(name, 1, Integer::sum);
        return count == 1 ? name : name + "~" + count;
    }
}
