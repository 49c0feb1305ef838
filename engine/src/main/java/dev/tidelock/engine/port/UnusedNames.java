package dev.tidelock.engine.port;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;

/**
 * One port's names that have settled nothing, and stay only because a session that is gone has {@linkplain Generations pinned} them. They
 * make way for new clients. Should such a session return, it shows a generation that has ended, and none of its requests is taken.
 */
final class UnusedNames {
    /** A session that lives has reconnected by then. */
    private static final long GRACE_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** The longest absent first. Some may have been used since. */
    private final SequencedMap<ClientLane, Long> sinceNanos = new LinkedHashMap<>(0);

    void add(ClientLane lane) {
        sinceNanos.putLast(lane, lane.part.context.nowNanos);
    }

    void remove(ClientLane lane) {
        sinceNanos.remove(lane);
    }

    void makeRoom(PortEnd port) {
        while (!sinceNanos.isEmpty()
                && port.region.part.isRunning()
                && port.whyClosedToNewClients() != null
                && port.region.context.nowNanos - sinceNanos.firstEntry().getValue() >= GRACE_NANOS) {
            ClientLane lane = sinceNanos.pollFirstEntry().getKey();
            if (lane.isUnused()) {
                lane.erase();
            }
        }
    }
}
