package dev.tidelock.cli.backup;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;

/** Runs the transfers of all shards side by side, with only a few of their pieces in memory at once. */
public final class Transfers {
    /** Enough for round trips, hashing and fsyncs to overlap. */
    private static final int PIECES_AT_ONCE = 6;

    /** Calls an administrative method. Any thread may. */
    public interface Admin {
        <T> T call(String method, Object request, Class<T> reply);
    }

    interface Work<T, R> {
        R apply(T subject) throws IOException, InterruptedException;
    }

    interface Step<R> {
        R run() throws IOException, InterruptedException;
    }

    /** Fair, so that no shard's capture is left unread until its server gives it up. */
    private final Semaphore turns = new Semaphore(PIECES_AT_ONCE, true);

    <R> R inTurn(Step<R> step) throws IOException, InterruptedException {
        turns.acquire();
        try {
            return step.run();
        } finally {
            turns.release();
        }
    }

    /** Does the work for each of many chunks, in about their order, and returns the sum of its results. */
    long sumOver(List<String> chunks, Work<String, Integer> work) throws IOException, InterruptedException {
        Queue<String> left = new ConcurrentLinkedQueue<>(chunks);
        List<Long> sums = forEach(Collections.nCopies(Math.min(PIECES_AT_ONCE, chunks.size()), left), queue -> {
            long sum = 0;
            for (String next = queue.poll(); next != null; next = queue.poll()) {
                String name = next;
                sum += inTurn(() -> work.apply(name));
            }
            return sum;
        });
        return sums.stream().mapToLong(Long::longValue).sum();
    }

    /** The first failure ends the rest, and is thrown. */
    <T, R> List<R> forEach(List<T> subjects, Work<T, R> work) throws IOException, InterruptedException {
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            var ended = new ExecutorCompletionService<R>(threads);
            List<Future<R>> results = subjects.stream()
                    .map(subject -> ended.submit(() -> work.apply(subject)))
                    .toList();
            try {
                for (int left = results.size(); left > 0; left--) {
                    ended.take().get();
                }
            } catch (ExecutionException e) {
                Throwable cause = requireNonNull(e.getCause());
                Throwables.throwIfInstanceOf(cause, IOException.class);
                Throwables.throwIfUnchecked(cause);
                throw new IllegalStateException(e);
            } finally {
                threads.shutdownNow();
            }
            return results.stream().map(Future::resultNow).toList();
        }
    }
}
