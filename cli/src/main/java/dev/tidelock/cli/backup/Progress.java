package dev.tidelock.cli.backup;

/** How far a backup or a restore has got. Its threads count here, and another shows it. */
public final class Progress {
    private String work = "Waiting for the cluster";
    private long doneBytes;
    private long totalBytes;

    /** {@code total} is 0 if it is not known. */
    public synchronized void begin(String next, long total) {
        work = next;
        doneBytes = 0;
        totalBytes = total;
    }

    synchronized void add(long bytes) {
        doneBytes += bytes;
    }

    public synchronized String describe() {
        if (totalBytes > 0) {
            return "%s: %s of %s".formatted(work, size(doneBytes), size(totalBytes));
        }
        return doneBytes > 0 ? work + ": " + size(doneBytes) : work;
    }

    public static String size(long bytes) {
        return bytes < 1 << 20
                ? "%,d KiB".formatted(Math.ceilDiv(bytes, 1 << 10))
                : "%,.1f MiB".formatted(bytes / (double) (1 << 20));
    }
}
