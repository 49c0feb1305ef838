package dev.tidelock.cluster.memory;

import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.rpc.Deadline;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.engine.Pool;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * The memory of deploys, of large answers to operators, and of searches. Their threads wait for it.
 *
 * <p>What does not fit borrows from the other pools of the {@link MemoryPlan}. Borrowers of one {@link Task} take turns, so a
 * deploy's later stage never waits behind an earlier stage of another.
 */
public final class WorkPool {
    private static final Duration POLL = Duration.ofMillis(10);
    private static final Duration DEPLOYS_PATIENCE = Duration.ofSeconds(45);

    public enum Task {
        READ_DEPLOY(1 << 20, DEPLOYS_PATIENCE),
        CHECK_DEPLOY(1 << 20, DEPLOYS_PATIENCE),
        PLACE_DEPLOY(1 << 20, DEPLOYS_PATIENCE),
        QUESTION(16 << 10, Duration.ofSeconds(20)),

        /** Apart, so that the status never waits for questions about a large connector. */
        STATUS(16 << 10, Duration.ofSeconds(20)),

        // Answers that show items, until they are written. Each waits for questions, here or elsewhere, so it has turns
        // of its own.
        HISTORY(0, Duration.ofSeconds(20)),
        ITEMS(0, Duration.ofSeconds(20)),

        SEARCH(0, Duration.ofDays(365));

        /** So little never waits, since the number of calls at once bounds it. */
        private final long smallBytes;

        private final Duration patience;

        Task(long smallBytes, Duration patience) {
            this.smallBytes = smallBytes;
            this.patience = patience;
        }

        /** Other limits bound its size, and a connector that runs must stay usable. So the one whose turn it is goes on. */
        private boolean isNeverRefused() {
            return this == QUESTION || this == STATUS || this == HISTORY || this == ITEMS || this == SEARCH;
        }
    }

    private final MemoryPlan plan;

    // Guarded by this.
    private final Pool pool;
    private final Set<Lease> borrowers = new LinkedHashSet<>();
    private long loanBytes;

    WorkPool(MemoryPlan plan, LongSupplier limit) {
        this.plan = plan;
        this.pool = new Pool(limit);
    }

    public <T> T run(Task task, long bytes, Supplier<T> work) {
        try (Lease lease = new Lease(task, 0)) {
            lease.resize(bytes);
            return work.get();
        }
    }

    synchronized long usedBytes() {
        return pool.usedBytes();
    }

    /** What one piece of work holds. It belongs to that work's thread. */
    public final class Lease implements AutoCloseable {
        private final Task task;
        private final long requestBytes;
        private long ownBytes;
        private long borrowedBytes;

        /** Its request counts towards the pool of requests while it waits. */
        public Lease(Task task, long requestBytes) {
            this.task = task;
            this.requestBytes = requestBytes;
        }

        /**
         * Waits until it may hold so much in all.
         *
         * @throws ClusterException if it is too large even alone, or others keep it waiting for too long
         */
        public void resize(long bytes) {
            if (tryResize(bytes)) {
                return;
            }
            SharedPool.Claim request = plan.requests.new Claim();
            boolean mayWait = requestBytes == 0 || request.tryHold("", requestBytes, requestBytes);
            Deadline deadline = Deadline.after(task.patience);
            try {
                while (!tryResize(bytes)) {
                    if (!mayWait || deadline.passed()) {
                        throw Waiting.unavailable(
                                "other deploys and questions have reached the limit of this server's memory for them");
                    }
                    Waiting.sleep(POLL);
                }
            } finally {
                request.release();
            }
        }

        @Override
        public void close() {
            resize(0);
        }

        private boolean tryResize(long bytes) {
            if (borrowedBytes == 0 && tryInPool(bytes)) {
                return true;
            }
            MemoryPlan.Spare spare = plan.spare();
            synchronized (WorkPool.this) {
                borrowers.add(this);
                if (bytes > borrowedBytes && !mayBorrow(bytes, spare.bytes())) {
                    return false;
                }
                pool.add(-ownBytes);
                ownBytes = 0;
                loanBytes += bytes - borrowedBytes;
                borrowedBytes = bytes;
                spare.lend(loanBytes);
                return bytes > 0 || borrowers.remove(this);
            }
        }

        private boolean tryInPool(long bytes) {
            synchronized (WorkPool.this) {
                boolean fits = bytes <= Math.max(ownBytes, task.smallBytes)
                        || (bytes < pool.limitBytes() / 4 * 3 && pool.allows(0, bytes, bytes - ownBytes));
                if (fits) {
                    pool.add(bytes - ownBytes);
                    ownBytes = bytes;
                    borrowers.remove(this);
                }
                return fits;
            }
        }

        /** A search may be long, so later ones need not wait for it while half of what is spare will do. */
        private boolean mayBorrow(long bytes, long spareBytes) {
            long othersBytes = loanBytes - borrowedBytes;
            Lease first = borrowers.stream()
                    .filter(other -> other.task == task)
                    .findFirst()
                    .orElseThrow();
            if (!equals(first)) {
                return task == Task.SEARCH
                        && othersBytes + bytes <= Math.min(spareBytes, first.borrowedBytes + spareBytes / 2);
            }
            if (task.isNeverRefused() || othersBytes + bytes <= spareBytes) {
                return true;
            }
            // A deploy that has been read keeps its loan until its later stages are over, so waiting for that is no
            // use.
            if (borrowers.stream()
                    .allMatch(other -> equals(other) || other.borrowedBytes == 0 || other.task == Task.READ_DEPLOY)) {
                throw new ClusterException(
                        ClusterException.Kind.REFUSED,
                        ("the deploy would take about %d MiB of a server's memory to check, and the limit is what its"
                                        + " connectors, items, clients and deploys leave, %d MiB")
                                .formatted(Math.ceilDiv(bytes, 1 << 20), Math.max(0, spareBytes - othersBytes) >> 20));
            }
            return false;
        }
    }
}
