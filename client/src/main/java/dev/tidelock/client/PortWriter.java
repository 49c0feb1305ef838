package dev.tidelock.client;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Puts values to one port, in the order of the calls. A null timeout waits for as long as it takes, through any
 * failover. The writer says {@code done} for a put once its caller has been told how it settled.
 */
public final class PortWriter extends PortSession {
    public static final int MAX_VALUE_BYTES = 2 << 20;

    private final Cache<Long, CompletableFuture<Outcome>> unknown = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumSize(2L * SessionOptions.MAX_WINDOW)
            .build();

    PortWriter(Session session) {
        super(session);
    }

    public Outcome put(Payload value) {
        return put(value, null);
    }

    public Outcome put(Payload value, @Nullable Duration timeout) {
        Loop.refuseToBlock();
        return Futures.await(start(value, timeout));
    }

    public CompletableFuture<Outcome> putAsync(Payload value) {
        return putAsync(value, null);
    }

    public CompletableFuture<Outcome> putAsync(Payload value, @Nullable Duration timeout) {
        return Futures.offLoop(start(value, timeout), completions);
    }

    /** The cheapest form. Returns the put's {@code seq}. From a callback, call it only while there is {@link #room}. */
    public long put(Payload value, @Nullable Duration timeout, Callback callback) {
        if (value.bytes().size() > MAX_VALUE_BYTES) {
            throw new TidelockException(
                    TidelockException.Code.TOO_LARGE,
                    "the value has " + value.bytes().size() + " bytes, and the limit is " + MAX_VALUE_BYTES);
        }
        return session.submit(value, 1, timeout, callback);
    }

    /**
     * Whether puts are piling up in this process, because the cluster has not answered the earlier ones. More still fit
     * while there is {@link #room}, but a source that can pause should do so until its next answer.
     */
    public boolean isBacklogged() {
        return session.isBacklogged();
    }

    /** Waits again for a blocking or future put whose outcome was unknown. Putting the value again could double it. */
    public Outcome repeat(long seq, @Nullable Duration timeout) {
        CompletableFuture<Outcome> settled = unknown.getIfPresent(seq);
        if (settled == null) {
            throw new IllegalArgumentException("put " + seq + " on " + port() + " did not end as unknown");
        }
        return Futures.await(Pending.within(settled, seq, timeout));
    }

    /**
     * The outcomes that the cluster keeps for this client, in order of {@code seq}. After a restart, call it before
     * the first put, whose {@code done} releases them.
     */
    public List<Outcome> keptOutcomes() {
        Loop.refuseToBlock();
        return Futures.await(new KeptPuts(session.servers, port(), client()).read());
    }

    private CompletableFuture<Outcome> start(Payload value, @Nullable Duration timeout) {
        Pending pending = new Pending(unknown::put);
        put(value, timeout, pending);
        return pending.outcome;
    }
}
