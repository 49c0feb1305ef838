package dev.tidelock.server.relief;

import dev.tidelock.client.proto.Redirect;
import dev.tidelock.client.proto.Response;
import dev.tidelock.cluster.LocalCopy;
import dev.tidelock.model.Value;
import dev.tidelock.server.ports.Completions;
import dev.tidelock.server.ports.PortResponse;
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
    private final Consumer<PortResponse> reader;
    private Runnable stop = () -> {};

    // Guarded by this.
    private Completions gathered = new Completions();
    private @Nullable Future<?> sending;
    private boolean hurried;
    private @Nullable Runnable askAgain;
    private boolean cutShort;

    // These belong to the stream's thread.
    private boolean blocked;
    private boolean overdue;

    FeedSession(ScheduledExecutorService thread, Consumer<PortResponse> reader) {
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
        cutShort = gathered.mostBytes() > Completions.RESPONSE_BYTES;
        return !cutShort;
    }

    @Override
    public synchronized void completed(long seq, long step, boolean negotiated, Value value) {
        gathered.add(seq, step, negotiated, value);
    }

    @Override
    public synchronized void flush(Runnable again) {
        askAgain = again;
        resumeIfEmpty();
        if (gathered.mostBytes() >= Completions.GATHERED_BYTES && !hurried) {
            hurried = true;
            thread.execute(this::send);
        } else if (gathered.count() > 0 && !hurried && sending == null) {
            sending = thread.schedule(this::send, GATHERING_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    @Override
    public void ended() {
        thread.execute(() -> reader.accept(PortResponse.of(END)));
    }

    private void send() {
        overdue = blocked;
        PortResponse due = blocked ? null : takeDue();
        if (due != null) {
            blocked = true;
            reader.accept(due);
        }
    }

    private synchronized @Nullable PortResponse takeDue() {
        if (gathered.count() == 0) {
            return null;
        }
        if (sending != null) {
            sending.cancel(false);
        }
        var due = new PortResponse(gathered, Response.getDefaultInstance());
        gathered = gathered.next();
        sending = null;
        hurried = false;
        resumeIfEmpty();
        return due;
    }

    /** The next record may be waiting for this very reader. */
    private void resumeIfEmpty() {
        if (cutShort && gathered.count() == 0 && askAgain != null) {
            cutShort = false;
            askAgain.run();
        }
    }
}
