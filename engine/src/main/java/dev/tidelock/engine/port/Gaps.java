package dev.tidelock.engine.port;

import dev.tidelock.engine.turn.Timers;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A port's connected clients with a later operation that shows an earlier one to be on its way. A lossy or a low input
 * waits for that one, but it may never come. Waits that overlap have a limit in all, so that clients cannot take turns to stall the port.
 */
final class Gaps {
    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long LIMIT_NANOS = 2 * PATIENCE_NANOS;

    private final PortEnd port;
    private final Map<ClientLane, Timers.Timer> waits = new HashMap<>(0);
    private Timers.@Nullable Timer limit;

    Gaps(PortEnd port) {
        this.port = port;
    }

    boolean areAwaited() {
        return limit != null;
    }

    /** The lane has a new gap, or none that is worth a wait. */
    void note(ClientLane lane, boolean opened) {
        Timers timers = port.region.context.timers;
        if (opened && waits.isEmpty()) {
            limit = timers.after(LIMIT_NANOS, this::stopWaiting);
            port.noteAwaited();
        }
        Timers.Timer earlier =
                opened ? waits.put(lane, timers.after(PATIENCE_NANOS, () -> note(lane, false))) : waits.remove(lane);
        if (earlier != null) {
            earlier.cancel();
        }
        if (waits.isEmpty()) {
            stopWaiting();
        }
    }

    private void stopWaiting() {
        if (limit != null) {
            limit.cancel();
            limit = null;
            port.noteAwaited();
        }
    }
}
