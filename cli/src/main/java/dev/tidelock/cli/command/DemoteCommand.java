package dev.tidelock.cli.command;

import dev.tidelock.cluster.api.Membership;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "demote",
        header = {"Have a server lead nothing.", "", "  tidelock demote s2", "  tidelock demote s2 --undo"},
        description = "It keeps its copies, and leads only where no other copy can. Clients carry on meanwhile.")
final class DemoteCommand implements Runnable {
    @Parameters(paramLabel = "SERVER", description = "The server's id.")
    String server;

    @Option(names = "--undo", description = "Let the server lead again.")
    boolean undo;

    @Mixin
    MembershipChange change;

    @Override
    public void run() {
        change.make("demote", new Membership.Demote(server, undo), "Moving leads");
    }
}
