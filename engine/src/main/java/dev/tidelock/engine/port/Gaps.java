package dev.tidelock.engine.port;

import dev.tidelock.engine.turn.Timers;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A port's connected clients with a later operation that shows an earlier one to be on its way. A lossy or a low input
 * waits for that one, but it may never come. The time runs for the port, so that clients cannot take turns to stall it.
 */
final class Gaps {
    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final PortEnd port;
    private int lanes;
    private Timers.@Nullable Timer patience;

    Gaps(PortEnd port) {
        this.port = port;
    }

    boolean areAwaited() {
        return patience != null;
    }

    /** A lane has got a gap, or has lost it. */
    void count(boolean opened) {
        lanes += opened ? 1 : -1;
        if (lanes == 0) {
            stopWaiting();
        } else if (opened && lanes == 1) {
            patience = port.region.context.timers.after(PATIENCE_NANOS, this::stopWaiting);
            port.noteAwaited();
        }
    }

    private void stopWaiting() {
        if (patience != null) {
            patience.cancel();
            patience = null;
            port.noteAwaited();
        }
    }
}
