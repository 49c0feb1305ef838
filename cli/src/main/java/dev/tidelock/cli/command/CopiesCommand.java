package dev.tidelock.cli.command;

import dev.tidelock.cluster.api.CopyCount;
import dev.tidelock.cluster.api.Status;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "copies",
        header = {
            "Convert the cluster to five copies or to three, or ask how many it has.",
            "",
            "  tidelock copies 5",
            "  tidelock copies"
        },
        description = "Five copies ride out any two failed servers, and need five machines. Connectors go on meanwhile."
                + " The command waits until the conversion is over or a server is down, and the conversion goes on"
                + " without it.")
final class CopiesCommand implements Callable<Integer> {
    private static final Duration POLL = Duration.ofMillis(500);

    @Parameters(arity = "0..1", paramLabel = "3|5", description = "Without it, nothing changes.")
    @Nullable
    Integer copies;

    @Mixin
    ClusterOption cluster;

    @Mixin
    Output output;

    @Override
    public Integer call() throws InterruptedException {
        CopyCount.Reply first = ask(copies);
        CopyCount.Reply reply = copies == null ? first : awaitEnd(first);
        output.report(
                reply,
                () -> Output.line(
                        reply.converting() == 0
                                ? "The cluster has " + reply.copies() + " copies."
                                : "The cluster is converting to %d copies, with %s to go. `status` says what they wait for."
                                        .formatted(reply.copies(), Output.count(reply.converting(), "shard"))));
        return 0;
    }

    private CopyCount.Reply awaitEnd(CopyCount.Reply first) throws InterruptedException {
        CopyCount.Reply reply = first;
        if (reply.converting() > 0) {
            Output.note("Converting " + Output.count(reply.converting(), "shard") + "...");
        }
        while (reply.converting() > 0 && reply.copies() == first.copies() && canGoOn()) {
            Thread.sleep(POLL);
            reply = ask(null);
        }
        return reply;
    }

    private boolean canGoOn() {
        // The pattern matches no connector.
        Status.Reply status = cluster.call("status", new Status(null, "-", null), Status.Reply.class);
        List<Status.ServerStatus> servers = status.servers();
        return status.problems().isEmpty() && servers.stream().allMatch(Status.ServerStatus::up);
    }

    private CopyCount.Reply ask(@Nullable Integer wanted) {
        return cluster.call("copies", new CopyCount(wanted), CopyCount.Reply.class);
    }
}
