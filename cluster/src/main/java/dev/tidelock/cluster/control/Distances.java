package dev.tidelock.cluster.control;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.Server;
import dev.tidelock.cluster.catalog.CatalogView;
import dev.tidelock.cluster.catalog.Enrolment;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.rpc.Waiting;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/** How far the other sites are from this server. Each is measured a few times, and the quickest counts. */
public final class Distances {
    private static final int MEASUREMENTS = 3;
    private static final Duration SHORTEST_PAUSE = Duration.ofMillis(500);
    private static final Duration LONGEST_PAUSE = Duration.ofSeconds(2);

    private final String ownSite;
    private final ToLongFunction<String> roundTripNanos;
    private final Multiset<String> measured = HashMultiset.create();
    private final Map<String, Long> quickestNanos = new ConcurrentHashMap<>();

    Distances(String ownSite, ToLongFunction<String> roundTripNanos) {
        this.ownSite = ownSite;
        this.roundTripNanos = roundTripNanos;
    }

    public Distances(Server self, Calls calls) {
        this(self.site(), server -> Geography.roundTripNanos(calls, server));
    }

    /** Measures in the background until the server stops. */
    public void start(Calls calls, CatalogView view) {
        var _ = calls.background(() -> {
            while (!Waiting.stopping()) {
                long version = view.get().version();
                measure(view.get().members().stream().map(Enrolment::server).toList());
                // A change of the catalog may bring a new site.
                Waiting.sleep(SHORTEST_PAUSE);
                view.awaitAfter(version, LONGEST_PAUSE);
            }
        });
    }

    /** A message's way to the farthest site that has answered. Any thread may ask. */
    public long longestWayNanos() {
        return quickestNanos.values().stream().reduce(0L, Math::max) / 2;
    }

    void measure(List<Server> members) {
        Map<String, List<Server>> bySite = members.stream()
                .filter(server -> !server.site().equals(ownSite) && measured.count(server.site()) < MEASUREMENTS)
                .collect(Collectors.groupingBy(Server::site));
        bySite.forEach((site, servers) -> {
            try {
                quickestNanos.merge(
                        site, roundTripNanos.applyAsLong(Follower.anyOf(servers).id()), Math::min);
                measured.add(site);
            } catch (ClusterException _) {
                // It is asked again in the next round.
            }
        });
    }
}
