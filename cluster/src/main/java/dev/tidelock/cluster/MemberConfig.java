package dev.tidelock.cluster;

import dev.tidelock.net.TransportOptions;
import dev.tidelock.replication.ReplicationOptions;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All that a server needs to find its cluster.
 *
 * @param listen where it listens for other servers, which dial {@link Server#peer}
 * @param founders the {@link Server#peer} addresses of the one to three servers that found the cluster and let others
 *     in; the same on every server. Put them at different sites. One founds only a cluster of itself.
 * @param expectedServers a new cluster makes its shards once this many servers have joined, so that every copy is
 *     placed right the first time; 0 means the founders
 * @param copies how many a new cluster has; one that exists has its own number
 * @param proxy an HTTP CONNECT proxy through which to dial other servers
 */
public record MemberConfig(
        Server self,
        Path dataDirectory,
        InetSocketAddress listen,
        List<String> founders,
        int expectedServers,
        int copies,
        TransportOptions.@Nullable Tls tls,
        @Nullable InetSocketAddress proxy,
        Timing timing) {

    /** Whether the settings speak of no other server. The founder may be this one under another name. */
    public boolean standsAlone() {
        return founders.size() == 1 && expectedServers <= 1;
    }

    /**
     * How patient the server is.
     *
     * @param replaceAfter how long a server may stay away before its copies are made again elsewhere
     * @param returnAfter how long a preferred leader must have been caught up before it gets its shard back
     */
    public record Timing(Duration replaceAfter, Duration returnAfter, ReplicationOptions replication) {
        public static final Timing DEFAULT =
                new Timing(Duration.ofSeconds(60), Duration.ofSeconds(3), ReplicationOptions.DEFAULT);

        public Timing withReplaceAfter(Duration patience) {
            return new Timing(patience, returnAfter, replication);
        }
    }
}
