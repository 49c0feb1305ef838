package dev.tidelock.cluster.control.term;

import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.rpc.Waiting;
import java.time.Duration;

/**
 * How often one server's heartbeats come. The sender and the catalog's leader both work it out from the heartbeat.
 *
 * @param hold how long the leader keeps back a reply that has no news
 * @param period the least time from one heartbeat to the next
 * @param spread the most by which the leader delays news that gives the sender no work, and the sender its search for
 *     a lost leader. A machine's whole reserve would otherwise act in the same instant, and take the cores from the
 *     server that works.
 */
public record Pace(Duration hold, Duration period, Duration spread) {
    static final Pace FASTEST = new Pace(Duration.ofSeconds(1), Duration.ZERO, Duration.ZERO);

    private static final Duration SLACK = Duration.ofSeconds(2);
    private static final int SLOWER_WITHOUT_COPIES = 5;

    /** However fast the catalog changes, its leader gets about a thousand heartbeats a second at most. */
    public static Pace of(Roster.Beat beat, Catalog catalog) {
        boolean inReserve = beat.server().sharesMachine() && beat.stored().isEmpty();
        int slower = inReserve ? SLOWER_WITHOUT_COPIES : 1;
        int servers = catalog.servers().rows().size();
        Duration hold = Duration.ofMillis(Math.max(FASTEST.hold.toMillis(), 2L * servers));
        Duration period = Duration.ofMillis(10L + servers).multipliedBy(slower);
        return new Pace(hold.multipliedBy(slower), period, inReserve ? period : Duration.ZERO);
    }

    /** How much longer to keep back a reply to the server, when the catalog has come to this. */
    Duration delay(String server, Catalog catalog) {
        return spread.isZero()
                        || catalog.shards().stream()
                                .anyMatch(shard -> shard.holders().contains(server))
                ? Duration.ZERO
                : Waiting.anyUpTo(spread);
    }

    /** How long the sender waits for a reply. */
    public Duration timeout() {
        return hold.plus(SLACK).plus(period);
    }

    /** How long after a heartbeat its sender counts as present. */
    Duration presence() {
        return timeout().plusSeconds(1);
    }
}
