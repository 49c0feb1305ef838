package dev.tidelock.server;

import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import java.net.InetSocketAddress;
import java.util.List;

/** A server's three listening addresses, resolved once, so that those that were found safe are the ones bound. */
record Addresses(InetSocketAddress grpc, InetSocketAddress http, InetSocketAddress peer) {
    /** Throws {@link IllegalArgumentException} if the settings are unsafe, or others could not reach the server. */
    static Addresses of(ServerConfig config) {
        var addresses = new Addresses(resolve(config.listen()), resolve(config.http()), resolve(config.peer()));
        for (InetSocketAddress address : List.of(addresses.grpc, addresses.http, addresses.peer)) {
            if (config.credentials() == null && !address.getAddress().isLoopbackAddress()) {
                throw new IllegalArgumentException("will not listen on " + address.getHostString()
                        + " without TLS and credentials, since it is not a loopback address;"
                        + " make them with `tidelock credentials`, and pass this server's folder as --credentials");
            }
        }
        String host = config.advertisedHost();
        if (InetAddresses.isInetAddress(host) && InetAddresses.forString(host).isAnyLocalAddress()) {
            throw new IllegalArgumentException(
                    "others cannot reach this server at " + host + "; give the host name or address to advertise");
        }
        return addresses;
    }

    static InetSocketAddress resolve(HostAndPort address) {
        var resolved = new InetSocketAddress(address.getHost(), address.getPort());
        if (resolved.isUnresolved()) {
            throw new IllegalArgumentException("cannot find the host '" + address.getHost() + "'");
        }
        return resolved;
    }
}
