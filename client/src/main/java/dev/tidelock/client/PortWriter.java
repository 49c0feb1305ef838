package dev.tidelock.client;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Puts values to one port, in the order of the calls. A null timeout waits for as long as it takes, through any
 * failover. The writer says {@code done} for a put once its caller has been told how it settled.
 */
public final class PortWriter extends PortSession {
    public static final int MAX_VALUE_BYTES = 2 << 20;

    private record Put(Call call, Pending pending) {}

    /** Puts that ended as unknown, or whose callers stopped waiting. */
    private final Cache<Long, Put> unheard = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumSize(2L * SessionOptions.KEPT_OUTCOMES)
            .build();

    PortWriter(Session session) {
        super(session);
    }

    public Outcome put(Payload value) {
        return put(value, null);
    }

    public Outcome put(Payload value, @Nullable Duration timeout) {
        Loop.refuseToBlock();
        Put put = start(value, timeout);
        return await(put, put.pending().outcome);
    }

    public CompletableFuture<Outcome> putAsync(Payload value) {
        return putAsync(value, null);
    }

    public CompletableFuture<Outcome> putAsync(Payload value, @Nullable Duration timeout) {
        Put put = start(value, timeout);
        CompletableFuture<Outcome> answer = put.pending().outcome;
        BooleanSupplier giveUp = () -> {
            setAside(put);
            return true;
        };
        return CallerFuture.of(answer, giveUp, () -> await(put, answer));
    }

    /** The cheapest form. Returns the put's {@code seq}. From a callback, call it only while there is {@link #room}. */
    public long put(Payload value, @Nullable Duration timeout, Callback callback) {
        return submit(value, new Call(callback, timeout, false));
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
        Loop.refuseToBlock();
        Put put = unheard.getIfPresent(seq);
        if (put == null) {
            throw new IllegalArgumentException("put " + seq + " on " + port() + " did not end as unknown");
        }
        CompletableFuture<Outcome> answer = put.pending().settled.copy();
        if (timeout != null) {
            Outcome unknown = new Outcome.Unknown(seq, "the cluster has still not settled it");
            var unused = answer.completeOnTimeout(unknown, timeout.toMillis(), TimeUnit.MILLISECONDS);
        }
        return await(put, answer);
    }

    /**
     * The outcomes that the cluster keeps for this client, in order of {@code seq}. After a restart, call it before
     * the first put, whose {@code done} releases them.
     */
    public List<Outcome> keptOutcomes() {
        Loop.refuseToBlock();
        return Futures.await(new KeptPuts(session.servers, port(), client()).read());
    }

    private Put start(Payload value, @Nullable Duration timeout) {
        Pending pending = new Pending();
        Call call = new Call(pending, timeout, true);
        submit(value, call);
        return new Put(call, pending);
    }

    private long submit(Payload value, Call call) {
        if (value.bytes().size() > MAX_VALUE_BYTES) {
            throw new TidelockException(
                    TidelockException.Code.TOO_LARGE,
                    "the value has " + value.bytes().size() + " bytes, and the limit is " + MAX_VALUE_BYTES);
        }
        return session.put(value, call);
    }

    private Outcome await(Put put, CompletableFuture<Outcome> answer) {
        try {
            Outcome outcome = Futures.await(answer);
            told(put, outcome);
            return outcome;
        } catch (TidelockException e) {
            if (answer.isCompletedExceptionally()) {
                told(put, null);
            } else {
                setAside(put);
            }
            throw e;
        }
    }

    private void told(Put put, @Nullable Outcome outcome) {
        if (outcome instanceof Outcome.Unknown) {
            put.call().toldUnknown = true;
            setAside(put);
        } else {
            session.heard(put.call());
        }
    }

    private void setAside(Put put) {
        unheard.put(put.call().seq, put);
    }
}
