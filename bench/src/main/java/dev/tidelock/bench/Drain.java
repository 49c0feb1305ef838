package dev.tidelock.bench;

import dev.tidelock.client.TidelockException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Waits, after the load has stopped, until nothing more can arrive. It waits longer whenever the cluster gives any
 * reason for doubt.
 *
 * @param restingItems how many items the connectors' buffers held before the load, such as tokens
 * @param results of the run so far
 * @param shared whether other processes may still be putting
 */
record Drain(
        Cluster cluster,
        Results results,
        Set<String> connectors,
        long restingItems,
        boolean shared,
        List<Actor> actors,
        Timeline timeline) {
    private static final long POLL_MILLIS = 100;
    private static final long SHORT_QUIET_NANOS = TimeUnit.SECONDS.toNanos(1);
    /** Well over what a failover takes. */
    private static final long LONG_QUIET_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** For readers that have lost their connections to come back. */
    private static final long STUCK_NANOS = TimeUnit.SECONDS.toNanos(30);

    private static final long OUTAGE_NANOS = TimeUnit.SECONDS.toNanos(60);
    /** A connector can pass items round for ever. */
    private static final long LIMIT_NANOS = TimeUnit.SECONDS.toNanos(180);

    /** How the wait ended. */
    enum End {
        /** Whatever is missing now is not coming. */
        DRAINED,
        /** Nothing moves, but items may be left: their readers may be disconnected. */
        STUCK,
        GAVE_UP
    }

    End await() throws InterruptedException {
        long newsNanos = timeline.stopAt;
        long outageNanos = Long.MIN_VALUE;
        long outstanding = -1;
        while (timeline.now() - timeline.stopAt < LIMIT_NANOS && timeline.now() - newsNanos < OUTAGE_NANOS) {
            Thread.sleep(POLL_MILLIS);
            long outstandingNow =
                    actors.stream().mapToLong(Actor::outstandingPuts).sum();
            newsNanos = Math.max(outstandingNow == outstanding ? newsNanos : timeline.now(), lastNewItemNanos());
            outstanding = outstandingNow;
            long askedNanos = timeline.now();
            long quietNanos = askedNanos - Math.max(newsNanos, outageNanos);
            if (quietNanos < SHORT_QUIET_NANOS) {
                continue;
            }
            try {
                Cluster.Status status = cluster.status();
                boolean atRest = !shared
                        && outstanding == 0
                        && outageNanos == Long.MIN_VALUE
                        && status.allServersUp()
                        && status.bufferedItems(connectors) <= restingItems;
                if (!status.isAvailable() || timeline.now() - askedNanos > LONG_QUIET_NANOS) {
                    outageNanos = timeline.now();
                    continue;
                }
                if ((atRest || quietNanos >= LONG_QUIET_NANOS) && lastNewItemNanos() <= newsNanos) {
                    // One process among several cannot tell whose items are in a buffer.
                    boolean stuck =
                            shared ? status.bufferedItems(connectors) > restingItems : results.awaitsItems(status);
                    if (!stuck || shared || quietNanos >= STUCK_NANOS || !results.errors.isEmpty()) {
                        return stuck ? End.STUCK : End.DRAINED;
                    }
                }
                Thread.sleep(4 * POLL_MILLIS);
            } catch (TidelockException e) {
                outageNanos = timeline.now();
            }
        }
        return End.GAVE_UP;
    }

    private long lastNewItemNanos() {
        return actors.stream().mapToLong(Actor::lastNewItemNanos).max().orElse(0);
    }
}
