package dev.tidelock.server.ports;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.tidelock.cluster.Directory.Route;
import dev.tidelock.net.environment.Time;
import java.time.Duration;

/**
 * The clients whose streams have had their outcomes from a closed port, and have been told that it is gone. A client asks
 * again for a while before it believes that, and begins that wait anew whenever a stream opens. Any thread may call it.
 */
final class ClosedPortNotices {
    private static final int BYTES = 4 << 20;
    private static final int ENTRY_BYTES = 256;

    private record Name(Route route, String port, String client) {}

    private final Cache<Name, Boolean> told = CacheBuilder.newBuilder()
            .ticker(Time.TICKER)
            .expireAfterAccess(Duration.ofMinutes(1))
            .maximumWeight(BYTES)
            .<Name, Boolean>weigher((name, _) ->
                    ENTRY_BYTES + 2 * (name.port().length() + name.client().length()))
            .build();

    void add(Route route, PortClient client) {
        told.put(new Name(route, client.address(), client.client()), true);
    }

    boolean contains(Route route, PortClient client) {
        return told.getIfPresent(new Name(route, client.address(), client.client())) != null;
    }
}
