package dev.tidelock.cli.command;

import dev.tidelock.cluster.api.Membership;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "drain",
        header = {"Move every copy off a server.", "", "  tidelock drain s4", "  tidelock drain s4 --undo"},
        description = "Returns when the server holds nothing. Clients carry on meanwhile.")
final class DrainCommand implements Runnable {
    @Parameters(paramLabel = "SERVER", description = "The server's id.")
    String server;

    @Option(names = "--undo", description = "Let the server take copies again.")
    boolean undo;

    @Mixin
    MembershipChange change;

    @Override
    public void run() {
        change.make("drain", new Membership.Drain(server, undo), "Moving copies");
    }
}
