package dev.tidelock.cluster.control;

import dev.tidelock.cluster.catalog.Catalog;
import java.time.Duration;

/**
 * How often one server's heartbeats come. The sender and the catalog's leader both work it out from the heartbeat.
 *
 * @param hold how long the leader keeps back a reply that has no news
 * @param period the least time from one heartbeat to the next
 */
record Pace(Duration hold, Duration period) {
    static final Pace FASTEST = new Pace(Duration.ofSeconds(1), Duration.ZERO);

    private static final Duration SLACK = Duration.ofSeconds(2);
    private static final int SLOWER_WITHOUT_COPIES = 5;

    /** However fast the catalog changes, its leader gets about a thousand heartbeats a second at most. */
    static Pace of(Roster.Beat beat, Catalog catalog) {
        int slower = beat.server().sharesMachine() && beat.stored().isEmpty() ? SLOWER_WITHOUT_COPIES : 1;
        int servers = catalog.servers().rows().size();
        Duration hold = Duration.ofMillis(Math.max(FASTEST.hold.toMillis(), 2L * servers));
        return new Pace(
                hold.multipliedBy(slower), Duration.ofMillis(10L + servers).multipliedBy(slower));
    }

    /** How long the sender waits for a reply. */
    Duration timeout() {
        return hold.plus(SLACK).plus(period);
    }

    /** How long after a heartbeat its sender counts as present. */
    Duration presence() {
        return timeout().plusSeconds(1);
    }
}
