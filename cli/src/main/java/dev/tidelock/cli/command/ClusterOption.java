package dev.tidelock.cli.command;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.google.protobuf.ByteString;
import dev.tidelock.cli.Failure;
import dev.tidelock.cli.backup.Transfers;
import dev.tidelock.cli.local.ClusterFolder;
import dev.tidelock.cli.local.LocalCluster;
import dev.tidelock.client.AdminClient;
import dev.tidelock.client.ClusterOptions;
import dev.tidelock.client.Tidelock;
import dev.tidelock.model.Json;
import dev.tidelock.server.admin.AdminApi;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How a command finds the cluster. A token comes only from the environment, since arguments are public. */
final class ClusterOption {
    static final String DEFAULT = ClusterOptions.DEFAULT_ADDRESS;

    private static final Duration DEFAULT_PATIENCE = Duration.ofSeconds(5);

    @Option(
            names = "--cluster",
            paramLabel = "HOST:PORT[,...]",
            description = {
                "Default: TIDELOCK_CLUSTER, then " + DEFAULT,
                "With TLS, also set TIDELOCK_CA and TIDELOCK_TOKEN."
            })
    @Nullable
    String addresses;

    @Option(
            names = "--connect-timeout",
            paramLabel = "TIME",
            description = "How long to look for a server that answers. Default: 5s")
    @Nullable
    Duration patience;

    /** {@code longerPatience} replaces the default connect timeout if it is longer. */
    ClusterOptions options(Duration longerPatience) {
        Map<String, String> environment = new HashMap<>(System.getenv());
        if (addresses != null) {
            environment.put("TIDELOCK_CLUSTER", addresses);
        } else if (environment.getOrDefault("TIDELOCK_CLUSTER", "").isEmpty()) {
            // The cluster of a plain `up` must stay in reach when its first server is down.
            ClusterFolder local =
                    new ClusterFolder(Path.of(FolderOption.DEFAULT).toAbsolutePath());
            environment.put("TIDELOCK_CLUSTER", String.join(",", LocalCluster.addressesWith(DEFAULT, local)));
        }
        ClusterOptions options;
        try {
            options = ClusterOptions.fromEnvironment(environment);
        } catch (IllegalArgumentException e) {
            throw Failure.badInput((addresses == null ? "TIDELOCK_CLUSTER: " : "--cluster: ") + e.getMessage());
        }
        Path authority = options.authority();
        if (authority != null && !Files.isReadable(authority)) {
            throw Failure.badInput("TIDELOCK_CA: cannot read " + authority);
        }
        return options.withConnectTimeout(Objects.requireNonNullElse(
                patience, longerPatience.compareTo(DEFAULT_PATIENCE) > 0 ? longerPatience : DEFAULT_PATIENCE));
    }

    Tidelock connect() {
        return Tidelock.connect(options(Duration.ZERO));
    }

    <T> T call(String method, Object request, Class<T> replyType) {
        return readReply(call(method, request), replyType);
    }

    /** For many calls in a row. */
    static Transfers.Admin admin(Tidelock connection) {
        AdminClient admin = connection.admin().keepingConnections();
        return new Transfers.Admin() {
            @Override
            public <T> T call(String method, Object request, Class<T> reply) {
                return readReply(admin.call(method, Json.write(request).toStringUtf8()), reply);
            }
        };
    }

    /** The servers may be of a later release, whose replies have more fields. */
    static <T> T readReply(String json, Class<T> type) {
        try {
            return Json.MAPPER
                    .readerFor(type)
                    .without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
                    .readValue(json);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }

    String call(String method, Object request) {
        return callAt("", method, request);
    }

    /** Makes a change only if its subject is still at that version. With an empty one, it applies to the subject as it is. */
    String callAt(String ifVersion, String method, Object request) {
        ByteString json = Json.write(request);
        if (json.size() > AdminApi.REQUEST_BYTES) {
            throw Failure.badInput("as JSON, this %s has %d MiB, and the limit of a request is %d MiB"
                    .formatted(method, Math.ceilDiv(json.size(), 1 << 20), AdminApi.REQUEST_BYTES >> 20));
        }
        try (Tidelock cluster = connect()) {
            return cluster.admin().call(method, json.toStringUtf8(), ifVersion);
        }
    }

    /** A command line that reaches the same cluster, ready to paste into a shell. */
    String commandLine(List<String> words) {
        List<String> all = new ArrayList<>(List.of("tidelock"));
        all.addAll(words);
        if (addresses != null) {
            all.addAll(List.of("--cluster", addresses));
        }
        return String.join(" ", all.stream().map(Shell::quote).toList());
    }
}
