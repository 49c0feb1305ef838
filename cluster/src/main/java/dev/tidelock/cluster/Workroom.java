package dev.tidelock.cluster;

import dev.tidelock.cluster.rpc.Waiting;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * The heap in which a server works on deploys, which take many times the size of their JSON. Large ones take turns, and
 * leave room for small ones to pass.
 */
public final class Workroom {
    private static final int BYTES_PER_JSON_BYTE = 32;

    /** So much may wait whatever else does. */
    private static final int SMALL_BYTES = 16 << 10;

    private static final Duration PATIENCE = Duration.ofSeconds(45);

    private final long mostJsonBytes;
    private final int mostKibibytes;
    private final Semaphore freeKibibytes;
    private final AtomicLong jsonBytes = new AtomicLong();

    public Workroom(long heapBytes) {
        int kibibytes = Math.toIntExact((heapBytes / 4) >> 10);
        mostJsonBytes = mostJsonBytes(heapBytes);
        mostKibibytes = kibibytes / 4 * 3;
        freeKibibytes = new Semaphore(kibibytes);
    }

    /** Of one deploy, and of all that wait. */
    public static long mostJsonBytes(long heapBytes) {
        return heapBytes / 10;
    }

    /** Does the work once there is room for a deploy with so much JSON. */
    public <T> T run(int bytes, Supplier<T> work) {
        int kibibytes = (int) Math.min(mostKibibytes, Math.ceilDiv((long) BYTES_PER_JSON_BYTE * bytes, 1 << 10));
        enter(bytes, kibibytes);
        try {
            return work.get();
        } finally {
            freeKibibytes.release(kibibytes);
        }
    }

    private void enter(int bytes, int kibibytes) {
        long others = jsonBytes.getAndAdd(bytes);
        Commons.OF_PROCESS.count(bytes);
        try {
            boolean mayWait = bytes <= SMALL_BYTES || others == 0 || others + bytes <= mostJsonBytes;
            if (!freeKibibytes.tryAcquire(kibibytes, mayWait ? PATIENCE.toNanos() : 0, TimeUnit.NANOSECONDS)) {
                throw Waiting.unavailable(
                        "other deploys have reached the limit of a server's memory for them, a quarter of its heap");
            }
        } catch (InterruptedException e) {
            throw Waiting.interrupted();
        } finally {
            jsonBytes.addAndGet(-bytes);
            Commons.OF_PROCESS.count(-bytes);
        }
    }
}
