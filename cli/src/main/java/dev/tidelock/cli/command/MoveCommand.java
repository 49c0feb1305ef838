package dev.tidelock.cli.command;

import dev.tidelock.cluster.api.Move;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "move",
        header = {
            "Move a running connector to a server.",
            "",
            "  tidelock move queue --to s2",
            "  tidelock move queue --release"
        },
        description = "Its items and outcomes go with it, and its clients follow. What placement rules tie to another"
                + " place stays there.")
final class MoveCommand implements Runnable {
    static final class Where {
        @Option(names = "--to", paramLabel = "SERVER", description = "Move it there, and keep it there.")
        @Nullable
        String server;

        @Option(names = "--release", description = "Let the balancer move it again.")
        boolean release;
    }

    @Parameters(paramLabel = "CONNECTOR", description = "The connector.")
    String name;

    @ArgGroup(multiplicity = "1")
    Where where = new Where();

    @Mixin
    ClusterOption cluster;

    @Mixin
    Output output;

    @Override
    public void run() {
        try (var _ = Slow.saying((where.release ? "Releasing " : "Moving ") + name)) {
            Move.Reply reply = cluster.call("move", new Move(name, where.server, where.release), Move.Reply.class);
            output.report(reply, () -> Output.line(reply.message()));
        }
    }
}
