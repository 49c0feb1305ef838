package dev.tidelock.cluster.slow;

import com.google.common.cache.CacheBuilder;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** When clients last reached this server, and which servers they say they cannot reach. The gRPC port tells it, on any thread. */
public final class ClientContact {
    /** A client that seeks its leader asks again within two seconds. */
    private static final Duration LONGEST_GAP = Duration.ofMillis(2500);

    private static final int MAX_ADDRESSES = 256;
    private static final int MAX_ADDRESS_LENGTH = 300;

    private record Complaints(long firstNanos, long lastNanos) {}

    private final Map<String, Complaints> complaints = CacheBuilder.newBuilder()
            .maximumSize(MAX_ADDRESSES)
            .expireAfterWrite(LONGEST_GAP)
            .<String, Complaints>build()
            .asMap();
    private volatile boolean visited;
    private long visitedNanos = System.nanoTime();

    /** Bytes have arrived from a client. */
    public void noteVisit() {
        if (!visited) {
            visited = true;
        }
    }

    /** A client has had no answer at that HOST:PORT. */
    public void noteMissed(String address) {
        if (!address.isEmpty() && address.length() <= MAX_ADDRESS_LENGTH) {
            long now = System.nanoTime();
            complaints.merge(address, new Complaints(now, now), (run, _) -> new Complaints(run.firstNanos(), now));
        }
    }

    /** It is as exact as its calls are frequent. */
    synchronized long unvisitedMillis() {
        if (visited) {
            visited = false;
            visitedNanos = System.nanoTime();
        }
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - visitedNanos);
    }

    long missedMillis(String address) {
        Complaints run = complaints.get(address);
        return run == null ? 0 : TimeUnit.NANOSECONDS.toMillis(run.lastNanos() - run.firstNanos());
    }
}
