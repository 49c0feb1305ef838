package dev.tidelock.cluster.control.place;

import com.google.common.collect.Maps;
import dev.tidelock.cluster.Server;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.Enrolment;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.rpc.Method;
import dev.tidelock.net.environment.Expiring;
import dev.tidelock.net.environment.Time;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Measures the round trips between sites, and finds those that are remote: much farther from their nearest neighbour than other sites are from theirs. A commit
 * takes longer there, and so does a word with most other sites.
 */
public final class Geography {
    private static final Logger LOG = LoggerFactory.getLogger(Geography.class);
    private static final Duration VALID_FOR = Duration.ofMinutes(1);
    private static final Duration PATIENCE = Duration.ofSeconds(2);

    /** The quickest of several echoes is the network's time, even between busy servers. */
    private static final int ECHOES = 8;

    /** Smaller differences may be noise, and are not worth an uneven load. */
    private static final long NOTABLE_NANOS = Duration.ofMillis(3).toNanos();

    private record Others(List<String> servers) {}

    private static final Method<Boolean, Boolean> ECHO = new Method<>("echo", Boolean.class, Boolean.class);

    private record RoundTrips(Map<String, Long> nanosByServer) {}

    private static final Method<Others, RoundTrips> MEASURE =
            new Method<>("round-trips", Others.class, RoundTrips.class);

    private final Supplier<Map<String, Map<String, Long>>> roundTripNanos;

    public Geography(Calls calls, Supplier<Catalog> catalog, LiveServers liveServers) {
        Map<String, Map<String, Long>> quickest = new HashMap<>();
        roundTripNanos = new Expiring<>(
                () -> {
                    // A busy moment must not make two sites seem farther apart.
                    survey(calls, oneAtEachSite(catalog.get(), liveServers))
                            .forEach((site, latest) -> quickest.merge(site, latest, Geography::quicker));
                    LOG.debug("Round trips between the sites, in nanoseconds: {}", quickest);
                    return Map.copyOf(quickest);
                },
                VALID_FOR);
    }

    /** Every server takes part in surveys. */
    public static void serve(Calls calls) {
        calls.serve(ECHO, _ -> true);
        calls.serve(
                MEASURE,
                others -> new RoundTrips(calls.answers(others.servers(), server -> roundTripNanos(calls, server))));
    }

    /** May wait for a survey. A site that did not answer it is not remote. */
    public Set<String> remoteSites() {
        return remoteOf(Maps.transformValues(roundTripNanos(), others -> Collections.min(others.values())));
    }

    /** From each site to each other, as far as they have answered. May wait for a survey. */
    public Map<String, Map<String, Long>> roundTripNanos() {
        return roundTripNanos.get();
    }

    static Set<String> remoteOf(Map<String, Long> nearestNanosBySite) {
        long best = nearestNanosBySite.values().stream().reduce(Long.MAX_VALUE, Math::min);
        return nearestNanosBySite.entrySet().stream()
                .filter(site -> site.getValue() - best >= Math.max(NOTABLE_NANOS, best / 2))
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
    }

    private static Collection<Server> oneAtEachSite(Catalog catalog, LiveServers liveServers) {
        return catalog.servers().stream()
                .map(Enrolment::server)
                .filter(server -> liveServers.present(server.id()))
                .collect(Collectors.toMap(Server::site, server -> server, (_, later) -> later))
                .values();
    }

    private static Map<String, Map<String, Long>> survey(Calls calls, Collection<Server> servers) {
        Map<String, Map<String, Long>> nanos = new HashMap<>();
        calls.answers(servers, asked -> {
                    List<String> others = servers.stream()
                            .filter(server -> !server.equals(asked))
                            .map(Server::id)
                            .toList();
                    return calls.call(asked.id(), MEASURE, new Others(others), PATIENCE);
                })
                .forEach((from, trips) -> servers.stream()
                        .filter(to -> trips.nanosByServer().containsKey(to.id()))
                        .forEach(to -> nanos.computeIfAbsent(from.site(), _ -> new HashMap<>())
                                .put(to.site(), trips.nanosByServer().get(to.id()))));
        return nanos;
    }

    private static Map<String, Long> quicker(Map<String, Long> known, Map<String, Long> latest) {
        Map<String, Long> both = new HashMap<>(known);
        latest.forEach((site, nanos) -> both.merge(site, nanos, Math::min));
        return both;
    }

    static long roundTripNanos(Calls calls, String server) {
        return LongStream.generate(() -> {
                    long sentNanos = Time.nanos();
                    var _ = calls.call(server, ECHO, true, PATIENCE);
                    return Time.nanos() - sentNanos;
                })
                .limit(ECHOES)
                .reduce(Long.MAX_VALUE, Math::min);
    }
}
