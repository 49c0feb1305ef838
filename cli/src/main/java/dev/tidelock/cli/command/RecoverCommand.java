package dev.tidelock.cli.command;

import dev.tidelock.cli.Failure;
import dev.tidelock.cluster.api.Membership;
import dev.tidelock.cluster.catalog.Shard;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "recover",
        header = {
            "Restart shards that are stopped, or have lost most copies for good. This can lose items.",
            "",
            "  tidelock status                       names the shard, and what it waits for",
            "  tidelock recover --all",
            "  tidelock recover --shard 3 --from s2"
        },
        description =
                "The shard goes on from the copies that answer. It says whether most of them are intact, so that nothing is"
                        + " lost. Otherwise steps that only the others saved are forgotten, and acknowledged items may be lost or delivered"
                        + " again. If one of those can come back with its disk, start it instead.")
final class RecoverCommand implements Callable<Integer> {
    @Option(names = "--all", description = "Every shard that cannot go on by itself, the catalog included.")
    boolean all;

    @Option(names = "--shard", paramLabel = "N", description = "The shard; 0 is the catalog.")
    @Nullable
    Integer shard;

    @Option(
            names = "--from",
            paramLabel = "SERVER",
            description =
                    "The server whose copy to go on from. If none is left, the one on which the shard starts empty.")
    @Nullable
    String server;

    @Mixin
    Consent consent;

    @Option(
            names = "--credentials",
            paramLabel = "DIR",
            description = {"The authority's folder, whose record of revoked tokens is applied.", RevocationRecord.WHERE
            })
    @Nullable
    Path credentials;

    @Mixin
    ClusterOption cluster;

    @Mixin
    Output output;

    @Override
    public Integer call() throws IOException {
        if (all != (shard == null) || all != (server == null)) {
            throw Failure.badInput("give either --all, or both --shard and --from");
        }
        // Only the catalog keeps revocations.
        boolean mayLoseRevocations = shard == null || shard == Shard.CATALOG;
        Set<String> revoked = mayLoseRevocations ? RevocationRecord.read(credentials, cluster) : Set.of();
        RevocationRecord.announce(revoked, cluster);
        String risk = consent.acceptRisk(
                () -> cluster.call("recover", new Membership.Recover(shard, server, all, false, null)),
                all ? "Restart these shards?" : "Restart shard %d on %s?".formatted(shard, server));
        try (var _ = Slow.saying(all ? "Restarting shards" : "Restarting shard " + shard)) {
            var reply = cluster.call(
                    "recover", new Membership.Recover(shard, server, all, true, risk), Membership.Recovered.class);
            output.report(reply, () -> reply.message().lines().forEach(Output::line));
        }
        RevocationRecord.apply(revoked, cluster);
        return 0;
    }
}
