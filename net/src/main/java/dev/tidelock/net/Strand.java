package dev.tidelock.net;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** See {@link Loop#strand}. */
final class Strand implements Executor {
    private static final Logger LOG = LoggerFactory.getLogger(Strand.class);

    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final AtomicInteger unfinished = new AtomicInteger();
    private final Consumer<Strand> onReady;

    /** Each call of {@code onReady} asks for one of {@link #runBatch}, and the next comes only after that. */
    Strand(Consumer<Strand> onReady) {
        this.onReady = onReady;
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
        if (unfinished.getAndIncrement() == 0) {
            onReady.accept(this);
        }
    }

    /** Runs the tasks that are waiting now. */
    void runBatch() {
        int count = unfinished.get();
        for (int left = count; left > 0; left--) {
            try {
                tasks.remove().run();
            } catch (RuntimeException | Error e) {
                LOG.error("A task failed. This is a bug; please report it.", e);
            }
        }
        if (unfinished.addAndGet(-count) > 0) {
            onReady.accept(this);
        }
    }
}
