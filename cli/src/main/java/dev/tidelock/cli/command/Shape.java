package dev.tidelock.cli.command;

import dev.tidelock.cluster.api.Port;
import java.util.List;

/** Describes a connector in a few lines. */
final class Shape {
    private static final int PORTS_SHOWN = 12;

    private Shape() {}

    static void print(String lead, int channels, int regions, int fragments, List<Port> ports) {
        Output.line("%s: %s, %s, %s"
                .formatted(
                        lead,
                        Output.count(channels, "channel"),
                        Output.count(regions, "region"),
                        Output.count(fragments, "fragment")));
        for (String operation : List.of("put", "take")) {
            List<String> names = ports.stream()
                    .filter(port -> port.operation().equals(operation))
                    .map(Port::name)
                    .toList();
            if (!names.isEmpty()) {
                Output.line("  %-5s %s".formatted(operation, Output.some(names, PORTS_SHOWN)));
            }
        }
    }
}
