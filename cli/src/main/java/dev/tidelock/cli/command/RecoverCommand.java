package dev.tidelock.cli.command;

import dev.tidelock.cli.Failure;
import dev.tidelock.client.TidelockException;
import dev.tidelock.cluster.api.Membership;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "recover",
        header = {
            "Restart a shard that has lost most of its copies for good. This can lose items.",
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

    @Option(
            names = "--from",
            required = true,
            paramLabel = "SERVER",
            description = "The server whose copy is left. If none is, the one on which the shard starts empty.")
    String server;

    @Mixin
    Consent consent;

    @Mixin
    MembershipChange change;

    @Override
    public Integer call() throws IOException {
        Output.note(RISK);
        String risk = consent.given ? null : risk();
        if (risk != null) {
            Output.note("Just now, " + risk.replace(Membership.Recover.CONFIRM, ""));
        }
        if (!consent.ask("Restart shard %d on %s?".formatted(shard, server))) {
            throw Failure.refused("nothing was changed. --yes accepts the risk without asking.");
        }
        change.make("recover", new Membership.Recover(shard, server, true, risk), "Restarting shard " + shard);
        return 0;
    }

    /** Which copies would be given up. A request that is not confirmed changes nothing, and is refused with that. */
    private String risk() {
        try {
            change.cluster.call("recover", new Membership.Recover(shard, server, false));
        } catch (TidelockException refusal) {
            String message = String.valueOf(refusal.getMessage());
            if (!message.endsWith(Membership.Recover.CONFIRM)) {
                throw refusal;
            }
            return message;
        }
        throw new IllegalStateException("a recovery that was not confirmed has been carried out");
    }
}
