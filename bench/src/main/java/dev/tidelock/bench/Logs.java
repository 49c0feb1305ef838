package dev.tidelock.bench;

import dev.tidelock.model.Connector;
import dev.tidelock.model.ConnectorLimits;
import dev.tidelock.model.Primitive;
import java.util.List;

/** Where a connector has logs. */
final class Logs {
    private Logs() {}

    static boolean serves(Connector connector, String port) {
        return connector.ports().stream()
                .filter(each -> each.name().equals(port))
                .anyMatch(each -> connector.channels().stream()
                        .anyMatch(channel -> channel.primitive() instanceof Primitive.Log
                                && channel.outputs().contains(each.node())));
    }

    /** The connector as any one subscriber sees it. */
    static Connector asFifos(Connector connector) {
        var endless = new Primitive.Fifo(ConnectorLimits.FIFO_PLACES, List.of());
        List<Connector.Channel> channels = connector.channels().stream()
                .map(channel -> channel.primitive() instanceof Primitive.Log
                        ? new Connector.Channel(endless, channel.inputs(), channel.outputs(), channel.origin())
                        : channel)
                .toList();
        return channels.equals(connector.channels())
                ? connector
                : new Connector(connector.nodes(), connector.ports(), channels);
    }
}
