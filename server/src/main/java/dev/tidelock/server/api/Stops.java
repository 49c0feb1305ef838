package dev.tidelock.server.api;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Tells a process that the kernel has stopped or frozen from a machine that stood still. The JVM's first thread sleeps
 * for good, and so runs only when the kernel stops it or lets it go on.
 */
final class Stops {
    private static final Path FIRST_THREADS_RUNS = Path.of("/proc/self/schedstat");

    private volatile String runs = read();
    private final boolean known = !runs.isEmpty();

    void reset() {
        if (known) {
            runs = read();
        }
    }

    /** False if the system does not say. */
    boolean anySinceReset() {
        String now = known ? read() : "";
        return !now.isEmpty() && !runs.isEmpty() && !now.equals(runs);
    }

    private static String read() {
        try {
            return Files.readString(FIRST_THREADS_RUNS);
        } catch (IOException _) {
            return "";
        }
    }
}
