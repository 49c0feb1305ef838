package dev.tidelock.cluster;

import java.util.Comparator;

/**
 * One Tidelock process, as the others know it.
 *
 * @param address HOST:PORT for clients, which speaks gRPC
 * @param http a base URL
 * @param peer HOST:PORT for the other servers
 * @param cores its share of its machine's cores; 0 if it has not been given one
 */
public record Server(String id, String site, String machine, String address, String http, String peer, double cores) {
    /** By id, with s9 before s10. */
    public static final Comparator<Server> IN_ORDER =
            Comparator.<Server>comparingInt(server -> server.id().length()).thenComparing(Server::id);

    public boolean sharesMachine() {
        return cores > 0;
    }

    /** A server that was missing when its cluster was adopted has none, until it joins. */
    public boolean hasAddresses() {
        return !peer.isEmpty();
    }

    public Server withoutAddresses() {
        return new Server(id, site, machine, "", "", "", cores);
    }
}
