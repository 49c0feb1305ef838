package dev.tidelock.verify.reference;

import com.google.common.base.Splitter;
import dev.tidelock.model.Connector;
import dev.tidelock.model.Operation;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Makes a connector without Treo. Lists of nodes are names with spaces between them. */
public final class ConnectorBuilder {
    private final Map<String, Integer> nodes = new LinkedHashMap<>();
    private final List<Connector.Port> ports = new ArrayList<>();
    private final List<Connector.Channel> channels = new ArrayList<>();

    public ConnectorBuilder add(Primitive primitive, String inputs, String outputs) {
        String origin = "generated:" + (channels.size() + 1) + ":1";
        channels.add(new Connector.Channel(primitive, numbers(inputs), numbers(outputs), origin));
        return this;
    }

    public ConnectorBuilder sync(String input, String output) {
        return add(new Primitive.Sync(), input, output);
    }

    public ConnectorBuilder lossy(String input, String output) {
        return add(new Primitive.Lossy(), input, output);
    }

    public ConnectorBuilder filter(String expression, String input, String output) {
        return add(new Primitive.Filter(expression), input, output);
    }

    public ConnectorBuilder fifo(int capacity, String input, String output, Value... initial) {
        return add(new Primitive.Fifo(capacity, List.of(initial)), input, output);
    }

    /** Adds a put port, named like its node, to each of {@code puts}, and a take port to each of {@code takes}. */
    public Connector ports(String puts, String takes) {
        names(puts).forEach(name -> ports.add(new Connector.Port(name, number(name), Operation.PUT)));
        names(takes).forEach(name -> ports.add(new Connector.Port(name, number(name), Operation.TAKE)));
        return new Connector(List.copyOf(nodes.keySet()), List.copyOf(ports), List.copyOf(channels));
    }

    private static List<String> names(String list) {
        return Splitter.on(' ').omitEmptyStrings().splitToList(list);
    }

    private List<Integer> numbers(String list) {
        return names(list).stream().map(this::number).toList();
    }

    private int number(String name) {
        return nodes.computeIfAbsent(name, _ -> nodes.size());
    }
}
