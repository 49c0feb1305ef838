package dev.tidelock.client;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * Takes items from one port. A null timeout waits for as long as it takes, through any failover.
 *
 * <p>The cluster keeps each item until it is {@linkplain #acknowledge acknowledged}, and gives it again, with the same
 * {@code seq}, to the next session of this name.
 */
public final class PortReader extends PortSession {
    /** Takes that ended as unknown. They may yet bring an item, so later takes go on with them. */
    private final ConcurrentNavigableMap<Long, CompletableFuture<Outcome>> unknown = new ConcurrentSkipListMap<>();

    private volatile @Nullable Subscription subscription;

    PortReader(Session session) {
        super(session);
    }

    public Outcome take() {
        return take(null);
    }

    public Outcome take(@Nullable Duration timeout) {
        Loop.refuseToBlock();
        return Futures.await(start(timeout));
    }

    public CompletableFuture<Outcome> takeAsync() {
        return takeAsync(null);
    }

    public CompletableFuture<Outcome> takeAsync(@Nullable Duration timeout) {
        return Futures.offLoop(start(timeout), completions);
    }

    /**
     * Grants {@code count} takes at the cost of one, and returns the first {@code seq}. From a callback, ask for no
     * more than there is {@link #room} for.
     */
    public long take(int count, @Nullable Duration timeout, Callback callback) {
        return session.submit(null, count, timeout, callback);
    }

    /** Keeps enough takes outstanding for the port's rate, within the window, until the reader is closed. */
    public synchronized void subscribe(Callback callback) {
        if (subscription != null) {
            throw new IllegalStateException("the reader of " + port() + " already has a subscription");
        }
        Subscription started = new Subscription(session, callback);
        subscription = started;
        started.refill();
    }

    /** Says that the item of take {@code seq} has been dealt with. Each item needs its own call, in any order. */
    public void acknowledge(long seq) {
        session.acknowledge(seq);
        Subscription running = subscription;
        if (running != null) {
            running.refill();
        }
    }

    private CompletableFuture<Outcome> start(@Nullable Duration timeout) {
        Map.Entry<Long, CompletableFuture<Outcome>> earlier = unknown.pollFirstEntry();
        if (earlier == null) {
            Pending pending = new Pending(unknown::put);
            take(1, timeout, pending);
            return pending.outcome;
        }
        return Pending.within(earlier.getValue(), earlier.getKey(), timeout)
                .thenComposeAsync(
                        outcome -> {
                            if (outcome instanceof Outcome.Unknown) {
                                unknown.put(earlier.getKey(), earlier.getValue());
                            }
                            return outcome instanceof Outcome.Refused
                                    ? start(timeout)
                                    : CompletableFuture.completedFuture(outcome);
                        },
                        Futures.POOL);
    }
}
