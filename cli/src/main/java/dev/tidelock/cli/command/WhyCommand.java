package dev.tidelock.cli.command;

import dev.tidelock.cluster.api.Why;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "why",
        header = {"Say what an operation at a port waits for.", "", "  tidelock why alternator/a"})
final class WhyCommand implements Runnable {
    @Parameters(paramLabel = "CONNECTOR/PORT", description = "The port.")
    String port;

    @Mixin
    ClusterOption cluster;

    @Mixin
    Output output;

    @Override
    public void run() {
        Why.Reply reply = cluster.call("why", new Why(port), Why.Reply.class);
        Output.noteIfUnconfirmed(reply.unconfirmed());
        output.report(reply, () -> {
            Output.line(inWords(reply));
            var backlogs = new BacklogTable();
            backlogs.add(port.substring(0, port.indexOf('/')), reply.backlogs());
            backlogs.print(BacklogTable.USUAL_ROWS);
        });
    }

    static String inWords(Why.Reply reply) {
        boolean free = reply.causes().stream().allMatch(cause -> cause.kind().equals(Why.OUTSIDE_SITE));
        String heading = free ? "Nothing blocks " + reply.port() + "." : reply.port() + " waits:";
        return reply.causes().stream()
                .map(cause -> "\n  " + cause.text() + (cause.server() == null ? "" : " (on " + cause.server() + ")"))
                .collect(Collectors.joining("", heading, ""));
    }
}
