package dev.tidelock.cli.command;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import dev.tidelock.client.Callback;
import dev.tidelock.client.Outcome;
import dev.tidelock.client.PortReader;
import dev.tidelock.client.PortSession;
import dev.tidelock.client.Tidelock;
import dev.tidelock.client.TidelockException;
import dev.tidelock.cluster.api.Why;
import dev.tidelock.model.Json;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.jspecify.annotations.Nullable;

/**
 * Brings a session's outcomes to the command's thread, until the session has ended.
 *
 * <p>Ctrl-C, an unknown outcome or {@link #end} cancels what waits. The session closes once the command has dealt with
 * the outcomes that this brings, so that {@code done} covers them. An operation is reported as unknown only once nothing
 * can settle it behind the user's back: a settled throwaway name is erased, and repeating its operation would then fire
 * it again.
 */
final class Events implements Callback, AutoCloseable {
    private static final Duration EXPLAIN_AFTER = Duration.ofMillis(700);
    private static final Duration SIGNAL_PATIENCE = Duration.ofSeconds(8);
    /** How long a reader stays open for the outcomes of cancelled takes. */
    private static final Duration CANCEL_PATIENCE = Duration.ofSeconds(3);
    /** An overdue outcome is taken to be on its way while others come less than this apart. */
    private static final Duration SILENCE = Duration.ofSeconds(1);

    /** The library warns here of what keeps a session from the cluster. The field keeps the setting alive. */
    private static final Logger LIBRARY_LOG = Logger.getLogger(Tidelock.class.getPackageName());

    /** A command says in its own words what its reader leaves behind. */
    private static final Logger READER_LOG = Logger.getLogger(PortReader.class.getName());

    static {
        READER_LOG.setLevel(Level.OFF);
        LIBRARY_LOG.setFilter(warning -> {
            Output.note(warning.getMessage());
            return false;
        });
    }

    /** Each operation ends in one of the first four. */
    sealed interface Event {}

    record Completed(Outcome.Completed outcome) implements Event {}

    record Refused(long seq, String reason, int partition) implements Event {
        /** Whether the command's own timeout or cancel has caused it. */
        boolean wasAskedFor() {
            return reason.equals("timeout") || reason.equals("cancelled");
        }

        boolean passedAnItem() {
            return new Outcome.Refused(seq, reason).passedAnItem();
        }
    }

    /** If {@code displaced}, the name has passed to another run, so the {@code seq} may now mean another operation. */
    record Unknown(long seq, String reason, boolean displaced, int partition) implements Event {}

    record Rejected(long seq, TidelockException error) implements Event {}

    /** An item that partitions have given beyond those that were asked for. */
    record Surplus(Outcome.Completed outcome) implements Event {}

    /** The last event. */
    record Ended() implements Event {}

    /** An empty entry only wakes the command's thread. */
    private final BlockingQueue<Optional<Event>> queue = new LinkedBlockingQueue<>();

    private final CountDownLatch handled = new CountDownLatch(1);
    private final Tidelock cluster;
    private final PortSession session;
    private volatile boolean ending;
    private long endingSinceNanos;
    /** Operations whose events the command has not yet been given. */
    private long unheard;

    private @Nullable CompletableFuture<?> closing;
    private volatile @Nullable Throwable closeFailure;
    private CompletableFuture<Boolean> doneSaved = CompletableFuture.completedFuture(false);
    private boolean explained;
    private boolean cancels = true;

    /** Operations that are well past their timeouts, and unanswered. */
    private final Set<Long> late = ConcurrentHashMap.newKeySet();

    private volatile long answeredNanos = System.nanoTime();
    private volatile boolean gaveUp;

    /** Which partition has given no verdict on a take. */
    private volatile @Nullable Unknown unasked;

    Events(Tidelock cluster, PortSession session) {
        this.cluster = cluster;
        this.session = session;
    }

    /**
     * Makes Ctrl-C cancel what waits and let the command report it. Otherwise the process just ends.
     *
     * @param hurry then runs on the signal's thread
     */
    void endOnSignal(Runnable hurry) {
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            end();
            hurry.run();
            var _ = isHandledWithin(SIGNAL_PATIENCE);
        }));
    }

    /** What waits at the end is then unknown, and is not refused. */
    synchronized void neverCancel() {
        cancels = false;
    }

    boolean isHandledWithin(Duration patience) {
        return Uninterruptibles.awaitUninterruptibly(handled, patience);
    }

    /** Call once the last event has been dealt with. */
    Event next() throws InterruptedException {
        while (true) {
            giveUpIfSilent();
            closeIfDue();
            Optional<Event> event = queue.poll(EXPLAIN_AFTER.toMillis(), TimeUnit.MILLISECONDS);
            if (event == null && !explained && !ending && session.outstanding() > 0) {
                explained = true;
                Thread.ofPlatform().daemon().start(this::explain);
            } else if (event != null && event.isPresent()) {
                synchronized (this) {
                    unheard -= event.get() instanceof Surplus ? 0 : 1;
                }
                return event.get();
            }
        }
    }

    /** Cancels what waits, from any thread. */
    synchronized void end() {
        if (!ending) {
            ending = true;
            endingSinceNanos = System.nanoTime();
            if (cancels) {
                session.cancel();
            }
            if (session instanceof PortReader) {
                queue.add(Optional.empty());
            } else {
                var _ = closeSession();
            }
        }
    }

    /** Why {@code done} was not saved, if the session has ended so. */
    @Nullable
    Throwable closeFailure() {
        return closeFailure;
    }

    /** Call after the end. Unlike {@link #closeFailure}, this is also known of a reader's throwaway name that stays. */
    synchronized boolean isDoneSaved() {
        return doneSaved.join();
    }

    /**
     * Runs {@code submit}, which starts {@code count} operations, unless the session is ending. Returns whether it did.
     * It must not wait for room.
     */
    synchronized boolean unlessEnding(int count, Runnable submit) {
        if (!ending) {
            submit.run();
            unheard += count;
        }
        return !ending;
    }

    @Override
    public void onOutcome(Outcome outcome) {
        if (!(outcome instanceof Outcome.Unknown)) {
            answeredNanos = System.nanoTime();
            late.remove(outcome.seq());
        }
        switch (outcome) {
            case Outcome.Completed completed -> add(new Completed(completed));
            case Outcome.Refused refused -> add(new Refused(refused.seq(), refused.reason(), refused.partition()));
            case Outcome.Unknown unknown -> {
                if (unknown.seq() == 0 && session instanceof PortReader) {
                    unasked = new Unknown(0, unknown.reason(), false, unknown.partition());
                }
                late.add(unknown.seq());
                giveUpIfSilent();
            }
        }
    }

    @Override
    public void onError(long seq, TidelockException error) {
        add(
                switch (error.code()) {
                    case UNREACHABLE, CLOSED, INTERNAL ->
                        new Unknown(seq, String.valueOf(error.getMessage()), false, error.partition());
                    case SUPERSEDED, FORGOTTEN, OTHER_CLUSTER, REPARTITIONED ->
                        new Unknown(seq, String.valueOf(error.getMessage()), true, error.partition());
                    default -> new Rejected(seq, error);
                });
    }

    /** Closes the session, and lets the process exit after a signal. What was reported stands even if that fails. */
    @Override
    public void close() {
        closeSession().join();
        handled.countDown();
    }

    /** Whether it cancelled what waited because the cluster did not answer in time. */
    boolean gaveUp() {
        return gaveUp;
    }

    /** If it gave up on a partition that may hold items, the doubt that names that one. */
    @Nullable
    Unknown unaskedPartition() {
        return gaveUp ? unasked : null;
    }

    /** For a command that takes all that comes. */
    Callback surplus() {
        return new Callback() {
            @Override
            public void onOutcome(Outcome outcome) {
                if (outcome instanceof Outcome.Completed item) {
                    add(new Surplus(item));
                } else if (outcome instanceof Outcome.Refused refused) {
                    Output.note(refused.reason());
                }
            }

            @Override
            public void onError(long seq, TidelockException error) {
                throw new IllegalStateException("only items come in surplus", error);
            }
        };
    }

    private void giveUpIfSilent() {
        if (!ending && !late.isEmpty() && System.nanoTime() - answeredNanos >= SILENCE.toNanos()) {
            gaveUp = true;
            end();
        }
    }

    private void add(Event event) {
        queue.add(Optional.of(event));
    }

    private synchronized void closeIfDue() {
        boolean overdue = queue.isEmpty() && System.nanoTime() - endingSinceNanos > CANCEL_PATIENCE.toNanos();
        if (ending && (unheard == 0 || overdue)) {
            var _ = closeSession();
        }
    }

    private synchronized CompletableFuture<?> closeSession() {
        if (closing == null) {
            if (session instanceof PortReader) {
                doneSaved = session.saveDone().handle((_, error) -> error == null);
            }
            closing = session.closeAsync().handle((_, error) -> {
                closeFailure = error == null ? null : Throwables.getRootCause(error);
                return queue.add(Optional.of(new Ended()));
            });
        }
        return closing;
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
