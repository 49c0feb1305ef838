package dev.tidelock.cli.command;

import dev.tidelock.client.Tidelock;
import dev.tidelock.cluster.api.Trace;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "trace",
        header = {
            "Follow a connector's steps as they are saved.",
            "",
            "  tidelock trace alternator",
            "  tidelock trace alternator --count 10 --json"
        })
final class TraceCommand implements Runnable {
    @Parameters(paramLabel = "CONNECTOR", description = "The connector.")
    String connector;

    @Option(names = "--count", paramLabel = "N", description = "Stop after this many steps. Default: at Ctrl-C.")
    long remaining = Long.MAX_VALUE;

    @Mixin
    ClusterOption cluster;

    @Mixin
    Output output;

    @Override
    public void run() {
        Output.note("Following " + connector + ". Ctrl-C stops.");
        try (Tidelock connection = cluster.connect()) {
            connection.admin().trace(connector, json -> {
                Trace.Step step = ClusterOption.readReply(json, Trace.Step.class);
                output.report(step, () -> print(step));
                return --remaining > 0 && !System.out.checkError();
            });
        }
    }

    private static void print(Trace.Step step) {
        if (step.skipped() > 0) {
            Output.note("(" + Output.count(step.skipped(), "step") + " not shown)");
        }
        String uses = step.uses().stream()
                .map(use -> use.kind() + " " + use.name()
                        + (use.client() == null ? "" : " by " + use.client() + " #" + use.seq())
                        + (use.value() == null ? "" : " " + Output.oneLine(use.value())))
                .collect(Collectors.joining(", "));
        Output.line("%s%s%s on %s%s: %s"
                .formatted(
                        step.at() == null ? "" : step.at() + " ",
                        step.step(),
                        step.partition() == null ? "" : " in @" + step.partition(),
                        step.server(),
                        step.negotiated() ? ", negotiated" : "",
                        uses));
    }
}
