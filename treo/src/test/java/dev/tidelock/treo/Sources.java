package dev.tidelock.treo;

import dev.tidelock.model.Connector;
import dev.tidelock.model.Operation;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Compiles text for a test, and writes the result in a form that is easy to compare. */
final class Sources {
    private Sources() {}

    /** Compiles the component {@code t}. The whole library is imported, on the text's first line. */
    static Connector compile(String text) {
        return Treo.compileText("t", Treo.libraryImports() + text, Map.of());
    }

    /** Such as {@code Sync(a>b) Fifo(b>c)}. */
    static String channels(String text) {
        Connector connector = compile(text);
        Function<List<Integer>, String> names =
                nodes -> nodes.stream().map(connector.nodes()::get).collect(Collectors.joining(","));
        return connector.channels().stream()
                .map(channel -> channel.primitive().getClass().getSimpleName() + "(" + names.apply(channel.inputs())
                        + ">" + names.apply(channel.outputs()) + ")")
                .collect(Collectors.joining(" "));
    }

    /** Such as {@code a? b!}. */
    static String ports(Connector connector) {
        return connector.ports().stream()
                .map(port -> port.name() + (port.operation() == Operation.PUT ? "?" : "!"))
                .collect(Collectors.joining(" "));
    }
}
