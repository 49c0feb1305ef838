package dev.tidelock.replication.host;

import com.google.common.util.concurrent.MoreExecutors;
import dev.tidelock.net.Messenger;
import dev.tidelock.net.environment.Chance;
import dev.tidelock.net.environment.Threads;
import dev.tidelock.replication.Witnesses;
import dev.tidelock.replication.storage.Disk;
import java.util.concurrent.Executor;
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
    public static ReplicaEnvironment real(Messenger messenger, Disk disk, Witnesses witnesses) {
        return new ReplicaEnvironment(
                messenger,
                disk,
                () -> MoreExecutors.newSequentialExecutor(Threads.forDisks()),
                Chance.secure(),
                witnesses);
    }
}
