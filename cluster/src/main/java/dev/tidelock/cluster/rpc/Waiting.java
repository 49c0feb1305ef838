package dev.tidelock.cluster.rpc;

import com.google.common.base.Throwables;
import dev.tidelock.cluster.ClusterException;
import dev.tidelock.net.environment.Chance;
import dev.tidelock.net.environment.Time;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/** Blocking that fails only with a {@link ClusterException}. An interrupt means that the work is being stopped. */
public final class Waiting {
    private Waiting() {}

    public static ClusterException unavailable(String message) {
        return new ClusterException(ClusterException.Kind.UNAVAILABLE, message);
    }

    public static boolean stopping() {
        return Thread.currentThread().isInterrupted();
    }

    /** Whether this thread failed only because it is being stopped. An executor refuses work before it interrupts its threads. */
    public static boolean isStop(Throwable failure) {
        return stopping() || failure instanceof RejectedExecutionException;
    }

    /** A random wait, for what many servers would otherwise do at the same moment. */
    public static Duration anyUpTo(Duration longest) {
        return Duration.ofNanos(Chance.random().nextLong(1 + longest.toNanos()));
    }

    public static void sleep(Duration duration) {
        try {
            Time.sleep(duration);
        } catch (InterruptedException e) {
            throw interrupted();
        }
    }

    /** For a future that has a timeout of its own. */
    public static <T> T result(Future<T> future) {
        try {
            return future.get();
        } catch (InterruptedException e) {
            throw interrupted();
        } catch (ExecutionException | CancellationException e) {
            throw failure(e);
        }
    }

    /** Waits for at most {@code patience}, and then fails with {@code late} as the message. */
    public static <T> T result(Future<T> future, Duration patience, Supplier<String> late) {
        if (!done(future, patience)) {
            throw unavailable(late.get());
        }
        return result(future);
    }

    /** Whether the future ended, either way, in time. */
    public static boolean done(Future<?> future, Duration patience) {
        try {
            return Time.await(future, patience);
        } catch (InterruptedException e) {
            throw interrupted();
        }
    }

    /** What a failed future means to the one who asked. */
    public static ClusterException failure(Throwable thrown) {
        Throwable cause = Throwables.getCausalChain(thrown).stream()
                .filter(link -> !(link instanceof ExecutionException || link instanceof CompletionException))
                .findFirst()
                .orElse(thrown);
        if (cause instanceof ClusterException known) {
            return known;
        }
        if (cause instanceof TimeoutException) {
            return unavailable("no answer came in time");
        }
        return unavailable(cause.getMessage() == null ? cause.toString() : cause.getMessage());
    }

    /** To be thrown in place of an {@link InterruptedException}. */
    public static ClusterException interrupted() {
        Thread.currentThread().interrupt();
        return unavailable("the server is stopping, or no longer leads");
    }
}
