package dev.tidelock.cli.command;

import dev.tidelock.cli.Failure;
import dev.tidelock.server.security.Authority;
import dev.tidelock.server.security.Grants;
import dev.tidelock.server.security.ServerCredentials;
import dev.tidelock.server.security.Token;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "credentials",
        subcommands = {CredentialsCommand.Init.class, CredentialsCommand.NewToken.class, RevokeCommand.class},
        header = {
            "Make a cluster's TLS certificates and its clients' tokens, and revoke tokens.",
            "",
            "  tidelock credentials init a1=10.0.1.5 b1=10.0.2.5 c1=10.0.3.5",
            "  tidelock credentials token --client 'crane-*' --put 'manifest/in' > crane.token"
        })
final class CredentialsCommand {
    static final class Folder {
        static final String DEFAULT = "tidelock-credentials";

        @Option(
                names = "--dir",
                paramLabel = "DIR",
                defaultValue = DEFAULT,
                description = "The authority's folder; keep it secret. Default: ${DEFAULT-VALUE}")
        Path path;
    }

    @Command(
            name = "init",
            header = {
                "Make the cluster's authority, unless it exists, and a certificate for each server named.",
                "",
                "  tidelock credentials init a1=10.0.1.5,a1.example.com b1=10.0.2.5 c1=10.0.3.5"
            },
            description =
                    "Run it again to add a server or to renew its certificate. A running server takes up its new files by itself.")
    static final class Init implements Callable<Integer> {
        @Parameters(paramLabel = "ID=HOST[,HOST]", description = "A server, and the names by which it is reached.")
        Map<String, String> servers = new LinkedHashMap<>();

        @Option(names = "--renew-authority", description = "Also give ca.pem ten more years, with the same key.")
        boolean renewAuthority;

        @Mixin
        Folder folder;

        @Mixin
        Output output;

        record Made(String ca, String adminToken, Map<String, String> servers) {}

        @Override
        public Integer call() throws IOException {
            Authority authority =
                    Authority.exists(folder.path) ? Authority.open(folder.path) : Authority.create(folder.path);
            if (renewAuthority) {
                authority = authority.renew();
            }
            Map<String, String> folders = new LinkedHashMap<>();
            for (Map.Entry<String, String> server : servers.entrySet()) {
                try {
                    ServerCredentials made = authority.issueServer(
                            server.getKey(), List.of(server.getValue().split(",")));
                    folders.put(server.getKey(), made.directory().toString());
                } catch (IllegalArgumentException e) {
                    throw Failure.badInput(server + ": " + e.getMessage());
                }
            }
            Made result = new Made(
                    folder.path.resolve(Authority.CERTIFICATE).toString(),
                    folder.path.resolve(Authority.ADMIN_TOKEN).toString(),
                    folders);
            output.report(result, () -> {
                folders.forEach((id, path) -> Output.line("Copy " + path + " to " + id + ", for its --credentials."));
                Output.line("To administer the cluster:");
                Output.line("  export TIDELOCK_CA=%s TIDELOCK_TOKEN=$(cat %s)"
                        .formatted(Shell.quote(result.ca()), Shell.quote(result.adminToken())));
            });
            return 0;
        }
    }

    @Command(
            name = "token",
            header = {
                "Print a token for a client, to be used as TIDELOCK_TOKEN.",
                "",
                "  tidelock credentials token --client 'crane-*' --put 'manifest-*/in' --take 'dispatch/crane[*]'",
                "  tidelock credentials token --admin 'billing-*/*' --lifetime 30d"
            },
            description = "In a pattern, * is a wildcard and all else is literal. `put` and `take` without --client"
                    + " use names that match cli-*.")
    static final class NewToken implements Callable<Integer> {
        @Option(names = "--client", paramLabel = "PATTERN", description = "Client names that the holder owns.")
        List<String> clients = new ArrayList<>();

        @Option(names = "--put", paramLabel = "PATTERN", description = "Ports to which it may put.")
        List<String> put = new ArrayList<>();

        @Option(names = "--take", paramLabel = "PATTERN", description = "Ports from which it may take.")
        List<String> take = new ArrayList<>();

        @Option(
                names = "--admin",
                paramLabel = "PATTERN",
                description = "CONNECTOR/* for connectors that it may deploy and look into; * adds the servers.")
        List<String> admin = new ArrayList<>();

        @Option(
                names = "--monitor",
                paramLabel = "PATTERN",
                description = "Connectors whose metrics it may read, and nothing else of them; * for all.")
        List<String> monitor = new ArrayList<>();

        @Option(names = "--lifetime", paramLabel = "TIME", description = "Default: 365d")
        Duration lifetime = Authority.DEFAULT_TOKEN_LIFETIME;

        @Mixin
        Folder folder;

        @Mixin
        Output output;

        record Issued(String token, String id, String expires, Grants grants) {}

        @Override
        public Integer call() throws IOException {
            boolean operates = !put.isEmpty() || !take.isEmpty();
            if (operates ? clients.isEmpty() : admin.isEmpty() && monitor.isEmpty()) {
                throw Failure.badInput("a token needs --admin, --monitor, or --client together with --put or --take");
            }
            if (!Authority.exists(folder.path)) {
                throw Failure.badInput(folder.path + " holds no authority. `tidelock credentials init` makes one.");
            }
            Token token;
            try {
                token = Authority.open(folder.path)
                        .issueToken(new Grants(clients, put, take, admin, monitor), lifetime);
            } catch (IllegalArgumentException e) {
                throw Failure.badInput(String.valueOf(e.getMessage()));
            }
            output.report(new Issued(token.text(), token.id(), token.expires().toString(), token.grants()), () -> {
                Output.line(token.text());
                Output.note("Valid until %s. To revoke it: tidelock credentials revoke %s"
                        .formatted(token.expires(), token.id()));
            });
            return 0;
        }
    }
}
