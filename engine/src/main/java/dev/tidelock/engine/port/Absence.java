package dev.tidelock.engine.port;

import dev.tidelock.engine.turn.Context;
import dev.tidelock.engine.turn.Timers;
import java.util.concurrent.TimeUnit;

/** The lease of a client that is away. It runs only while the server would let that client in. */
final class Absence {
    static final long LEASE_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final Context context;
    private final Runnable onEnd;
    private Timers.Timer timer;

    Absence(Context context, Runnable onEnd) {
        this.context = context;
        this.onEnd = onEnd;
        timer = context.timers.after(LEASE_NANOS, this::review);
    }

    void cancel() {
        timer.cancel();
    }

    private void review() {
        long leftNanos = LEASE_NANOS - context.host.door().openNanos();
        if (leftNanos > 0) {
            timer = context.timers.after(leftNanos, this::review);
        } else {
            onEnd.run();
        }
    }
}
