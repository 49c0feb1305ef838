package dev.tidelock.server.admin;

import com.google.protobuf.ByteString;
import dev.tidelock.cluster.api.Trace;
import dev.tidelock.model.Json;
import dev.tidelock.server.api.ApiException;
import dev.tidelock.server.security.AccessGrant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** One reader's stream of steps. Steps that the reader cannot keep up with are counted, never queued. */
public final class TraceFeed {
    /** The reader. It is called on the feed's thread. */
    public interface Reader {
        /** The trace is running. It comes before any step. */
        void started();

        boolean hasRoom();

        void step(ByteString json);

        void failed(ApiException cause);
    }

    private final AccessGrant accessGrant;
    private final Reader reader;
    private final CompletableFuture<Runnable> subscription;
    private long skipped;
    private boolean started;
    private boolean stopped;

    /** Starts the feed. It must be made and stopped on {@code thread}. */
    public TraceFeed(AdminApi admin, Trace request, AccessGrant accessGrant, Executor thread, Reader reader) {
        this.accessGrant = accessGrant;
        this.reader = reader;
        subscription = admin.trace(request, accessGrant, step -> thread.execute(() -> relay(step)));
        var _ = subscription.whenCompleteAsync(
                (_, thrown) -> {
                    if (thrown == null) {
                        start();
                    } else {
                        fail(ApiException.from(thrown));
                    }
                },
                thread);
    }

    public void stop() {
        if (!stopped) {
            stopped = true;
            var _ = subscription.thenAcceptAsync(Runnable::run, Thread::startVirtualThread);
        }
    }

    private void start() {
        if (!started && !stopped) {
            started = true;
            reader.started();
        }
    }

    private void relay(Trace.Step step) {
        start();
        if (stopped) {
            return;
        }
        skipped += step.skipped();
        if (!reader.hasRoom()) {
            skipped++;
            return;
        }
        try {
            var _ = accessGrant.grants();
            reader.step(Json.write(step.afterSkipping(skipped)));
            skipped = 0;
        } catch (ApiException e) {
            fail(e);
        }
    }

    private void fail(ApiException cause) {
        if (!stopped) {
            stop();
            reader.failed(cause);
        }
    }
}
