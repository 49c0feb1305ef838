package dev.tidelock.cli.command;

import dev.tidelock.cli.Failure;
import dev.tidelock.cluster.api.SetAside;
import dev.tidelock.cluster.api.Status;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "dismiss",
        header = {
            "Have `status` stop reporting a copy that was set aside.",
            "",
            "  tidelock status                       names the copy, and the connectors that may have lost something",
            "  tidelock dismiss 5d41402abc4b"
        },
        description = "The copy's files stay until you delete them.")
final class DismissCommand implements Runnable {
    @Parameters(paramLabel = "ID", description = "As `status` gives it.")
    List<String> ids = new ArrayList<>();

    @Option(names = "--all", description = "Every copy that `status` reports now.")
    boolean all;

    @Mixin
    ClusterOption cluster;

    @Mixin
    Output output;

    @Override
    public void run() {
        if (all != ids.isEmpty()) {
            throw Failure.badInput("give either the ids that `status` shows, or --all");
        }
        List<String> chosen = all ? reported() : ids;
        SetAside.Dismissed reply = chosen.isEmpty()
                ? new SetAside.Dismissed(List.of())
                : cluster.call("dismiss", new SetAside.Dismiss(chosen), SetAside.Dismissed.class);
        output.report(reply, () -> {
            Output.line("Dismissed " + Output.count(reply.copies().size(), "report") + ".");
            Output.table("ID,SERVER,SHARD,FOLDER,CONNECTORS", reply.copies(), copy -> new Object[] {
                copy.id(), copy.server(), copy.shard(), copy.folder(), String.join(", ", copy.connectors())
            });
        });
    }

    private List<String> reported() {
        return cluster.call("status", new Status(null), Status.Reply.class).setAside().stream()
                .map(SetAside::id)
                .toList();
    }
}
