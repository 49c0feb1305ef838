package dev.tidelock.net;

import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;

/** Switches for trials of batching, read twice a second from a file so that one run can compare them. */
public final class Trial {
    public static volatile long beatNanos;
    public static volatile long recordGapNanos = -1;
    public static volatile long gatherNanos = -1;
    public static volatile long requestGapNanos = -1;
    public static volatile long trailNanos;
    public static volatile long relayGapNanos;
    public static volatile int outstanding = 1000;
    public static volatile int fire = -1;
    public static volatile boolean parcels = true;

    static {
        String file = System.getProperty("tidelock.trial.file");
        if (file != null) {
            Thread.ofPlatform().daemon().name("trial").start(() -> watch(Path.of(file)));
        }
    }

    private Trial() {}

    private static void watch(Path file) {
        while (true) {
            var values = new Properties();
            try (Reader in = Files.newBufferedReader(file)) {
                values.load(in);
            } catch (IOException absent) {
                values.clear();
            }
            beatNanos = nanos(values, "beat", 0);
            recordGapNanos = nanos(values, "gap", -1);
            gatherNanos = nanos(values, "gather", -1);
            requestGapNanos = nanos(values, "req", -1);
            trailNanos = nanos(values, "trail", 0);
            relayGapNanos = nanos(values, "relay", 0);
            outstanding = Integer.parseInt(values.getProperty("out", "1000"));
            fire = Integer.parseInt(values.getProperty("fire", "-1"));
            parcels = !values.containsKey("noparcels");
            java.util.concurrent.locks.LockSupport.parkNanos(500_000_000);
        }
    }

    private static long nanos(Properties values, String name, double otherwise) {
        return (long) (1e6 * Double.parseDouble(values.getProperty(name, Double.toString(otherwise))));
    }
}
