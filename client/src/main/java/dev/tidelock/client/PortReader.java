package dev.tidelock.client;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Takes items from one port. A null timeout waits for as long as it takes, through any failover.
 *
 * <p>The cluster keeps each item until it is {@linkplain #acknowledge acknowledged}, and gives it again, with the same
 * {@code seq}, to the next session of this name. Items go to callers in the order of their calls. If one stops waiting,
 * by an unknown outcome, an interrupt, or a cancel or timeout of its future, the next caller gets its item.
 */
public final class PortReader extends PortSession {
    private volatile @Nullable Subscription subscription;

    PortReader(Session session) {
        super(session);
    }

    public Outcome take() {
        return take(null);
    }

    public Outcome take(@Nullable Duration timeout) {
        Loop.refuseToBlock();
        Pending pending = new Pending();
        Call call = start(new Call(pending, timeout, true));
        try {
            return Futures.await(pending.outcome);
        } catch (TidelockException e) {
            if (session.abandon(call)) {
                throw e;
            }
            // If this was an interrupt, the answer has won the race with it.
            return Futures.awaitUninterruptibly(pending.outcome);
        }
    }

    public CompletableFuture<Outcome> takeAsync() {
        return takeAsync(null);
    }

    public CompletableFuture<Outcome> takeAsync(@Nullable Duration timeout) {
        Pending pending = new Pending();
        Call call = new Call(pending, timeout, true);
        call.claimsLater = true;
        start(call);
        return CallerFuture.of(pending.outcome, () -> session.revoke(call), () -> session.claim(call));
    }

    /**
     * Grants {@code count} takes at the cost of one, and returns the first {@code seq}. From a callback, ask for no
     * more than there is {@link #room} for.
     */
    public long take(int count, @Nullable Duration timeout, Callback callback) {
        int window = session.options.window();
        if (count < 1 || count > window) {
            throw new IllegalArgumentException("the count must be from 1 to " + window + ", not " + count);
        }
        return session.take(new Call(callback, timeout, false), count);
    }

    /** Keeps enough takes outstanding for the port's rate, within the window, until the reader is closed. Any other end is an error for the callback. */
    public synchronized void subscribe(Callback callback) {
        if (subscription != null) {
            throw new IllegalStateException("the reader of " + port() + " already has a subscription");
        }
        Subscription started = new Subscription(session, callback);
        subscription = started;
        started.start();
    }

    /** Says that the item of take {@code seq} has been dealt with. Each item needs its own call, in any order. */
    public void acknowledge(long seq) {
        session.acknowledge(seq);
        Subscription running = subscription;
        if (running != null) {
            running.refill();
        }
    }

    private Call start(Call call) {
        session.take(call, 1);
        return call;
    }
}
