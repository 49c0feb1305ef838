package dev.tidelock.cluster.control.place;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toSet;

import dev.tidelock.cluster.Server;
import dev.tidelock.cluster.catalog.Shard;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Five copies need five machines, and among three sites or more, at most two at each. With three at one site, its loss would stop a
 * shard that three copies keep running.
 */
public final class RoomForFive {
    private static final int MOST_AT_A_SITE = 2;
    private static final int FEWEST_SITES = 3;

    private RoomForFive() {}

    /** Why these servers cannot hold five copies, if they cannot. */
    public static Optional<String> obstacle(Collection<Server> servers) {
        long machines = machines(servers);
        if (machines < Shard.MOST_COPIES) {
            return Optional.of("five copies need five machines, and the cluster has " + machines);
        }
        Map<String, Set<String>> bySite =
                servers.stream().collect(groupingBy(Server::site, mapping(Server::machine, toSet())));
        int places = bySite.values().stream()
                .mapToInt(there -> Math.min(MOST_AT_A_SITE, there.size()))
                .sum();
        return bySite.size() < FEWEST_SITES || places >= Shard.MOST_COPIES
                ? Optional.empty()
                : Optional.of("five copies need two sites with two machines each, since no site may hold three");
    }

    /** Whether the chosen servers make five such copies, in a cluster of so many sites. */
    static boolean isMetBy(Collection<Server> chosen, long sites) {
        return machines(chosen) >= Shard.MOST_COPIES
                && (sites < FEWEST_SITES
                        || chosen.stream().collect(groupingBy(Server::site, counting())).values().stream()
                                .allMatch(there -> there <= MOST_AT_A_SITE));
    }

    private static long machines(Collection<Server> servers) {
        return servers.stream().map(Server::machine).distinct().count();
    }
}
