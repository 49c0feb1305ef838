package dev.tidelock.server;

import com.google.common.net.HostAndPort;
import dev.tidelock.cluster.MemberConfig;
import dev.tidelock.cluster.catalog.Shard;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * How to run one server. {@link Builder} describes each setting, and has the defaults.
 *
 * @param listen the address for clients, which speaks gRPC
 */
public record ServerConfig(
        String id,
        String site,
        String machine,
        double cores,
        Path dataDirectory,
        HostAndPort listen,
        HostAndPort http,
        HostAndPort peer,
        String advertisedHost,
        List<String> seeds,
        int expectedServers,
        int copies,
        Duration replaceAfter,
        @Nullable HostAndPort proxy,
        @Nullable Path credentials) {
    public static final int DEFAULT_PORT = 7400;
    public static final int HTTP_PORT_OFFSET = 1;
    public static final int PEER_PORT_OFFSET = 2;

    public static Builder builder(String id, Path dataDirectory) {
        return new Builder(id, dataDirectory);
    }

    /** The HOST:PORT by which others reach one of this server's three addresses. */
    public String advertised(HostAndPort local) {
        return HostAndPort.fromParts(advertisedHost, local.getPort()).toString();
    }

    public String httpUrl() {
        return (credentials == null ? "http://" : "https://") + advertised(http);
    }

    /** Addresses are written HOST:PORT, and a bad one is an {@link IllegalArgumentException}. Null means the default. */
    public static final class Builder {
        private final String id;
        private final Path dataDirectory;
        private @Nullable String site;
        private @Nullable String machine;
        private double cores;
        private @Nullable String listen;
        private @Nullable String http;
        private @Nullable String peer;
        private @Nullable String advertisedHost;
        private List<String> seeds = List.of();
        private int expectedServers;
        private int copies = Shard.COPIES;
        private @Nullable Duration replaceAfter;
        private @Nullable String proxy;
        private @Nullable Path credentials;

        private Builder(String id, Path dataDirectory) {
            this.id = id;
            this.dataDirectory = dataDirectory;
        }

        /** The data centre. Default: {@code a}. */
        public Builder site(@Nullable String site) {
            this.site = site;
            return this;
        }

        /** Servers that fail together share a machine name. Default: the server's id. */
        public Builder machine(@Nullable String machine) {
            this.machine = machine;
            return this;
        }

        /**
         * This server's share of its machine's cores. A machine whose servers all have one runs only as many shards as
         * its cores and its load call for. Default, or 0: the server has a shard whatever else runs there.
         */
        public Builder cores(double cores) {
            if (!Double.isFinite(cores) || cores < 0) {
                throw new IllegalArgumentException("a server's cores must be a number from 0 up, not " + cores);
            }
            this.cores = cores;
            return this;
        }

        /** Where to listen for gRPC. Default: {@code 127.0.0.1:7400}. */
        public Builder listen(@Nullable String listen) {
            this.listen = listen;
            return this;
        }

        /** Where to listen for HTTP. Default: the port after {@link #listen}'s. */
        public Builder http(@Nullable String http) {
            this.http = http;
            return this;
        }

        /** Where to listen for other servers. Default: two ports after {@link #listen}'s. */
        public Builder peer(@Nullable String peer) {
            this.peer = peer;
            return this;
        }

        /** The name or IP address by which others reach this server. Default: {@link #listen}'s host. */
        public Builder advertisedHost(@Nullable String advertisedHost) {
            this.advertisedHost = advertisedHost;
            return this;
        }

        /**
         * The {@link #peer} addresses of the cluster's first servers, up to three: the same list on every server.
         * Default: none, which makes a cluster of this server alone.
         */
        public Builder seeds(List<String> seeds) {
            this.seeds = List.copyOf(seeds);
            return this;
        }

        /** A new cluster makes its shards once this many servers have joined. Default, or 0: the seeds. */
        public Builder expectedServers(int expectedServers) {
            this.expectedServers = expectedServers;
            return this;
        }

        /** How many copies a new cluster has, 3 or 5. Default: 3. */
        public Builder copies(int copies) {
            this.copies = copies;
            return this;
        }

        /** How long a server may stay away before its copies are made again elsewhere. Default: a minute. */
        public Builder replaceAfter(@Nullable Duration replaceAfter) {
            this.replaceAfter = replaceAfter;
            return this;
        }

        /** An HTTP CONNECT proxy through which to reach other servers; its user name is this server's id. */
        public Builder proxy(@Nullable String proxy) {
            this.proxy = proxy;
            return this;
        }

        /** The server's folder of credentials, which turns on TLS and tokens. Required off loopback. */
        public Builder credentials(@Nullable Path credentials) {
            this.credentials = credentials;
            return this;
        }

        public ServerConfig build() {
            if (!Shard.isCopyCount(copies)) {
                throw new IllegalArgumentException("--copies is " + copies + ", but must be 3 or 5");
            } else if (copies == Shard.MOST_COPIES && seeds.size() < 2) {
                throw new IllegalArgumentException("--copies 5 needs five machines, so name three of them in --seeds");
            }
            HostAndPort grpc = parse(Objects.requireNonNullElse(listen, "127.0.0.1:" + DEFAULT_PORT));
            return new ServerConfig(
                    id,
                    Objects.requireNonNullElse(site, "a"),
                    Objects.requireNonNullElse(machine, id),
                    cores,
                    dataDirectory,
                    grpc,
                    http == null ? after(grpc, HTTP_PORT_OFFSET) : parse(http),
                    peer == null ? after(grpc, PEER_PORT_OFFSET) : parse(peer),
                    Objects.requireNonNullElse(advertisedHost, grpc.getHost()),
                    seeds.stream().map(seed -> parse(seed).toString()).toList(),
                    expectedServers,
                    copies,
                    Objects.requireNonNullElse(replaceAfter, MemberConfig.Timing.DEFAULT.replaceAfter()),
                    proxy == null ? null : parse(proxy),
                    credentials);
        }

        private static HostAndPort after(HostAndPort base, int offset) {
            return HostAndPort.fromParts(base.getHost(), base.getPort() + offset);
        }

        private static HostAndPort parse(String address) {
            HostAndPort parsed = HostAndPort.fromString(address);
            if (!parsed.hasPort() || parsed.getPort() == 0 || parsed.getHost().isEmpty()) {
                throw new IllegalArgumentException("the address '" + address + "' is not of the form HOST:PORT");
            }
            return parsed;
        }
    }
}
