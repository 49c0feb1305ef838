package dev.tidelock.net.environment;

import java.util.UUID;
import java.util.random.RandomGenerator;

/** The random numbers of this thread's {@link Environment}. */
public final class Chance {
    private Chance() {}

    /** For this thread alone, so do not keep it. */
    public static RandomGenerator random() {
        return Environment.current().random();
    }

    /** Safe from any thread, and unpredictable to clients. */
    public static RandomGenerator secure() {
        return Environment.current().secureRandom();
    }

    /** A random UUID, of version 4. */
    public static String uuid() {
        RandomGenerator random = secure();
        return new UUID((random.nextLong() & ~0xF000L) | 0x4000L, (random.nextLong() >>> 2) | Long.MIN_VALUE)
                .toString();
    }
}
