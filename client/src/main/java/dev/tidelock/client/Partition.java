package dev.tidelock.client;

import dev.tidelock.client.TidelockException.Code;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A writer's or reader's session at one partition. It opens in the background, so that a partition that is down holds up no other.
 * Until then its puts wait here without numbers. Lock this before the session, and never the other way round.
 */
final class Partition {
    /** As long as an open session gives its puts. */
    private static final long CLOSE_PATIENCE_MILLIS = 1_000;

    final int index;

    private final Loop loop;
    private final SessionOptions options;
    private final Supplier<Session> opener;
    private final News news;
    private final Map<Call, Payload> unnumbered = new LinkedHashMap<>();

    private @Nullable Session session;
    /** Set once the session is open and has all earlier puts. */
    private volatile @Nullable Session ready;

    /** Completes after all that was to be done at the opening. */
    private CompletableFuture<Session> opening = new CompletableFuture<>();

    private long unnumberedBytes;
    private long cancels;
    private @Nullable TidelockException failure;

    /** The opener starts a session, and does not wait for it. */
    Partition(int index, Loop loop, SessionOptions options, Supplier<Session> opener) {
        this.index = index;
        this.loop = loop;
        this.options = options;
        this.opener = opener;
        news = new News(index);
    }

    static Partition of(Session open) {
        Partition partition = new Partition(open.partition, open.servers.loop(), open.options, () -> open);
        partition.session = open;
        partition.ready = open;
        partition.opening.complete(open);
        return partition;
    }

    /** The session, if it has opened. It may have ended since. */
    @Nullable
    Session ready() {
        return ready;
    }

    synchronized boolean isStarted() {
        return session != null;
    }

    /** Starts the session, unless it has started. */
    synchronized CompletableFuture<Session> open() {
        if (session == null && failure == null) {
            session = opener.get();
            CompletableFuture<Session> first = opening;
            var unused = session.opened().whenCompleteAsync((open, error) -> opened(first, error), loop.executor());
        }
        return opening;
    }

    /** Runs the action once the session is open, after those that were given before. */
    synchronized void whenOpen(Consumer<Session> action, Consumer<TidelockException> otherwise) {
        CompletableFuture<Session> earlier = open();
        opening = earlier.whenComplete((open, error) -> {
            try {
                action.accept(Futures.awaitUninterruptibly(earlier));
            } catch (TidelockException e) {
                loop.executor().execute(() -> otherwise.accept(e.at(index)));
            }
        });
    }

    /** Waits for room, and returns the put's {@code seq}, or 0 if it has none yet. */
    long put(Payload value, Call call) {
        Session open = ready;
        if (open == null) {
            synchronized (this) {
                var unused = open();
                if (!awaitRoom(call)) {
                    tell(call, Session.CANCELLED);
                    return 0;
                }
                open = ready;
                if (open == null) {
                    hold(value, call);
                    return 0;
                }
            }
        }
        return open.put(value, call);
    }

    private void hold(Payload value, Call call) {
        unnumbered.put(call, value);
        unnumberedBytes += value.bytes().size();
        if (call.isTimed()) {
            var unused = loop.executor().schedule(() -> expire(call), call.timeoutNanos, TimeUnit.NANOSECONDS);
        }
    }

    private boolean awaitRoom(Call call) {
        long cancelsBefore = cancels;
        while (ready == null && failure == null && cancels == cancelsBefore && room() == 0) {
            call.waitOn(this, "partition " + index);
        }
        if (failure != null) {
            throw failure.at(index);
        }
        return cancels == cancelsBefore;
    }

    synchronized int room() {
        Session open = ready;
        if (open != null) {
            return open.room();
        }
        return failure != null || unnumberedBytes >= Window.MAX_PUT_BYTES ? 0 : options.window() - unnumbered.size();
    }

    synchronized int unsettled() {
        Session open = ready;
        return open == null ? unnumbered.size() : open.unsettled();
    }

    synchronized boolean isBacklogged() {
        Session open = ready;
        return open == null ? unnumberedBytes > Window.BACKLOG_BYTES : open.isBacklogged();
    }

    synchronized boolean isOpen() {
        Session open = ready;
        return open == null ? failure == null : open.isOpen();
    }

    synchronized void cancel() {
        Session open = ready;
        if (open != null) {
            open.cancel();
        } else {
            cancels++;
            dropAll(Session.CANCELLED);
        }
    }

    /** A named writer cancels no put, so it gives those without numbers a moment to get them. */
    synchronized CompletableFuture<Void> close() {
        Session started = session;
        if (ready == null && failure == null) {
            failure = new TidelockException(Code.CLOSED, "the session at partition " + index + " is closed");
            notifyAll();
        }
        if (started == null) {
            opening.completeExceptionally(failure);
            return CompletableFuture.completedFuture(null);
        }
        if (ready == null && options.forgetOnClose()) {
            dropAll(Session.CANCELLED);
        }
        CompletableFuture<?> patience = unnumbered.isEmpty()
                ? CompletableFuture.completedFuture(null)
                : opening.handle((open, error) -> true)
                        .completeOnTimeout(false, CLOSE_PATIENCE_MILLIS, TimeUnit.MILLISECONDS);
        CompletableFuture<Void> closed = patience.thenCompose(nothing -> started.close());
        // Those that are left hear of it first.
        return ready != null ? closed : closed.whenCompleteAsync((nothing, error) -> news.deliver(), loop.executor());
    }

    /** Gives up an opening that has not come about. It could end a later session of the name. */
    synchronized void callOff(TidelockException error) {
        if (ready == null && failure == null) {
            failure = error;
            dropAll(new News.Failure(0, error));
            if (session != null) {
                session.callOff();
            }
        }
    }

    private void opened(CompletableFuture<Session> first, @Nullable Throwable error) {
        TidelockException cause;
        synchronized (this) {
            if (error instanceof TidelockException refusal) {
                failure = failure == null ? refusal : failure;
                dropAll(new News.Failure(0, failure));
            } else if (session != null) {
                number(session);
            }
            cause = failure;
            notifyAll();
        }
        news.deliver();
        if (ready != null) {
            first.complete(ready);
        } else {
            first.completeExceptionally(cause);
        }
    }

    /** They fit, since the limits here are the window's. */
    private void number(Session open) {
        unnumbered.forEach((call, value) -> {
            try {
                open.put(value, call);
            } catch (TidelockException e) {
                tell(call, new News.Failure(0, e));
            }
        });
        unnumbered.clear();
        ready = open;
    }

    private synchronized void expire(Call call) {
        Payload value = unnumbered.remove(call);
        if (value != null) {
            unnumberedBytes -= value.bytes().size();
            tell(call, new Outcome.Refused(0, "not sent: partition " + index + " is out of reach"));
            notifyAll();
        }
    }

    private void dropAll(Object word) {
        List.copyOf(unnumbered.keySet()).forEach(call -> tell(call, word));
        unnumbered.clear();
        unnumberedBytes = 0;
        notifyAll();
    }

    private void tell(Call call, Object word) {
        news.add(call.callback, word);
        loop.executor().execute(news::deliver);
    }
}
