package dev.tidelock.cli.command;

import dev.tidelock.cli.Failure;
import dev.tidelock.client.Tidelock;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "forget",
        header = {
            "End a subscriber, so that its log keeps nothing more for it.",
            "",
            "  tidelock forget events/out --client billing"
        },
        description = "It erases the name from that output, with the items that it has not acknowledged."
                + " `tidelock collect` prints those first.")
final class ForgetCommand implements Callable<Integer> {
    @Parameters(paramLabel = "CONNECTOR/PORT", description = "The output.")
    String port;

    @Option(
            names = "--client",
            required = true,
            paramLabel = "NAME",
            description = "The subscriber, or any other reader.")
    String client;

    @Mixin
    ClusterOption cluster;

    @Mixin
    Output output;

    @Override
    public Integer call() {
        try (Tidelock connection = cluster.connect()) {
            if (!connection.forget(port, client)) {
                throw Failure.badInput(
                        "'" + client + "' is no subscriber of " + port
                                + " and has settled no take there, so there is nothing to forget. `tidelock inspect` lists the clients.");
            }
        }
        output.report(Map.of("forgotten", true), () -> Output.line(port + " has forgotten " + client + "."));
        return 0;
    }
}
