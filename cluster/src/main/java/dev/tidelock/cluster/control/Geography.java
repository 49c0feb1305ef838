package dev.tidelock.cluster.control;

import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import dev.tidelock.cluster.Server;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.Enrolment;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.rpc.Method;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the sites that are remote: much farther from their nearest neighbour than other sites are from theirs. A commit
 * takes longer there, and so does a word with most other sites.
 */
final class Geography {
    private static final Logger LOG = LoggerFactory.getLogger(Geography.class);
    private static final Duration VALID_FOR = Duration.ofMinutes(1);
    private static final Duration PATIENCE = Duration.ofSeconds(2);

    /** The quickest of several echoes is the network's time, even between busy servers. */
    private static final int ECHOES = 8;

    /** Smaller differences may be noise, and are not worth an uneven load. */
    private static final long NOTABLE_NANOS = Duration.ofMillis(3).toNanos();

    private record Others(List<String> servers) {}

    private static final Method<Boolean, Boolean> ECHO = new Method<>("echo", Boolean.class, Boolean.class);

    /** The round trip in nanoseconds to the nearest of some servers. */
    private static final Method<Others, Long> NEAREST = new Method<>("nearest", Others.class, Long.class);

    private final Supplier<Set<String>> remoteSites;

    Geography(Calls calls, Supplier<Catalog> catalog, Attendance attendance) {
        remoteSites = Suppliers.memoizeWithExpiration(
                () -> remoteOf(survey(calls, oneAtEachSite(catalog.get(), attendance))), VALID_FOR);
    }

    /** Every server takes part in surveys. */
    static void serve(Calls calls) {
        calls.serve(ECHO, _ -> true);
        calls.serve(
                NEAREST,
                others -> calls.all(others.servers(), server -> roundTripNanos(calls, server)).stream()
                        .reduce(Long.MAX_VALUE, Math::min));
    }

    /** May wait for a survey. A site that did not answer it is not remote. */
    Set<String> remoteSites() {
        return remoteSites.get();
    }

    static Set<String> remoteOf(Map<String, Long> nearestNanosBySite) {
        long best = nearestNanosBySite.values().stream().reduce(Long.MAX_VALUE, Math::min);
        return nearestNanosBySite.entrySet().stream()
                .filter(site -> site.getValue() - best >= Math.max(NOTABLE_NANOS, best / 2))
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
    }

    private static Collection<Server> oneAtEachSite(Catalog catalog, Attendance attendance) {
        return catalog.servers().stream()
                .map(Enrolment::server)
                .filter(server -> attendance.present(server.id()))
                .collect(Collectors.toMap(Server::site, server -> server, (_, later) -> later))
                .values();
    }

    private static Map<String, Long> survey(Calls calls, Collection<Server> servers) {
        // Two sites are equally far from each other.
        if (servers.size() < 3) {
            return Map.of();
        }
        Map<Server, Long> answers = calls.answers(servers, asked -> {
            List<String> others = servers.stream()
                    .filter(server -> !server.equals(asked))
                    .map(Server::id)
                    .toList();
            return calls.call(asked.id(), NEAREST, new Others(others), PATIENCE);
        });
        Map<String, Long> nanosBySite = answers.entrySet().stream()
                .collect(Collectors.toMap(answer -> answer.getKey().site(), Map.Entry::getValue));
        LOG.info(
                "Round trips from each site to its nearest, in microseconds: {}",
                Maps.transformValues(nanosBySite, nanos -> nanos / 1_000));
        return nanosBySite;
    }

    private static long roundTripNanos(Calls calls, String server) {
        return LongStream.generate(() -> {
                    long sentNanos = System.nanoTime();
                    var _ = calls.call(server, ECHO, true, PATIENCE);
                    return System.nanoTime() - sentNanos;
                })
                .limit(ECHOES)
                .reduce(Long.MAX_VALUE, Math::min);
    }
}
