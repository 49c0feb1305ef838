package dev.tidelock.server.ports;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.tidelock.net.environment.Time;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Knows whether a client's streams still reach this server, which the client cannot tell during a slow transfer. */
public final class Hearing {
    /** Longer than the gap between the pings of a quiet stream. */
    private static final long SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(1_250);

    private record Name(String port, String client) {
        Name(PortClient client) {
            this(client.open().getPort(), client.client());
        }
    }

    private final ListMultimap<Name, LongSupplier> ways = ArrayListMultimap.create(16, 1);

    /** Returns what to run when the stream ends. */
    public synchronized Runnable add(PortClient client, LongSupplier heardAtNanos) {
        var name = new Name(client);
        ways.put(name, heardAtNanos);
        return () -> remove(name, heardAtNanos);
    }

    private synchronized void remove(Name name, LongSupplier heardAtNanos) {
        ways.remove(name, heardAtNanos);
    }

    synchronized boolean isSilent(PortClient client) {
        long nowNanos = Time.nanos();
        return ways.get(new Name(client)).stream().allMatch(way -> nowNanos - way.getAsLong() >= SILENCE_NANOS);
    }
}
