package dev.tidelock.cli.local;

import com.google.common.net.InetAddresses;
import dev.tidelock.cli.Failure;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.server.FreeAddresses;
import dev.tidelock.server.ServerConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The shape of a local cluster, which its folder remembers.
 *
 * @param founded how many servers it had at first. The proxy's port follows theirs, and later servers follow the proxy.
 * @param roundTripMicros by pair of sites, written {@code a-b} in either order
 * @param proxied whether servers dial each other through the fault proxy
 * @param serverOptions more options for every {@code tidelock server}
 */
public record Layout(
        int version,
        int servers,
        int founded,
        List<String> sites,
        Map<String, Long> roundTripMicros,
        boolean proxied,
        int port,
        List<String> serverOptions) {
    public static final int VERSION = 1;
    public static final List<String> DEFAULT_SITES = List.of("a", "b", "c");
    public static final int DEFAULT_SERVERS = 3;

    private static final InetAddress HOST = InetAddresses.forString("127.0.0.1");
    static final int PORTS_A_SERVER = 3;

    private static final int SERVERS_MAX = 200;
    private static final int PORT_MAX = 65_535;
    private static final int FOUNDERS_MAX = 3;
    private static final String FIVE_COPIES = "--copies=5";

    /** A cluster with the default sites and no proxy. */
    public static Layout of(int servers, int port) {
        return new Layout(VERSION, servers, servers, DEFAULT_SITES, Map.of(), false, port, List.of());
    }

    /** The same, on ports that are free just now, and below those that the system gives to outgoing connections. */
    public static Layout onFreePorts(int servers) {
        of(servers, 1).validate();
        return of(servers, FreeAddresses.firstOfRow(PORTS_A_SERVER * servers + 1));
    }

    /** Routes traffic through the proxy, with these round trips between sites. */
    public Layout withProxy(Map<String, Long> roundTripMicros) {
        return new Layout(version, servers, founded, sites, roundTripMicros, true, port, serverOptions);
    }

    public Layout withServerOptions(List<String> options) {
        return new Layout(version, servers, founded, sites, roundTripMicros, proxied, port, options);
    }

    /** It is kept among the servers' options, so that earlier releases can read a folder with three. */
    public Layout foundedWith(int copies) {
        return copies == Shard.COPIES || serverOptions.contains(FIVE_COPIES)
                ? this
                : withServerOptions(Stream.concat(serverOptions.stream(), Stream.of(FIVE_COPIES))
                        .toList());
    }

    public int foundingCopies() {
        return serverOptions.contains(FIVE_COPIES) ? Shard.MOST_COPIES : Shard.COPIES;
    }

    void validate() {
        if (foundingCopies() == Shard.MOST_COPIES && servers < Shard.MOST_COPIES) {
            throw Failure.badInput("--copies 5 needs five servers, but --servers is " + servers);
        }
        if (servers < 1 || servers > SERVERS_MAX) {
            throw Failure.badInput("--servers is " + servers + ", but must be from 1 to " + SERVERS_MAX);
        }
        if (port < 1 || port > PORT_MAX - PORTS_A_SERVER * (servers + 1)) {
            throw Failure.badInput("--port is %d, but %d servers need %d ports from there on, between 1 and %d"
                    .formatted(port, servers, PORTS_A_SERVER * (servers + 1), PORT_MAX));
        }
        if (sites.isEmpty() || Set.copyOf(sites).size() < sites.size()) {
            throw Failure.badInput("--sites must name one or more sites, each once");
        }
        for (String site : sites) {
            if (!site.matches("[A-Za-z][A-Za-z0-9_-]*") || site.matches("s[0-9]+")) {
                throw Failure.badInput("--sites: '" + site + "' must start with a letter, have only letters, digits,"
                        + " '_' and '-', and differ from the server ids s1, s2, ...");
            }
        }
        List<String> pairs = sites.stream()
                .flatMap(one -> sites.stream().map(other -> one + "-" + other))
                .toList();
        for (String pair : roundTripMicros.keySet()) {
            if (!pairs.contains(pair)) {
                throw Failure.badInput(
                        "--rtt: '%s' is not a pair of the sites %s".formatted(pair, String.join(", ", sites)));
            }
        }
    }

    IntStream indexes() {
        return IntStream.range(0, servers);
    }

    static String id(int index) {
        return "s" + (index + 1);
    }

    String site(int index) {
        return sites.get(index % sites.size());
    }

    int port(int index) {
        return port + PORTS_A_SERVER * (proxied && index >= founded ? index + 1 : index);
    }

    static String address(int port) {
        return HOST.getHostAddress() + ":" + port;
    }

    String http(int index) {
        return "http://" + address(port(index) + ServerConfig.HTTP_PORT_OFFSET);
    }

    InetSocketAddress peer(int index) {
        return new InetSocketAddress(HOST, port(index) + ServerConfig.PEER_PORT_OFFSET);
    }

    public int proxyPort() {
        return port + PORTS_A_SERVER * founded;
    }

    /** Later servers count too, since a server that is its own only seed lets nobody in. */
    List<String> seeds() {
        return IntStream.range(0, Math.min(servers, FOUNDERS_MAX))
                .mapToObj(index -> address(peer(index).getPort()))
                .toList();
    }

    Duration oneWayDelay(int from, int to) {
        long micros = roundTripMicros.getOrDefault(
                site(from) + "-" + site(to), roundTripMicros.getOrDefault(site(to) + "-" + site(from), 0L));
        return Duration.ofNanos(micros * 500);
    }

    static boolean isFree(int port) {
        try (var _ = new ServerSocket(port, 1, HOST)) {
            return true;
        } catch (IOException taken) {
            return false;
        }
    }
}
