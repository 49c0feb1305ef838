package dev.tidelock.cli.command;

import dev.tidelock.cluster.api.Upgrade;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "upgrade",
        header = {"Show how far an upgrade is, or finish it.", "", "  tidelock upgrade", "  tidelock upgrade --finish"},
        description =
                "First restart the servers on the later release, one at a time. They keep to the earlier formats, and can be"
                        + " taken back, until --finish.")
final class UpgradeCommand implements Runnable {
    @Option(
            names = "--finish",
            description = "Turn on the formats of the release that all servers run. It cannot be undone.")
    boolean finish;

    @Mixin
    ClusterOption cluster;

    @Mixin
    Output output;

    @Override
    public void run() {
        Upgrade.Reply reply = cluster.call("upgrade", new Upgrade(finish), Upgrade.Reply.class);
        output.report(reply, () -> Output.line(reply.message()));
    }
}
