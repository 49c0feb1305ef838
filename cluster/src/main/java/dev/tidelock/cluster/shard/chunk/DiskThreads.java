package dev.tidelock.cluster.shard.chunk;

import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Small pools for work on chunk files. A virtual thread would hold its carrier for as long as a disk hangs. */
final class DiskThreads {
    /** Each holds a chunk in the heap. */
    private static final int THREADS = 4;

    private DiskThreads() {}

    static Executor named(String name) {
        return named(name, THREADS);
    }

    /** It has no threads while it is idle, so it need not be closed. */
    static Executor named(String name, int threads) {
        var pool = new ThreadPoolExecutor(
                threads,
                threads,
                10,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform().name(name + "-", 1).daemon().factory());
        pool.allowCoreThreadTimeOut(true);
        return pool;
    }
}
