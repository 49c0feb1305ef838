package dev.tidelock.net;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;

/** Waits for assertions about other threads' work to hold. */
public final class Await {
    public static final Duration PATIENCE = Duration.ofSeconds(30);

    private Await() {}

    public static void eventually(Runnable assertions) {
        long deadline = System.nanoTime() + PATIENCE.toNanos();
        while (true) {
            try {
                assertions.run();
                return;
            } catch (AssertionError e) {
                if (System.nanoTime() - deadline > 0) {
                    throw e;
                }
            }
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(5));
        }
    }

    public static void throughout(Duration duration, Runnable assertions) {
        long deadline = System.nanoTime() + duration.toNanos();
        while (System.nanoTime() - deadline < 0) {
            assertions.run();
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
        }
    }
}
