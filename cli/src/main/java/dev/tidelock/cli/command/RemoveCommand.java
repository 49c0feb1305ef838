package dev.tidelock.cli.command;

import dev.tidelock.cluster.api.Membership;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "remove",
        header = {"Drain a server, which may be down, and then forget it.", "", "  tidelock remove s4"})
final class RemoveCommand implements Runnable {
    @Parameters(paramLabel = "SERVER", description = "The server's id.")
    String server;

    @Mixin
    MembershipChange change;

    @Override
    public void run() {
        change.make("remove", new Membership.Remove(server), "Moving copies off " + server);
    }
}
