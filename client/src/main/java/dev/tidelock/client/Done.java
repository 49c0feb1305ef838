package dev.tidelock.client;

import dev.tidelock.client.proto.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/** How far a session's {@code done} has been sent and saved. Guarded by the session's lock. */
final class Done {
    /** Beyond these, {@code done} goes at once, since all three copies keep the outcomes in memory until then. */
    private static final long URGENT_OPERATIONS = 1_024;

    private static final long URGENT_BYTES = 256 << 10;

    private record Waiter(long seq, CompletableFuture<Void> saved) {}

    /** The highest {@code seq} whose outcome nobody needs any more, or 0. */
    private final LongSupplier released;

    private final List<Waiter> waiters = new ArrayList<>();
    private long sent;
    private long saved;
    private long bytesTakenSinceSent;

    Done(LongSupplier released) {
        this.released = released;
    }

    boolean isUnsent() {
        return released.getAsLong() > sent;
    }

    boolean isUrgent() {
        return bytesTakenSinceSent >= URGENT_BYTES || released.getAsLong() - sent >= URGENT_OPERATIONS;
    }

    boolean isSaved() {
        return released.getAsLong() <= saved;
    }

    boolean isAwaited() {
        return !waiters.isEmpty();
    }

    void took(long bytes) {
        bytesTakenSinceSent += bytes;
    }

    void sendAgain() {
        sent = 0;
    }

    /** A ping makes the cluster say when it has saved it. */
    void addTo(Request.Builder request, boolean confirm) {
        if (isUnsent()) {
            sent = released.getAsLong();
            bytesTakenSinceSent = 0;
            request.setDone(sent).setPing(confirm || isAwaited());
        }
    }

    CompletableFuture<Void> whenSaved() {
        if (isSaved()) {
            return CompletableFuture.completedFuture(null);
        }
        Waiter waiter = new Waiter(released.getAsLong(), new CompletableFuture<>());
        waiters.add(waiter);
        sendAgain();
        return waiter.saved();
    }

    void saved(long seq) {
        if (seq > saved) {
            saved = seq;
            waiters.removeIf(waiter -> waiter.seq() <= seq && waiter.saved().complete(null));
        }
    }

    void fail(TidelockException error) {
        waiters.forEach(waiter -> waiter.saved().completeExceptionally(error));
    }
}
