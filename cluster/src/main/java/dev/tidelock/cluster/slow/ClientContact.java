package dev.tidelock.cluster.slow;

import com.google.common.cache.CacheBuilder;
import dev.tidelock.net.environment.Time;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * When clients last reached this server, and which servers they say they cannot reach. The gRPC port tells it, on any thread.
 *
 * <p>Only a <i>direct</i> client's word counts: one that dialled this server's advertised address. Behind a load balancer
 * or a forwarded port a client misses every server, and none is at fault.
 */
public final class ClientContact {
    /** A client that seeks its leader asks again within two seconds. */
    private static final Duration LONGEST_GAP = Duration.ofMillis(2500);

    /** Older complaints may be those of a client that has left, which is then why its leader has no visit. */
    private static final Duration FRESH = Duration.ofMillis(500);

    private static final int MAX_ADDRESSES = 256;
    private static final int MAX_ADDRESS_LENGTH = 300;

    private record Complaints(long firstNanos, long lastNanos) {}

    private final Map<String, Complaints> complaints = CacheBuilder.newBuilder()
            .maximumSize(MAX_ADDRESSES)
            .ticker(Time.TICKER)
            .expireAfterWrite(LONGEST_GAP)
            .<String, Complaints>build()
            .asMap();
    private final AtomicInteger directStreams = new AtomicInteger();

    private volatile long directUntilNanos = Time.nanos();
    private volatile boolean visited;
    private long visitedNanos = Time.nanos();

    /** Bytes have arrived from any client. */
    public void noteVisit() {
        if (!visited) {
            visited = true;
        }
    }

    /** Counts a direct client's stream, until the result is run once. */
    public Runnable addDirectStream() {
        directStreams.incrementAndGet();
        return () -> {
            directUntilNanos = Time.nanos() + Samples.RECENT.toNanos();
            directStreams.decrementAndGet();
        };
    }

    /** A direct client has had no answer at that HOST:PORT, or sends a request there by a relay. */
    public void noteMissed(String address) {
        if (!address.isEmpty() && address.length() <= MAX_ADDRESS_LENGTH) {
            long now = Time.nanos();
            complaints.merge(address, new Complaints(now, now), (run, _) -> new Complaints(run.firstNanos(), now));
        }
    }

    /** It is as exact as its calls are frequent. */
    synchronized long unvisitedMillis() {
        if (visited) {
            visited = false;
            visitedNanos = Time.nanos();
        }
        return TimeUnit.NANOSECONDS.toMillis(Time.nanos() - visitedNanos);
    }

    /** See {@link Report#missedMillis}. */
    long missedMillis(String address) {
        if (directStreams.get() == 0 && Time.nanos() - directUntilNanos >= 0) {
            return Samples.NONE;
        }
        Complaints run = complaints.get(address);
        return run == null || Time.nanos() - run.lastNanos() > FRESH.toNanos()
                ? 0
                : TimeUnit.NANOSECONDS.toMillis(run.lastNanos() - run.firstNanos());
    }
}
