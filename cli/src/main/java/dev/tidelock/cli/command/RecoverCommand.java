package dev.tidelock.cli.command;

import dev.tidelock.cli.Failure;
import dev.tidelock.cluster.api.Membership;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "recover",
        header = {
            "Restart a shard that has lost two copies for good. This can lose items.",
            "",
            "  tidelock status                       names the shard, and what it waits for",
            "  tidelock recover --shard 3 --from s2"
        },
        description = RecoverCommand.RISK)
final class RecoverCommand implements Callable<Integer> {
    static final String RISK = "The shard goes on from the copies that answer. Steps that only the others saved are"
            + " forgotten, so acknowledged items may be lost or delivered again. If one of those can come"
            + " back with its disk, start it instead.";

    @Option(names = "--shard", required = true, paramLabel = "N", description = "The shard; 0 is the catalog.")
    int shard;

    @Option(names = "--from", required = true, paramLabel = "SERVER", description = "The server whose copy is left.")
    String server;

    @Mixin
    Consent consent;

    @Mixin
    MembershipChange change;

    @Override
    public Integer call() throws IOException {
        Output.note(RISK);
        if (!consent.ask("Restart shard %d from the copy on %s?".formatted(shard, server))) {
            throw Failure.refused("nothing was changed. --yes accepts the risk without asking.");
        }
        change.make("recover", new Membership.Recover(shard, server, true), "Restarting shard " + shard);
        return 0;
    }
}
