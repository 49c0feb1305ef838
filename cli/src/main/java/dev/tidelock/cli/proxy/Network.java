package dev.tidelock.cli.proxy;

import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Map;
import java.util.Set;

/**
 * The network that the proxy imitates.
 *
 * @param serversByAddress the only addresses that the proxy connects to, each with its server's id
 * @param delays how long bytes take each way on a link; links that are not listed add none
 * @param blocked links on which nothing moves
 */
public record Network(Map<InetSocketAddress, String> serversByAddress, Map<Link, Duration> delays, Set<Link> blocked) {
    /** What server {@code from} sends to server {@code to}, whichever of them dialled the connection. */
    public record Link(String from, String to) {
        Link reversed() {
            return new Link(to, from);
        }
    }
}
