package dev.tidelock.bench;

import dev.tidelock.client.Callback;
import dev.tidelock.client.Outcome;
import dev.tidelock.client.Payload;
import dev.tidelock.client.PortWriter;
import dev.tidelock.client.TidelockException;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Puts the resources of {@link Bookings} to one pool, as fast as its window lets it. Runs on its connection's thread. */
final class Stocker {
    private final Stage stage;
    private final PortWriter port;
    private final History.@Nullable Log log;
    private final Queue<Payload> waiting = new ArrayDeque<>();
    private boolean closing;

    Stocker(Stage stage, Workload.Port name, PortWriter port) {
        this.stage = stage;
        this.port = port;
        log = stage.log("put", name, port);
    }

    void add(Payload resource) {
        waiting.add(resource);
        putWaiting();
    }

    /** From now on a refusal is the run's own cancellation. */
    void closing() {
        closing = true;
    }

    private void putWaiting() {
        while (!closing && !waiting.isEmpty() && port.room() > 0) {
            Payload resource = waiting.remove();
            port.put(resource, null, new Put(resource, stage.timeline().now()));
        }
    }

    private final class Put implements Callback {
        private final Payload resource;
        private final long sentNanos;

        Put(Payload resource, long sentNanos) {
            this.resource = resource;
            this.sentNanos = sentNanos;
        }

        @Override
        public void onOutcome(Outcome outcome) {
            if (log != null) {
                log.add(outcome, resource, sentNanos, stage.timeline().now());
            }
            if (outcome instanceof Outcome.Refused && !closing) {
                stage.results().noteError(port.port() + " refused a resource: " + outcome);
            }
            putWaiting();
        }

        @Override
        public void onError(long seq, TidelockException error) {
            stage.failed(port, error);
            onOutcome(new Outcome.Unknown(seq, String.valueOf(error.getMessage())));
        }
    }
}
