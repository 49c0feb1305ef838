package dev.tidelock.cluster.shard.chunk;

import dev.tidelock.net.environment.Threads;
import java.util.concurrent.Executor;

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
        return Threads.pool(name, threads);
    }
}
