package dev.tidelock.cli.command;

import dev.tidelock.cli.Failure;
import dev.tidelock.cluster.api.Purge;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "purge",
        header = {"Drop a buffer's items.", "", "  tidelock purge queue 'in->out' --yes"},
        description =
                "The connector runs on, with its other buffers and its clients' outcomes. `tidelock inspect` lists the buffers.")
final class PurgeCommand implements Callable<Integer> {
    @Parameters(index = "0", paramLabel = "CONNECTOR", description = "The connector.")
    String connector;

    @Parameters(index = "1", paramLabel = "BUFFER", description = "The buffer.")
    String buffer;

    @Mixin
    Consent consent;

    @Mixin
    ClusterOption cluster;

    @Mixin
    Output output;

    @Override
    public Integer call() throws IOException {
        if (!consent.ask("Drop all items of " + buffer + " in " + connector + "?")) {
            throw Failure.refused("nothing was dropped. --yes drops them without asking.");
        }
        try (var _ = Slow.saying("Purging " + buffer)) {
            Purge.Reply reply = cluster.call("purge", new Purge(connector, buffer), Purge.Reply.class);
            output.report(
                    reply,
                    () -> Output.line("Dropped " + Output.count(reply.dropped(), "item") + " of " + buffer + "."));
            if (!reply.refusals().isEmpty()) {
                throw Failure.refused("some partitions have kept their items: " + String.join("; ", reply.refusals()));
            }
        }
        return 0;
    }
}
