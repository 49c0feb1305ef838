package dev.tidelock.cli.command;

import dev.tidelock.cluster.api.Membership;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "adopt",
        header = {
            "Go on from data folders that were all put back or copied, as a new cluster.",
            "",
            "  tidelock adopt --yes"
        },
        description = "Start every server on its folder first. They serve nothing until this command. No server of the"
                + " cluster that the folders came from can join the new one, and clients' old sessions end.")
final class AdoptCommand implements Callable<Integer> {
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
        Set<String> revoked = RevocationRecord.read(credentials, cluster);
        RevocationRecord.announce(revoked, cluster);
        consent.acceptRisk(() -> cluster.call("adopt", new Membership.Adopt(false)), "Adopt these folders?");
        try (var _ = Slow.saying("Adopting the folders")) {
            var reply = cluster.call("adopt", new Membership.Adopt(true), Membership.Adopted.class);
            output.report(reply, () -> Output.line(reply.message()));
        }
        RevocationRecord.apply(revoked, cluster);
        return 0;
    }
}
