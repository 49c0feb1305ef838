package dev.tidelock.client;

import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** What callbacks must hear, in order. Any thread adds to it, and the loop delivers it without the session's lock. */
final class News {
    record Failure(long seq, TidelockException error) {}

    private record Entry(Callback callback, Object word) {}

    /** In place of a partition: the words name theirs already. */
    static final int AS_TOLD = 0;

    final int partition;

    private final Queue<Entry> entries = new ArrayDeque<>();

    News(int partition) {
        this.partition = partition;
    }

    /** The word, with the partition in it. A completion has that from the start. */
    Object located(Object word) {
        if (partition == AS_TOLD) {
            return word;
        } else if (word instanceof Outcome.Refused refused) {
            return new Outcome.Refused(refused.seq(), refused.reason(), partition);
        } else if (word instanceof Outcome.Unknown unknown) {
            return new Outcome.Unknown(unknown.seq(), unknown.reason(), partition);
        }
        return word instanceof Failure failure
                ? new Failure(failure.seq(), failure.error().at(partition))
                : word;
    }

    /** The word is an {@link Outcome} or a {@link Failure}. */
    synchronized void add(Callback callback, Object word) {
        entries.add(new Entry(callback, located(word)));
    }

    synchronized boolean isEmpty() {
        return entries.isEmpty();
    }

    /** Whatever a callback throws is reported as its thread's uncaught exception, and harms no other. */
    void deliver() {
        for (Entry entry = next(); entry != null; entry = next()) {
            try {
                if (entry.word() instanceof Failure failure) {
                    entry.callback().onError(failure.seq(), failure.error());
                } else {
                    entry.callback().onOutcome((Outcome) entry.word());
                }
            } catch (Throwable e) {
                Thread.currentThread().getUncaughtExceptionHandler().uncaughtException(Thread.currentThread(), e);
            }
        }
    }

    private synchronized @Nullable Entry next() {
        return entries.poll();
    }
}
