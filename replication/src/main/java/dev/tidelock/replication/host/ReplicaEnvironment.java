package dev.tidelock.replication.host;

import com.google.common.util.concurrent.MoreExecutors;
import dev.tidelock.net.Messenger;
import dev.tidelock.replication.Witnesses;
import dev.tidelock.replication.storage.Disk;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.security.SecureRandom;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * All that a server's copies take from outside, so that a simulation can stand in for it.
 *
 * @param workers each gives a new sequence of tasks, which run beside the loop and may block
 * @param random safe from any thread, and unpredictable to clients
 */
public record ReplicaEnvironment(
        Messenger messenger, Disk disk, Supplier<Executor> workers, RandomGenerator random, Witnesses witnesses) {
    /** There are only as many threads as have lately been busy at once. */
    private static final Executor THREADS = Executors.newCachedThreadPool(new DefaultThreadFactory("disk", true));

    public static ReplicaEnvironment real(Messenger messenger, Disk disk, Witnesses witnesses) {
        return new ReplicaEnvironment(
                messenger, disk, () -> MoreExecutors.newSequentialExecutor(THREADS), new SecureRandom(), witnesses);
    }
}
