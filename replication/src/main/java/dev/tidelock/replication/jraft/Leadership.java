package dev.tidelock.replication.jraft;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Node;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.entity.Task;
import dev.tidelock.replication.Group;
import java.nio.ByteBuffer;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/** The records that a leader has appended in one term and not yet seen committed. Once closed, it admits no more. */
final class Leadership {
    private static final int MAX_OUTSTANDING_RECORDS = 1024;

    final long term;
    private final Node node;
    private final long maxOutstandingBytes;
    private final Lock lock = new ReentrantLock();
    private final Condition changed = lock.newCondition();

    // Guarded by the lock.
    private final Set<Pending> outstanding = new LinkedHashSet<>();
    private long outstandingBytes;
    private boolean closed;

    private volatile boolean full;

    private final class Pending implements Closure {
        final int bytes;
        final Group.Completion completion;

        Pending(int bytes, Group.Completion completion) {
            this.bytes = bytes;
            this.completion = completion;
        }

        @Override
        public void run(Status status) {
            complete(this, status.isOk());
        }
    }

    Leadership(long term, Node node, long maxOutstandingBytes) {
        this.term = term;
        this.node = node;
        this.maxOutstandingBytes = maxOutstandingBytes;
    }

    boolean hasRoom() {
        return !full;
    }

    /** False if the record was not admitted; the completion is then the caller's to call. */
    boolean append(byte[] record, Group.Completion completion) {
        lock.lock();
        try {
            while (full) {
                changed.awaitUninterruptibly();
            }
            if (closed) {
                return false;
            }
            var pending = new Pending(record.length, completion);
            node.apply(new Task(ByteBuffer.wrap(record), pending, term));
            outstanding.add(pending);
            outstandingBytes += record.length;
            update();
            return true;
        } finally {
            lock.unlock();
        }
    }

    private void complete(Pending pending, boolean committed) {
        lock.lock();
        try {
            if (!outstanding.remove(pending)) {
                return;
            }
            outstandingBytes -= pending.bytes;
            closed |= !committed;
            update();
        } finally {
            lock.unlock();
        }
        pending.completion.completed(committed);
    }

    private void update() {
        full = !closed && (outstanding.size() >= MAX_OUTSTANDING_RECORDS || outstandingBytes >= maxOutstandingBytes);
        changed.signalAll();
    }

    /** Admits no more records, and waits for the outstanding ones. False if some are left when the time is up. */
    boolean closeAndDrain(long timeoutNanos) throws InterruptedException {
        close();
        long deadline = System.nanoTime() + timeoutNanos;
        lock.lock();
        try {
            while (!outstanding.isEmpty()) {
                if (!changed.await(deadline - System.nanoTime(), TimeUnit.NANOSECONDS)) {
                    return false;
                }
            }
            return true;
        } finally {
            lock.unlock();
        }
    }

    /** Admits no more records, and gives up on the outstanding ones. */
    void abandon() {
        close().forEach(pending -> complete(pending, false));
    }

    private List<Pending> close() {
        lock.lock();
        try {
            closed = true;
            update();
            return List.copyOf(outstanding);
        } finally {
            lock.unlock();
        }
    }
}
