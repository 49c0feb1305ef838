package dev.tidelock.replication.jraft;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/** Threads for work that may block, shared by all groups. There are only as many as have lately been busy at once. */
final class Workers {
    static final Executor POOL = Executors.newCachedThreadPool(new DefaultThreadFactory("raft-worker", true));

    private Workers() {}

    /** Work that may fail. */
    @FunctionalInterface
    interface Job {
        void run() throws Exception;
    }

    static CompletableFuture<Void> run(Job job) {
        return call(() -> {
                    job.run();
                    return true;
                })
                .thenRun(() -> {});
    }

    static <T> CompletableFuture<T> call(Callable<T> work) {
        var result = new CompletableFuture<T>();
        POOL.execute(() -> {
            try {
                result.complete(work.call());
            } catch (Exception e) {
                result.completeExceptionally(e);
            }
        });
        return result;
    }
}
