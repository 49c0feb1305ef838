package dev.tidelock.cluster.shard.forward;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * The ways through a participant to a follower that a coordinator may count on. One is open for a while after a probe has come
 * back by it. So a server that is gone, cut off or too busy need say nothing.
 */
final class Routes {
    static final long PROBE_EVERY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    static final long OPEN_NANOS = 3 * PROBE_EVERY_NANOS;
    static final long FIRST_REST_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long LONGEST_REST_NANOS = TimeUnit.SECONDS.toNanos(16);
    private static final long LONG_AGO = Long.MIN_VALUE / 2;

    /** All the routes to one follower. */
    private static final class Destination {
        // By the forwarder: when the last probe was sent, and the last that has come back.
        final Map<String, Long> probedNanos = new HashMap<>();
        final Map<String, Long> provedNanos = new HashMap<>();

        long restNanos = FIRST_REST_NANOS;
        long restEndsNanos = LONG_AGO;
    }

    private final Map<String, Destination> destinations = new HashMap<>();

    boolean isOpen(String forwarder, String follower, long nowNanos) {
        Destination to = destination(follower);
        long provedNanos = to.provedNanos.getOrDefault(forwarder, LONG_AGO);
        return provedNanos >= to.restEndsNanos && nowNanos - provedNanos < OPEN_NANOS;
    }

    /** Whether a probe is due. If so, it counts as sent. */
    boolean beginProbe(String forwarder, String follower, long nowNanos) {
        Destination to = destination(follower);
        if (isResting(follower, nowNanos)
                || nowNanos - to.probedNanos.getOrDefault(forwarder, LONG_AGO) < PROBE_EVERY_NANOS) {
            return false;
        }
        to.probedNanos.put(forwarder, nowNanos);
        return true;
    }

    void probeReturned(String forwarder, String follower, long probeNanos) {
        Destination to = destination(follower);
        // A later one may be for an earlier run of this server.
        if (probeNanos <= to.probedNanos.getOrDefault(forwarder, LONG_AGO)) {
            to.provedNanos.put(forwarder, probeNanos);
        }
    }

    boolean isResting(String follower, long nowNanos) {
        return nowNanos < destination(follower).restEndsNanos;
    }

    /** The follower has waited for a cargo in vain, or could not use one. It rests for longer if that keeps happening. */
    void fail(String follower, long nowNanos) {
        Destination to = destination(follower);
        if (nowNanos >= to.restEndsNanos) {
            boolean again = nowNanos - to.restEndsNanos < OPEN_NANOS + FIRST_REST_NANOS;
            to.restNanos = again ? Math.min(2 * to.restNanos, LONGEST_REST_NANOS) : FIRST_REST_NANOS;
            to.restEndsNanos = nowNanos + to.restNanos;
        }
    }

    private Destination destination(String follower) {
        return destinations.computeIfAbsent(follower, _ -> new Destination());
    }
}
