package dev.tidelock.server.relief;

import dev.tidelock.cluster.Server;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Shares one server's heavy readers among its followers. Any thread may call it. */
final class Followers {
    private final Server self;
    private final Map<String, Long> assignedBytesPerSecond = new HashMap<>();

    /** One reader's place at a follower, until it is given back. */
    record Place(Server server, long bytesPerSecond) {}

    Followers(Server self) {
        this.self = self;
    }

    /**
     * Prefers one that did not fail this reader last, and then the one given the least. Being at the reader's site is
     * worth half of the reader's bytes, so it decides only between followers that are about level.
     */
    synchronized Optional<Place> assign(List<Server> copies, String site, String failed, long bytesPerSecond) {
        Optional<Place> place = copies.stream()
                .filter(server -> !server.id().equals(self.id()))
                .min(Comparator.<Server, Boolean>comparing(server -> server.id().equals(failed))
                        .thenComparingLong(server -> assignedBytesPerSecond.getOrDefault(server.id(), 0L)
                                - (server.site().equals(site) ? bytesPerSecond / 2 : 0)))
                .map(server -> new Place(server, bytesPerSecond));
        place.ifPresent(chosen -> add(chosen.server(), bytesPerSecond));
        return place;
    }

    synchronized void giveBack(Place place) {
        add(place.server(), -place.bytesPerSecond());
    }

    private void add(Server server, long bytesPerSecond) {
        assignedBytesPerSecond.merge(server.id(), bytesPerSecond, (a, b) -> a + b == 0 ? null : a + b);
    }
}
