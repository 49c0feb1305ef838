package dev.tidelock.cluster.shard;

import dev.tidelock.engine.Engine;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Tasks on their way to an engine's thread, measured in bytes. Any thread adds, and that one runs them. */
final class Inbox {
    /** Past this, streams leave their puts in the sockets, where the collector does not have to copy them. */
    private static final long BEHIND_BYTES = 2 << 20;

    private static final long FULL_BYTES = 16 << 20;
    private static final long BATCH_BYTES = 2 << 20;
    private static final int TASK_OVERHEAD_BYTES = 256;

    private record Task(long bytes, boolean isFrame, Consumer<Engine> work) {}

    private final Queue<Task> tasks = new ConcurrentLinkedQueue<>();
    private final Queue<Runnable> awaitingRoom = new ConcurrentLinkedQueue<>();
    private final AtomicLong bytes = new AtomicLong();
    private volatile boolean closed;

    void add(int size, Consumer<Engine> work) {
        add(new Task((long) size + TASK_OVERHEAD_BYTES, false, work));
    }

    void addFrame(int size, Consumer<Engine> work) {
        add(new Task((long) size + TASK_OVERHEAD_BYTES, true, work));
    }

    private void add(Task task) {
        bytes.addAndGet(task.bytes());
        tasks.add(task);
    }

    boolean isEmpty() {
        return tasks.isEmpty();
    }

    long bytes() {
        return bytes.get();
    }

    boolean behind() {
        return !closed && bytes.get() >= BEHIND_BYTES;
    }

    boolean full() {
        return !closed && bytes.get() >= FULL_BYTES;
    }

    /** Frames are dropped only well after clients are held back, since they finish work that has begun. */
    boolean overflowing() {
        return bytes.get() >= 4 * FULL_BYTES;
    }

    void whenRoom(Runnable action) {
        awaitingRoom.add(action);
        offerRoom();
    }

    /** Runs one batch, and returns how many of its tasks were not frames. */
    int runBatch(Engine engine) {
        int count = 0;
        long taken = 0;
        // Tasks that arrive meanwhile wait for the next batch, or a steady stream would put off the turn.
        long limit = Math.min(BATCH_BYTES, bytes.get());
        for (Task task; taken < limit && (task = tasks.poll()) != null; ) {
            count += task.isFrame() ? 0 : 1;
            taken += task.bytes();
            task.work().accept(engine);
        }
        bytes.addAndGet(-taken);
        offerRoom();
        return count;
    }

    void close() {
        closed = true;
        tasks.clear();
        offerRoom();
    }

    private void offerRoom() {
        for (Runnable action; !behind() && (action = awaitingRoom.poll()) != null; ) {
            action.run();
        }
    }
}
