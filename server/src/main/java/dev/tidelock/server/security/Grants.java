package dev.tidelock.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.google.common.hash.Hashing;
import dev.tidelock.engine.Tenant;
import dev.tidelock.keys.PartitionNames;
import dev.tidelock.model.Operation;
import dev.tidelock.model.Wildcard;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * What the holder of a token may do. In every pattern {@code *} is a wildcard and all else is literal.
 *
 * @param clients the client names that the holder owns
 * @param put the ports, as {@code CONNECTOR/PORT}, to which it may put
 * @param take the ports from which it may take
 * @param admin {@code CONNECTOR/*} for the connectors that it may deploy and look into; {@code *} adds the servers
 * @param monitor further connectors whose metrics it may read, written as {@code admin} is
 */
public record Grants(
        List<String> clients, List<String> put, List<String> take, List<String> admin, List<String> monitor) {
    public static final Grants ALL = new Grants(List.of("*"), List.of("*"), List.of("*"), List.of("*"));

    private static final List<String> THROWAWAY_STEMS = List.of("tmp", "cli");
    private static final List<String> THROWAWAY_SAMPLES =
            List.of("tmp-" + new UUID(0, 0), "tmp-ephemeral-" + new UUID(0, 0), "cli-" + "0".repeat(16));

    public Grants {
        clients = List.copyOf(clients);
        put = List.copyOf(put);
        take = List.copyOf(take);
        admin = List.copyOf(admin);
        monitor = List.copyOf(monitor);
    }

    public Grants(List<String> clients, List<String> put, List<String> take, List<String> admin) {
        this(clients, put, take, admin, List.of());
    }

    public boolean owns(String client) {
        return anyMatches(clients, client);
    }

    /**
     * The patterns of the names that an answer may show as the holder's. Many tokens have those of throwaway names, so such a name is
     * only theirs who know it.
     */
    public List<String> listedClients() {
        return clients.stream().filter(pattern -> !isShared(pattern)).toList();
    }

    public boolean lists(String client) {
        return anyMatches(listedClients(), client);
    }

    /** Tokens with the same names of their own are of one service, and so are those without any that have the same grants. */
    public Tenant tenantOf(String connector, String client) {
        if (THROWAWAY_STEMS.stream().noneMatch(client::startsWith)) {
            return Tenant.NONE;
        }
        List<String> own = listedClients();
        List<List<String>> marks = own.isEmpty() ? List.of(clients, put, take, admin, monitor) : List.of(own);
        String text = marks.stream()
                .map(each -> each.stream().sorted().collect(joining("\n")))
                .collect(joining("\0"));
        long id = Hashing.sha256().hashString(text, UTF_8).asLong() | 1;
        return new Tenant(id, !lists(client) && !administers(connector));
    }

    private static boolean isShared(String pattern) {
        return THROWAWAY_STEMS.stream().anyMatch(pattern::startsWith)
                && THROWAWAY_SAMPLES.stream().anyMatch(new Wildcard(pattern)::matches);
    }

    public boolean allows(Operation operation, String port) {
        List<String> patterns = operation == Operation.PUT ? put : take;
        return anyMatches(patterns, port) || anyMatches(patterns, PartitionNames.wholeOf(port));
    }

    public boolean allowsEither(String port) {
        return allows(Operation.PUT, port) || allows(Operation.TAKE, port);
    }

    public boolean administers(String connector) {
        return covers(admin, connector);
    }

    public boolean monitors(String connector) {
        return administers(connector) || covers(monitor, connector);
    }

    public boolean administersCluster() {
        return admin.contains("*");
    }

    /** Whether a pattern covers every port that the connector could have, or names the connector. A name covers its partitions. */
    private static boolean covers(List<String> patterns, String connector) {
        return Stream.of(connector, PartitionNames.wholeOf(connector))
                .anyMatch(name -> anyMatches(patterns, name + "/*") || anyMatches(patterns, name));
    }

    private static boolean anyMatches(List<String> patterns, String name) {
        return patterns.stream().anyMatch(pattern -> new Wildcard(pattern).matches(name));
    }
}
