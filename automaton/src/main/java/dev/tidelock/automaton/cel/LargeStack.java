package dev.tidelock.automaton.cel;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Runs work that recurses as deeply as its input is nested, while the caller waits. Whether it succeeds must not depend
 * on the caller's thread, or on how large the compiler has made the frames.
 */
final class LargeStack {
    /** Over ten times what the deepest item, expression or pattern takes. Only the part that is used costs memory. */
    private static final long BYTES = 64L << 20;

    private static final ExecutorService THREADS = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("expression").daemon().stackSize(BYTES).factory());

    private LargeStack() {}

    static <T, E extends Exception> T call(Class<E> failure, Callable<T> work) throws E {
        try {
            return Objects.requireNonNull(Uninterruptibles.getUninterruptibly(THREADS.submit(work)));
        } catch (ExecutionException e) {
            Throwable cause = e.getCause() == null ? e : e.getCause();
            Throwables.throwIfInstanceOf(cause, failure);
            Throwables.throwIfUnchecked(cause);
            throw new IllegalStateException(cause);
        }
    }
}
