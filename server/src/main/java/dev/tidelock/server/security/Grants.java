package dev.tidelock.server.security;

import dev.tidelock.model.Operation;
import dev.tidelock.model.Wildcard;
import java.util.List;

/**
 * What the holder of a token may do. In every pattern {@code *} is a wildcard and all else is literal.
 *
 * @param clients the client names that the holder owns
 * @param put the ports, as {@code CONNECTOR/PORT}, to which it may put
 * @param take the ports from which it may take
 * @param admin {@code CONNECTOR/*} for the connectors that it may deploy and look into; {@code *} adds the servers
 */
public record Grants(List<String> clients, List<String> put, List<String> take, List<String> admin) {
    public static final Grants ALL = new Grants(List.of("*"), List.of("*"), List.of("*"), List.of("*"));

    public Grants {
        clients = List.copyOf(clients);
        put = List.copyOf(put);
        take = List.copyOf(take);
        admin = List.copyOf(admin);
    }

    public boolean owns(String client) {
        return anyMatches(clients, client);
    }

    public boolean allows(Operation operation, String port) {
        return anyMatches(operation == Operation.PUT ? put : take, port);
    }

    public boolean allowsEither(String port) {
        return allows(Operation.PUT, port) || allows(Operation.TAKE, port);
    }

    /** Whether a pattern covers every port that the connector could have, or names the connector. */
    public boolean administers(String connector) {
        return anyMatches(admin, connector + "/*") || anyMatches(admin, connector);
    }

    public boolean administersCluster() {
        return admin.contains("*");
    }

    private static boolean anyMatches(List<String> patterns, String name) {
        return patterns.stream().anyMatch(pattern -> new Wildcard(pattern).matches(name));
    }
}
