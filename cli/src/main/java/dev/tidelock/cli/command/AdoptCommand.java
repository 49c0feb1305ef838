package dev.tidelock.cli.command;

import dev.tidelock.cluster.api.Membership;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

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

    @Mixin
    ClusterOption cluster;

    @Mixin
    Output output;

    @Override
    public Integer call() throws IOException {
        consent.acceptRisk(() -> cluster.call("adopt", new Membership.Adopt(false)), "Adopt these folders?");
        try (var _ = Slow.saying("Adopting the folders")) {
            var reply = cluster.call("adopt", new Membership.Adopt(true), Membership.Adopted.class);
            output.report(reply, () -> Output.line(reply.message()));
        }
        return 0;
    }
}
