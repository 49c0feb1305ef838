package dev.tidelock.cli.command;

import dev.tidelock.cli.Failure;
import dev.tidelock.cluster.api.Revoke;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "revoke",
        header = {
            "Revoke a token at every server, for good.",
            "",
            "  tidelock credentials revoke 0f8fad5b-d9cb-469f-a165-70867728950e"
        },
        description = "It returns when the servers in reach refuse the token, and have ended its streams and requests."
                + " The others learn of it when they return.")
final class RevokeCommand implements Runnable {
    @Parameters(paramLabel = "ID", description = "As `credentials token` printed it: the token's claim jti.")
    String id;

    @Mixin
    ClusterOption cluster;

    @Mixin
    Output output;

    @Override
    public void run() {
        Revoke.Reply reply = cluster.call("revoke", request(), Revoke.Reply.class);
        output.report(reply, () -> {
            Output.line("Token %s is revoked, and refused by %s."
                    .formatted(reply.jti(), Output.count(reply.refusing().size(), "server")));
            if (!reply.unreached().isEmpty()) {
                Output.line("These did not answer, and refuse it once they hear from the others: "
                        + String.join(", ", reply.unreached()));
            }
        });
    }

    private Revoke request() {
        try {
            return new Revoke(id);
        } catch (IllegalArgumentException e) {
            throw Failure.badInput(String.valueOf(e.getMessage()));
        }
    }
}
