package dev.tidelock.cli.local;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Waits for something that gives no signal, such as the end of a process that is not our child. */
final class Patience {
    private static final Duration PAUSE = Duration.ofMillis(40);

    private Patience() {}

    /** Returns whether the condition came true in time. */
    static boolean until(Duration limit, BooleanSupplier condition) throws InterruptedException {
        long startNanos = System.nanoTime();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - startNanos > limit.toNanos()) {
                return false;
            }
            Thread.sleep(PAUSE);
        }
        return true;
    }
}
