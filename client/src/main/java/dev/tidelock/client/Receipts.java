package dev.tidelock.client;

import dev.tidelock.client.proto.NotCompleted;
import dev.tidelock.client.proto.Opened;
import dev.tidelock.client.proto.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** How far a session's operations are known to be saved, and who waits to hear that. Guarded by the session's lock. */
final class Receipts {
    private record Waiter(long seq, CompletableFuture<Boolean> saved) {}

    private final List<Waiter> waiters = new ArrayList<>(0);
    private Opened stream = Opened.getDefaultInstance();
    private long savedThrough;

    /** Only the new stream's own receipts count, since they follow its repeats. */
    void opened(Opened opened) {
        stream = opened;
        savedThrough = 0;
    }

    void heard(Response response) {
        for (NotCompleted answer : response.getNotCompletedList()) {
            if (answer.hasUnknown()) {
                savedThrough = Math.min(savedThrough, answer.getSeq() - 1);
            }
        }
        savedThrough = Math.max(savedThrough, response.getSavedThrough());
    }

    CompletableFuture<Boolean> await(long seq) {
        Waiter waiter = new Waiter(seq, new CompletableFuture<>());
        waiters.add(waiter);
        return waiter.saved();
    }

    /** Ends the waits that are over. A rejection may have given the newest seq back. */
    void review(long settledThrough, long newestSeq) {
        if (waiters.isEmpty()) {
            return;
        }
        if (stream.getSavesRequests() && !stream.hasSavedThrough()) {
            fail(new TidelockException(
                    TidelockException.Code.BAD_REQUEST, "the port's server gives no receipts: upgrade it to 0.6.0"));
        }
        long through = stream.getSavesRequests() ? Math.max(savedThrough, settledThrough) : Long.MAX_VALUE;
        waiters.removeIf(waiter -> {
            boolean over = Math.min(waiter.seq(), newestSeq) <= through;
            if (over) {
                waiter.saved().complete(stream.getSavesRequests());
            }
            return over;
        });
    }

    void fail(TidelockException error) {
        waiters.forEach(waiter -> waiter.saved().completeExceptionally(error));
        waiters.clear();
    }
}
