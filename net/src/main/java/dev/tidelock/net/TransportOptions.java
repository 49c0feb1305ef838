package dev.tidelock.net;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * How a server reaches the others.
 *
 * @param clusterId empty while the server does not know its cluster; it then talks to servers of any
 * @param listen port 0 picks a free one
 * @param advertisedAddress the HOST:PORT that others dial, if it is not where this server listens
 * @param tls turns on mutual TLS
 * @param proxy an HTTP CONNECT proxy to dial through; the user name is this server's id, and the password is empty
 */
public record TransportOptions(
        String clusterId,
        String serverId,
        InetSocketAddress listen,
        @Nullable String advertisedAddress,
        @Nullable Tls tls,
        @Nullable InetSocketAddress proxy,
        Levels levels) {

    /** Plain TCP with no proxy. */
    public TransportOptions(String clusterId, String serverId, InetSocketAddress listen) {
        this(clusterId, serverId, listen, null, null, null, Levels.ONLY_FIRST);
    }

    /**
     * A peer's certificate must be signed by the authority and carry the extended key usage {@code
     * serverAuth} (as well as {@code clientAuth}, to dial), so that a client's certificate cannot pass for a server's.
     *
     * @param authority a PEM file
     */
    public record Tls(Path authority, RenewableIdentity identity) {}
}
