package dev.tidelock.engine;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Waits for one part's clients to repeat the requests that a failover or a freeze has erased. Meanwhile a port without
 * requests is not taken to have none.
 *
 * <p>Any client gets a short wait, and one that is known to have had a request waiting gets a long one. A client's
 * return does not end the wait at once: over HTTP, each of its requests comes back by a way of its own.
 */
final class Repeats {
    private static final long LONGEST_NANOS = TimeUnit.MILLISECONDS.toNanos(1000);

    /** For a client that is looking for the leader to find it, open the port and repeat. */
    private static final long SHORTEST_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

    /** From the fault. A leader that is cut off may keep its clients for 1.3 s, and only then do they begin to look. */
    private static final long ALL_BACK_NANOS = TimeUnit.MILLISECONDS.toNanos(1700);

    /** After an outage this long, clients look for the leader less often. */
    private static final long EAGER_SEARCH_NANOS = TimeUnit.MILLISECONDS.toNanos(2000);

    /** About as long as a leader takes to notice that a client has vanished without closing its connection. */
    private static final long EXPECTED_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final Context context;
    private final Timers timers;
    private final Collection<PortEnd> ports;

    /** Ports at which the last leader may have had requests. */
    private final Set<PortEnd> unaccountedFor = new HashSet<>(0);

    /** Clients from an earlier term that have asked nothing in this one, while they may still be expected. */
    private final Set<ClientLane> unheard = new HashSet<>(0);

    /** Clients that an earlier leader named as waiting, and since when they are expected. No inner map is empty. */
    private final Map<PortEnd, Map<ClientLane, Long>> expected = new HashMap<>(0);

    private int waitsAtAllPorts;
    private long takeoverNanos;

    /** @param ports a live view */
    Repeats(Context context, Collection<PortEnd> ports) {
        this.context = context;
        this.timers = context.timers;
        this.ports = ports;
    }

    boolean areAwaitedAt(PortEnd port) {
        return waitsAtAllPorts > 0
                || (!unaccountedFor.isEmpty() && unaccountedFor.contains(port))
                || (!expected.isEmpty() && expected.containsKey(port));
    }

    @Nullable
    Long expectedSinceNanos(ClientLane lane) {
        return expected.getOrDefault(lane.port, Map.of()).get(lane);
    }

    /** The part has been installed, or thawed. */
    void awaitAfterFreeze() {
        awaitAtAllPorts(LONGEST_NANOS);
    }

    /** Clients count from the fault, so a slow takeover has used up some of their time. */
    void awaitAfterFailover(long outageNanos) {
        if (hasClients()) {
            awaitAtAllPorts(SHORTEST_NANOS);
            unaccountedFor.addAll(ports);
            long waitNanos = outageNanos < EAGER_SEARCH_NANOS
                    ? Math.clamp(ALL_BACK_NANOS - outageNanos, SHORTEST_NANOS, LONGEST_NANOS)
                    : LONGEST_NANOS;
            timers.after(waitNanos, () -> ports.forEach(this::excuse));
            ports.forEach(port -> unheard.addAll(port.lanes()));
            takeoverNanos = context.nowNanos;
            timers.after(EXPECTED_NANOS, unheard::clear);
        }
    }

    /** The client had a request waiting in an earlier term. Leaders in between have expected it for so long. */
    void expect(ClientLane lane, long spentNanos) {
        long sinceNanos = takeoverNanos - spentNanos;
        if (unheard.contains(lane) && expectedSinceNanos(lane) == null) {
            expected.computeIfAbsent(lane.port, _ -> new HashMap<>()).put(lane, sinceNanos);
            stopExpecting(lane, Math.max(0, sinceNanos + EXPECTED_NANOS - context.nowNanos));
            lane.port.changed();
        }
    }

    /** The client has a request waiting again, or has been erased. */
    void noteHeard(ClientLane lane) {
        if (!unheard.isEmpty() && unheard.remove(lane) && expectedSinceNanos(lane) != null) {
            stopExpecting(lane, SHORTEST_NANOS);
        }
    }

    /** Nothing is left to repeat at the port, unless it was on its way when the last term ended. */
    void excuse(PortEnd port) {
        if (unaccountedFor.remove(port)) {
            reconsider(port);
        }
    }

    private void stopExpecting(ClientLane lane, long afterNanos) {
        timers.after(afterNanos, () -> {
            Map<ClientLane, Long> lanes = expected.get(lane.port);
            if (lanes != null && lanes.remove(lane) != null && lanes.isEmpty()) {
                expected.remove(lane.port);
                reconsider(lane.port);
            }
        });
    }

    private void awaitAtAllPorts(long nanos) {
        if (hasClients()) {
            waitsAtAllPorts++;
            timers.after(nanos, () -> {
                waitsAtAllPorts--;
                ports.forEach(Repeats::reconsider);
            });
        }
    }

    private boolean hasClients() {
        return ports.stream().anyMatch(port -> !port.lanes().isEmpty());
    }

    private static void reconsider(PortEnd port) {
        port.lanes().forEach(ClientLane::forgetIfBlank);
        port.changed();
    }
}
