package dev.tidelock.server.relief;

import dev.tidelock.client.proto.Redirect;
import dev.tidelock.client.proto.Response;
import dev.tidelock.cluster.LocalCopy;
import dev.tidelock.model.Value;
import dev.tidelock.server.ports.Runs;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A follower's end of one feed. The thread that applies records collects references, and the stream's sends them. */
public final class FeedSession implements LocalCopy.Sink {
    /** The last response of a feed, or the only one of a feed that is declined. */
    public static final Response END =
            Response.newBuilder().setRedirect(Redirect.getDefaultInstance()).build();

    private static final long GATHERING_MILLIS = 10;

    private final ScheduledExecutorService thread;
    private final Consumer<Response> reader;
    private Runnable stop = () -> {};

    // Guarded by this.
    private final Runs runs = new Runs();
    private Response.Builder response = Response.newBuilder();
    private int bytes;
    private @Nullable Future<?> sending;
    private boolean hurried;

    // These belong to the stream's thread.
    private boolean blocked;
    private boolean overdue;

    FeedSession(ScheduledExecutorService thread, Consumer<Response> reader) {
        this.thread = thread;
        this.reader = reader;
    }

    void start(LocalCopy copy, LocalCopy.Reader whose) {
        stop = copy.feed(whose, this);
    }

    /** The stream has sent all that it was given. */
    public void onDrained() {
        blocked = false;
        if (overdue) {
            overdue = false;
            thread.execute(this::send);
        }
    }

    public void close() {
        stop.run();
    }

    @Override
    public synchronized boolean hasRoom() {
        return bytes <= Runs.RESPONSE_BYTES;
    }

    @Override
    public synchronized void completed(long seq, long step, boolean negotiated, Value value) {
        runs.add(response, seq, step, negotiated, value);
        bytes += value.size() + Runs.BYTES_PER_ANSWER;
    }

    @Override
    public synchronized void flush() {
        if (bytes >= Runs.GATHERED_BYTES && !hurried) {
            hurried = true;
            thread.execute(this::send);
        } else if (bytes > 0 && !hurried && sending == null) {
            sending = thread.schedule(this::send, GATHERING_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    @Override
    public void ended() {
        thread.execute(() -> reader.accept(END));
    }

    private void send() {
        overdue = blocked;
        Response due = blocked ? null : takeDue();
        if (due != null) {
            blocked = true;
            reader.accept(due);
        }
    }

    private synchronized @Nullable Response takeDue() {
        if (bytes == 0) {
            return null;
        }
        if (sending != null) {
            sending.cancel(false);
        }
        runs.end(response);
        Response gathered = response.build();
        response = Response.newBuilder();
        bytes = 0;
        sending = null;
        hurried = false;
        return gathered;
    }
}
