package dev.tidelock.cli.command;

import dev.tidelock.cluster.api.Undeploy;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "undeploy",
        header = {"Stop a connector.", "", "  tidelock undeploy queue"},
        description = "Refuses while items are undelivered. `tidelock inspect` lists them.")
final class UndeployCommand implements Runnable {
    @Parameters(paramLabel = "NAME", description = "The connector.")
    String name;

    @Option(names = "--force", description = "Drop the items that it has not delivered.")
    boolean force;

    @Option(
            names = "--forget",
            description =
                    "Also erase its clients' outcomes and marks, even if it was undeployed before. The name can then be deployed again only with --reuse.")
    boolean forget;

    @Mixin
    ClusterOption cluster;

    @Mixin
    Output output;

    @Override
    public void run() {
        try (var _ = Slow.saying("Stopping " + name)) {
            Undeploy.Reply reply = cluster.call("undeploy", new Undeploy(name, force, forget), Undeploy.Reply.class);
            String loss = reply.dropped() == 0 ? "" : " and dropped " + Output.count(reply.dropped(), "item");
            output.report(reply, () -> Output.line((forget ? "Forgot " : "Undeployed ") + name + loss + "."));
        }
    }
}
