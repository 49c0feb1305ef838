package dev.tidelock.cli.command;

import dev.tidelock.cli.Failure;
import dev.tidelock.cluster.api.Revoke;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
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
final class RevokeCommand implements Callable<Integer> {
    @Parameters(paramLabel = "ID", description = "As `credentials token` printed it: the token's claim jti.")
    String id;

    @Option(
            names = "--dir",
            paramLabel = "DIR",
            description = {
                "The authority's folder, which keeps a record for `restore`, `adopt` and `recover`.",
                RevocationRecord.WHERE
            })
    @Nullable
    Path credentials;

    @Mixin
    ClusterOption cluster;

    @Mixin
    Output output;

    @Override
    public Integer call() throws IOException {
        Revoke request = request();
        Optional<RevocationRecord> record = RevocationRecord.find(credentials, cluster);
        // Whatever becomes of the record, the servers must refuse the token. And it is recorded even if they are down.
        Revoke.Reply reply;
        try (Closeable _ = () -> keep(record, request)) {
            reply = cluster.call("revoke", request, Revoke.Reply.class);
        }
        output.report(reply, () -> {
            Output.line("Token %s is revoked, and refused by %s."
                    .formatted(reply.jti(), Output.count(reply.refusing().size(), "server")));
            if (!reply.unreached().isEmpty()) {
                Output.line("These did not answer, and refuse it once they hear from the others: "
                        + String.join(", ", reply.unreached()));
            }
        });
        return 0;
    }

    private static void keep(Optional<RevocationRecord> record, Revoke request) throws IOException {
        if (record.isPresent()) {
            record.get().add(request.jti());
        } else {
            Output.note(
                    "note: this is not recorded for `restore`, `adopt` and `recover`, since the authority's folder is not here."
                            + " Repeat it with --dir.");
        }
    }

    private Revoke request() {
        try {
            return new Revoke(id);
        } catch (IllegalArgumentException e) {
            throw Failure.badInput(String.valueOf(e.getMessage()));
        }
    }
}
