package dev.tidelock.cli.command;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import dev.tidelock.client.Callback;
import dev.tidelock.client.Outcome;
import dev.tidelock.client.PortSession;
import dev.tidelock.client.Tidelock;
import dev.tidelock.client.TidelockException;
import dev.tidelock.cluster.api.Why;
import dev.tidelock.model.Json;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/**
 * Brings a session's outcomes to the command's thread, until the session has ended.
 *
 * <p>Ctrl-C, an unknown outcome or {@link #end} closes the session, which cancels what waits. The outcomes that this
 * brings are still delivered, so an operation is reported as unknown only once nothing can settle it behind the
 * user's back: a settled throwaway name is erased, and repeating its operation would then fire it again.
 */
final class Events implements Callback, AutoCloseable {
    private static final Duration EXPLAIN_AFTER = Duration.ofMillis(700);
    private static final Duration SIGNAL_PATIENCE = Duration.ofSeconds(8);

    /** Each operation ends in one of the first four. */
    sealed interface Event {}

    record Completed(Outcome.Completed outcome) implements Event {}

    record Refused(long seq, String reason) implements Event {}

    /** If {@code displaced}, the name has passed to another run, so the {@code seq} may now mean another operation. */
    record Unknown(long seq, String reason, boolean displaced) implements Event {}

    record Rejected(long seq, TidelockException error) implements Event {}

    /** The last event. */
    record Ended() implements Event {}

    private final BlockingQueue<Event> queue = new LinkedBlockingQueue<>();
    private final CountDownLatch handled = new CountDownLatch(1);
    private final Tidelock cluster;
    private final PortSession session;
    private volatile boolean ending;
    private boolean explained;

    Events(Tidelock cluster, PortSession session) {
        this.cluster = cluster;
        this.session = session;
    }

    /** Makes Ctrl-C cancel what waits and let the command report it. Otherwise the process just ends. */
    void endOnSignal() {
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            end();
            var _ = Uninterruptibles.awaitUninterruptibly(handled, SIGNAL_PATIENCE);
        }));
    }

    Event next() throws InterruptedException {
        while (true) {
            Event event = queue.poll(EXPLAIN_AFTER.toMillis(), TimeUnit.MILLISECONDS);
            if (event != null) {
                return event;
            }
            if (!explained && !ending && session.outstanding() > 0) {
                explained = true;
                Thread.ofPlatform().daemon().start(this::explain);
            }
        }
    }

    /** Cancels what waits, from any thread. */
    synchronized void end() {
        if (!ending) {
            ending = true;
            var _ = session.closeAsync().whenComplete((_, _) -> queue.add(new Ended()));
        }
    }

    /** Runs {@code submit} unless the session is ending, and returns whether it did. It must not wait for room. */
    synchronized boolean unlessEnding(Runnable submit) {
        if (!ending) {
            submit.run();
        }
        return !ending;
    }

    @Override
    public void onOutcome(Outcome outcome) {
        switch (outcome) {
            case Outcome.Completed completed -> queue.add(new Completed(completed));
            case Outcome.Refused refused -> queue.add(new Refused(refused.seq(), refused.reason()));
            case Outcome.Unknown _ -> end();
        }
    }

    @Override
    public void onError(long seq, TidelockException error) {
        queue.add(
                switch (error.code()) {
                    case UNREACHABLE, CLOSED, INTERNAL -> new Unknown(seq, String.valueOf(error.getMessage()), false);
                    case SUPERSEDED, FORGOTTEN -> new Unknown(seq, String.valueOf(error.getMessage()), true);
                    default -> new Rejected(seq, error);
                });
    }

    /** Lets the process exit after a signal. */
    @Override
    public void close() {
        handled.countDown();
    }

    private void explain() {
        String words;
        try {
            String reply = cluster.admin()
                    .call("why", Json.write(new Why(session.port())).toStringUtf8());
            Why.Reply why = Json.read(ByteString.copyFromUtf8(reply), Why.Reply.class);
            words = why.causes().isEmpty() ? "Waiting at " + session.port() + "..." : WhyCommand.inWords(why);
        } catch (TidelockException e) {
            words = "Waiting at " + session.port() + "; the cause is not known: " + e.getMessage();
        }
        if (!ending && session.outstanding() > 0) {
            Output.note(words);
        }
    }
}
