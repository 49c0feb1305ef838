package dev.tidelock.client;

import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import com.google.common.net.HostAndPort;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * How to reach a cluster.
 *
 * @param addresses {@code HOST:PORT} of some of its servers
 * @param authority a PEM file with the certificate that signed the servers' own, or null to connect without TLS
 * @param tokenSupplier gives the token for each new stream or call, in place of a fixed one
 * @param connectTimeout how long opening a session or an admin call looks for a server that answers. An open session
 *     never gives up.
 * @param grpcOnly whether sessions use gRPC even where a server offers its own framing, which costs both ends less (see
 *     journal/frames.md). It is for a network that allows only HTTP/2, and drops anything else in silence.
 */
public record ClusterOptions(
        List<String> addresses,
        @Nullable Path authority,
        @Nullable String token,
        @Nullable Supplier<String> tokenSupplier,
        Duration connectTimeout,
        boolean grpcOnly) {
    public static final String DEFAULT_ADDRESS = "127.0.0.1:7400";

    public ClusterOptions {
        addresses = List.copyOf(addresses);
        token = token == null ? null : Tokens.clean(token);
        if (addresses.isEmpty()) {
            throw new IllegalArgumentException("a cluster needs at least one address, as HOST:PORT");
        }
        for (String address : addresses) {
            HostAndPort parsed = HostAndPort.fromString(address);
            if (!parsed.hasPort() || parsed.getHost().isEmpty()) {
                throw new IllegalArgumentException("'" + address + "' is not HOST:PORT");
            }
            if (!Servers.isDiallable(address)) {
                throw new IllegalArgumentException(
                        "gRPC cannot dial '" + address + "': a host name has only letters, digits, '-' and '.'");
            }
        }
    }

    public ClusterOptions(
            List<String> addresses,
            @Nullable Path authority,
            @Nullable String token,
            @Nullable Supplier<String> tokenSupplier,
            Duration connectTimeout) {
        this(addresses, authority, token, tokenSupplier, connectTimeout, false);
    }

    /** Takes {@code HOST:PORT[,HOST:PORT...]}. */
    public static ClusterOptions of(String addresses) {
        return new ClusterOptions(split(addresses), null, null, null, Duration.ofSeconds(10));
    }

    /** Reads {@code TIDELOCK_CLUSTER}, {@code TIDELOCK_CA}, {@code TIDELOCK_TOKEN} and {@code TIDELOCK_GRPC_ONLY}. */
    public static ClusterOptions fromEnvironment() {
        return fromEnvironment(System.getenv());
    }

    public static ClusterOptions fromEnvironment(Map<String, String> environment) {
        String addresses = Strings.emptyToNull(environment.get("TIDELOCK_CLUSTER"));
        String authority = Strings.emptyToNull(environment.get("TIDELOCK_CA"));
        return of(addresses == null ? DEFAULT_ADDRESS : addresses)
                .withAuthority(authority == null ? null : Path.of(authority))
                .withToken(Strings.emptyToNull(environment.get("TIDELOCK_TOKEN")))
                .withGrpcOnly("1".equals(environment.get("TIDELOCK_GRPC_ONLY")));
    }

    public ClusterOptions withAddresses(String addresses) {
        return withAddresses(split(addresses));
    }

    public ClusterOptions withAddresses(List<String> addresses) {
        return new ClusterOptions(addresses, authority, token, tokenSupplier, connectTimeout, grpcOnly);
    }

    public ClusterOptions withAuthority(@Nullable Path authority) {
        return new ClusterOptions(addresses, authority, token, tokenSupplier, connectTimeout, grpcOnly);
    }

    public ClusterOptions withToken(@Nullable String token) {
        return new ClusterOptions(addresses, authority, token, null, connectTimeout, grpcOnly);
    }

    /** With a supplier, a session outlives its token. The supplier runs on a pool thread, and should cache. */
    public ClusterOptions withTokenSupplier(Supplier<String> supplier) {
        return new ClusterOptions(addresses, authority, null, supplier, connectTimeout, grpcOnly);
    }

    public ClusterOptions withConnectTimeout(Duration connectTimeout) {
        return new ClusterOptions(addresses, authority, token, tokenSupplier, connectTimeout, grpcOnly);
    }

    public ClusterOptions withGrpcOnly(boolean grpcOnly) {
        return new ClusterOptions(addresses, authority, token, tokenSupplier, connectTimeout, grpcOnly);
    }

    /** Leaves the token out, so that it stays out of logs. */
    @Override
    public String toString() {
        return String.join(",", addresses);
    }

    private static List<String> split(String addresses) {
        return Splitter.on(',').trimResults().omitEmptyStrings().splitToList(addresses);
    }
}
