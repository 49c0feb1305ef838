package dev.tidelock.client;

import dev.tidelock.client.TidelockException.Code;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A {@link Worker}'s session on one port, which is replaced under a new name when it ends. Owned by the connection's loop. */
final class Reopening<S extends PortSession> {
    private final Function<String, CompletableFuture<S>> open;
    /** They failed at one partition, and are closed once the others have answered. */
    private final List<S> replaced = new ArrayList<>();

    private S session;
    private @Nullable CompletableFuture<S> next;

    Reopening(S session, Function<String, CompletableFuture<S>> open) {
        this.session = session;
        this.open = open;
    }

    /** It has no room while it awaits its replacement. */
    S session() {
        return session;
    }

    /** To be called at each tick. Throws if trying again cannot help. */
    void keepOpen() {
        replaced.removeIf(Reopening::closeIfIdle);
        CompletableFuture<S> opening = next;
        if (opening == null) {
            next = session.isOpen() ? null : open.apply(session.port());
        } else if (opening.isDone()) {
            next = null;
            try {
                S fresh = Futures.awaitUninterruptibly(opening);
                replaced.add(session);
                session = fresh;
            } catch (TidelockException e) {
                if (e.code() != Code.UNREACHABLE && e.code() != Code.TOO_MANY) {
                    throw e;
                }
            }
        }
    }

    private static boolean closeIfIdle(PortSession old) {
        boolean idle = old.outstanding() == 0;
        if (idle) {
            var unused = old.closeAsync();
        }
        return idle;
    }

    CompletableFuture<Void> close() {
        for (S old : replaced) {
            var unused = old.closeAsync();
        }
        CompletableFuture<Void> closing = session.closeAsync();
        return next == null || next.cancel(false) ? closing : next.thenCompose(PortSession::closeAsync);
    }
}
