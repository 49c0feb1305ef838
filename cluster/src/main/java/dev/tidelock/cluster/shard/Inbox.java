package dev.tidelock.cluster.shard;

import dev.tidelock.engine.Engine;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Tasks on their way to an engine's thread, measured in bytes. Any thread adds, and that one runs them.
 *
 * <p>They run in their order while they fit one batch. Past that they form a backlog, in which each connector's requests
 * get an equal share, as do the frames and the results of jobs. Any other task, such as an order to freeze a connector,
 * still follows all that came before it. A frame follows the requests whose absence it may ask about, so while frames wait,
 * they and those requests may exceed their shares, up to as many bytes in each batch as all others get.
 */
final class Inbox {
    /** Past this, streams leave their puts in the sockets, where the collector does not have to copy them. */
    private static final long BEHIND_BYTES = 2 << 20;

    private static final long FULL_BYTES = 16 << 20;
    private static final long BATCH_BYTES = 2 << 20;
    private static final int TASK_OVERHEAD_BYTES = 256;

    /** The sources that are not connectors. */
    private enum Source {
        FRAMES,
        JOBS
    }

    /** It is {@code queued} if its source had a backlog when it came. */
    private record Task(long bytes, @Nullable Object source, boolean queued, Consumer<Engine> work) {}

    private record Waiter(String connector, Runnable action) {}

    private final Queue<Task> arrivals = new ConcurrentLinkedQueue<>();
    private final FairQueue<Task> backlog = new FairQueue<>();
    private final Queue<Waiter> awaitingRoom = new ConcurrentLinkedQueue<>();
    private final AtomicLong bytes = new AtomicLong();
    private final AtomicLong frameBytes = new AtomicLong();
    private final AtomicLong backlogBytes = new AtomicLong();

    /** Of the arrivals that are queued. */
    private final AtomicLong queuedBytes = new AtomicLong();

    /** Frames follow these requests, since one may ask whether there is none, as for a {@code lossy}. */
    private long reasonsEnd;

    private volatile boolean closed;

    void add(int size, Consumer<Engine> work) {
        add(null, size, work);
    }

    void addRequest(String connector, int size, Consumer<Engine> work) {
        add(connector, size, work);
    }

    void addFrame(int size, Consumer<Engine> work) {
        frameBytes.addAndGet((long) size + TASK_OVERHEAD_BYTES);
        add(Source.FRAMES, size, work);
    }

    void addResult(Consumer<Engine> work) {
        add(Source.JOBS, 0, work);
    }

    private void add(@Nullable Object source, int size, Consumer<Engine> work) {
        Task task = new Task((long) size + TASK_OVERHEAD_BYTES, source, source != null && backlog.has(source), work);
        if (task.queued()) {
            queuedBytes.addAndGet(task.bytes());
        }
        bytes.addAndGet(task.bytes());
        arrivals.add(task);
    }

    boolean isEmpty() {
        return arrivals.isEmpty() && backlog.isEmpty();
    }

    long bytes() {
        return bytes.get();
    }

    boolean behind(String connector) {
        return !closed && bytes.get() >= BEHIND_BYTES && !isSpared(connector);
    }

    boolean full(String connector) {
        return full() && !isSpared(connector);
    }

    boolean full() {
        return !closed && bytes.get() >= FULL_BYTES;
    }

    /** Frames are dropped only well after clients are held back, since they finish work that has begun. */
    boolean overflowing() {
        return frameBytes.get() >= 4 * FULL_BYTES;
    }

    void whenRoom(String connector, Runnable action) {
        if (!behind(connector)) {
            action.run();
            return;
        }
        awaitingRoom.add(new Waiter(connector, action));
        if (!behind(connector)) {
            offerRoom();
        }
    }

    /** Runs one batch, and returns how many of its tasks were not frames. */
    int runBatch(Engine engine) {
        // Tasks that arrive meanwhile wait for the next batch, or a steady stream would put off the turn.
        long dueBytes = bytes.get();
        boolean inOrder = backlog.isEmpty() && dueBytes <= BATCH_BYTES;
        for (Task task; !inOrder && backlogBytes.get() < dueBytes && (task = nextArrival()) != null; ) {
            long end = backlog.add(task.source(), task.bytes(), task, task.source() == Source.FRAMES ? reasonsEnd : 0);
            if (canBeReason(task.source(), engine)) {
                reasonsEnd = Math.max(reasonsEnd, end);
            }
            backlogBytes.addAndGet(task.bytes());
        }
        Supplier<@Nullable Task> tasks = inOrder ? this::nextArrival : backlog::poll;
        Batch batch = new Batch(engine);
        BooleanSupplier beforeFrames = backlog.cameBefore(Source.FRAMES);
        for (Task task; batch.taken < Math.min(BATCH_BYTES, dueBytes) && (task = tasks.get()) != null; ) {
            batch.run(task);
            // A later request brings the oldest frame no nearer its turn.
            boolean helps = task.source() == Source.FRAMES || beforeFrames.getAsBoolean();
            batch.takenForFrames += !inOrder && helps && batch.isForFrames(task.source()) ? task.bytes() : 0;
        }
        batch.catchUpWithFrames();
        bytes.addAndGet(-batch.taken);
        backlogBytes.addAndGet(inOrder ? 0 : -batch.taken);
        backlog.finish();
        offerRoom();
        return batch.notFrames;
    }

    private static boolean canBeReason(@Nullable Object source, Engine engine) {
        return source instanceof String connector && engine.canBeReason(connector);
    }

    private final class Batch {
        private final Engine engine;
        private int notFrames;
        private long taken;
        private long takenForFrames;

        Batch(Engine engine) {
            this.engine = engine;
        }

        void run(Task task) {
            if (task.source() == Source.FRAMES) {
                frameBytes.addAndGet(-task.bytes());
            } else {
                notFrames++;
            }
            taken += task.bytes();
            task.work().accept(engine);
        }

        boolean isForFrames(@Nullable Object source) {
            return source == Source.FRAMES || canBeReason(source, engine);
        }

        /** A large request's turn comes only when every other source has had as many bytes, and no frame can wait that long. */
        void catchUpWithFrames() {
            if (takenForFrames < BATCH_BYTES) {
                Supplier<@Nullable Task> tasks = backlog.outOfTurn(Source.FRAMES, this::isForFrames);
                for (Task task; takenForFrames < BATCH_BYTES && (task = tasks.get()) != null; ) {
                    run(task);
                    takenForFrames += task.bytes();
                }
            }
        }
    }

    void close() {
        closed = true;
        arrivals.clear();
        backlog.clear();
        offerRoom();
    }

    private @Nullable Task nextArrival() {
        Task task = arrivals.poll();
        if (task != null && task.queued()) {
            queuedBytes.addAndGet(-task.bytes());
        }
        return task;
    }

    /** Others' backlog does not hold a connector back, as long as those without one send no more than a batch takes away. */
    private boolean isSpared(String connector) {
        return bytes.get() - backlogBytes.get() - queuedBytes.get() < BATCH_BYTES && !backlog.has(connector);
    }

    private void offerRoom() {
        awaitingRoom.forEach(waiter -> {
            if (!behind(waiter.connector()) && awaitingRoom.remove(waiter)) {
                waiter.action().run();
            }
        });
    }
}
