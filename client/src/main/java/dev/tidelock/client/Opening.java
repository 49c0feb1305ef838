package dev.tidelock.client;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * The caller's side of a session that is being opened. If it ends without the session, as by a timeout, the session is
 * closed before any handler runs, since a handler may open the name again.
 */
final class Opening<T> extends CompletableFuture<T> {
    private final Session session;
    private final AtomicBoolean decided = new AtomicBoolean();

    private Opening(Session session) {
        this.session = session;
    }

    static <T> CompletableFuture<T> of(Session session, CompletableFuture<T> opened) {
        Opening<T> opening = new Opening<>(session);
        var unused = Futures.offLoop(opened, Futures.POOL).whenComplete((result, error) -> {
            if (error == null) {
                opening.hand(result);
            } else {
                opening.completeExceptionally(error);
            }
        });
        return opening;
    }

    private void hand(T result) {
        if (!decided.getAndSet(true) && !super.complete(result)) {
            session.callOff();
        }
    }

    @Override
    public boolean cancel(boolean mayInterrupt) {
        return callOff() ? super.cancel(mayInterrupt) : isCancelled();
    }

    @Override
    public boolean complete(T other) {
        return callOff() && super.complete(other);
    }

    @Override
    public boolean completeExceptionally(Throwable error) {
        return callOff() && super.completeExceptionally(error);
    }

    private boolean callOff() {
        if (decided.getAndSet(true)) {
            return false;
        }
        session.callOff();
        return true;
    }
}
