package dev.tidelock.cluster.shard;

import com.google.protobuf.ByteString;
import dev.tidelock.cluster.Leadership;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.engine.Engine;
import dev.tidelock.engine.Limits;
import dev.tidelock.engine.Turn;
import dev.tidelock.replication.Group;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a shard's engine for one term, on a thread of its own: inputs, a turn, its frames and record, its commit. While
 * that thread sleeps, the network thread that brings a small frame takes the turn itself, so a relay wakes nobody.
 */
public final class EngineHost implements Leadership {
    private static final Logger LOG = LoggerFactory.getLogger(EngineHost.class);
    private static final long CLOCK_ORIGIN = System.nanoTime();
    private static final long MAX_UNCOMMITTED_BYTES = 32 << 20;
    /** A server has four copies of shards' items: its leader's two, and two others'. Together they get a third. */
    private static final int HEAP_SHARES = 12;

    private static final long MAX_SLEEP_NANOS = 1_000_000_000;
    private static final int SMALL_FRAME_BYTES = 256 << 10;
    private static final long NO_ROOM_SLEEP_NANOS = 5_000_000;

    /** What a host needs from the server around it. */
    interface Surroundings {
        /** The shard's group. It may block while the copy is starting. */
        Group group();

        void send(long term, Turn.Frame frame);

        /** The engine has thrown. It runs no more, so this copy must give up the lead. */
        void broke(EngineHost host);
    }

    private record Appended(Turn turn, int bytes, long atNanos) {}

    private final int shard;
    private final long term;
    private final Engine engine;
    private final Surroundings surroundings;
    private final Tally tally;
    private final Thread thread;
    private final Inbox inbox = new Inbox();
    private final Queue<Appended> committed = new ConcurrentLinkedQueue<>();
    private volatile boolean ended;
    private volatile boolean wakeOnInput;
    private final ReentrantLock turning = new ReentrantLock();

    // Guarded by endActions.
    private final Set<Runnable> endActions = new LinkedHashSet<>();
    private boolean finished;

    // Guarded by turning.
    private final Map<String, Long> fences;
    private final Queue<Runnable> afterBatch = new ArrayDeque<>();
    private final Pacing pacing = new Pacing();
    private int uncommittedRecords;
    private long uncommittedBytes;
    private long sleepsUntilNanos;
    /** Whether the engine may have had input that did not come through the inbox. */
    private boolean stirred = true;

    EngineHost(int shard, long term, Engine engine, Map<String, Long> fences, Surroundings surroundings, Tally tally) {
        this.shard = shard;
        this.term = term;
        this.engine = engine;
        engine.admin()
                .limitStoredBytes(Math.max(
                        Limits.KEPT_BYTES + Limits.KEPT_BYTES / 4,
                        Runtime.getRuntime().maxMemory() / HEAP_SHARES));
        this.fences = new HashMap<>(fences);
        this.surroundings = surroundings;
        this.tally = tally;
        thread = Thread.ofPlatform().name("shard-" + shard).daemon().unstarted(this::run);
    }

    /** The engine's clock, which is never negative. */
    static long nowNanos() {
        return System.nanoTime() - CLOCK_ORIGIN;
    }

    void start() {
        thread.start();
    }

    void end() {
        ended = true;
        LockSupport.unpark(thread);
    }

    boolean ended() {
        return ended;
    }

    long term() {
        return term;
    }

    long inboxBytes() {
        return inbox.bytes();
    }

    @Override
    public int shard() {
        return shard;
    }

    @Override
    public boolean submit(int bytes, Consumer<Engine> task) {
        if (ended) {
            return false;
        }
        inbox.add(bytes, task);
        wake();
        return true;
    }

    void receive(ByteString frame) {
        if (inbox.overflowing()) {
            tally.framesDropped.increment();
        } else if (!ended) {
            inbox.add(frame.size(), receiver -> receiver.receive(frame));
            if (inbox.bytes() > SMALL_FRAME_BYTES || !turnHere()) {
                wake();
            }
        }
    }

    private void wake() {
        if (wakeOnInput) {
            wakeOnInput = false;
            LockSupport.unpark(thread);
        }
    }

    /** Returns whether the engine's thread can sleep on. */
    private boolean turnHere() {
        if (!wakeOnInput || !turning.tryLock()) {
            return false;
        }
        try {
            if (ended || uncommittedRecords > 0 || nowNanos() < pacing.nextTurnNanos(0)) {
                return false;
            }
            turn(surroundings.group());
            return !stirred && inbox.isEmpty() && engine.nextTurnNanos() >= sleepsUntilNanos;
        } catch (RuntimeException | Error e) {
            broke(e);
            return false;
        } finally {
            turning.unlock();
        }
    }

    /** Runs a task that answers now or from a later callback. The answer fails if the term ends first. */
    <T> CompletableFuture<T> ask(BiConsumer<Engine, CompletableFuture<T>> task) {
        CompletableFuture<T> answer = new CompletableFuture<>();
        Runnable withdraw =
                onEnd(() -> answer.completeExceptionally(Waiting.unavailable("shard " + shard + " changed leader")));
        var _ = answer.whenComplete((_, _) -> withdraw.run());
        submit(0, asked -> task.accept(asked, answer));
        return answer;
    }

    /**
     * From the engine's thread: whether an order about a connector, given at that version of the catalog, is still the
     * latest. The version is logged ahead of the order's effects, so later leaders also turn down the older orders.
     */
    boolean admits(String connector, long stamp) {
        long latest = fences.getOrDefault(connector, 0L);
        if (stamp > latest) {
            fences.put(connector, stamp);
            surroundings.group().append(term, ShardMachine.fenceRecord(connector, stamp), _ -> {});
        }
        return stamp >= latest;
    }

    @Override
    public boolean full() {
        return inbox.full();
    }

    @Override
    public void whenRoom(Runnable action) {
        inbox.whenRoom(action);
    }

    @Override
    public void afterBatch(Runnable action) {
        afterBatch.add(action);
    }

    @Override
    public Runnable onEnd(Runnable action) {
        synchronized (endActions) {
            if (!finished) {
                endActions.add(action);
                return () -> {
                    synchronized (endActions) {
                        endActions.remove(action);
                    }
                };
            }
        }
        action.run();
        return () -> {};
    }

    private void run() {
        turning.lock();
        try {
            serve(surroundings.group());
        } catch (RuntimeException | Error e) {
            broke(e);
        } finally {
            finish();
            turning.unlock();
        }
    }

    private void broke(Throwable cause) {
        LOG.error(
                "Shard {} broke an invariant in term {}, and gives up the lead. What it had not saved is dropped."
                        + " This is a bug; please report it.",
                shard,
                term,
                cause);
        end();
        tally.engineFailures.increment();
        surroundings.broke(this);
    }

    private void serve(Group group) {
        while (!ended) {
            stirred |= answerCommitted();
            long now = nowNanos();
            long allowed = pacing.nextTurnNanos(uncommittedRecords);
            if (uncommittedBytes >= MAX_UNCOMMITTED_BYTES || !group.hasRoom()) {
                LockSupport.parkNanos(NO_ROOM_SLEEP_NANOS);
            } else if (now < allowed) {
                LockSupport.parkNanos(allowed - now);
            } else if (stirred || !inbox.isEmpty() || engine.nextTurnNanos() <= now) {
                turn(group);
            } else {
                sleep(now);
            }
        }
        answerCommitted();
    }

    private void sleep(long now) {
        sleepsUntilNanos = Math.min(engine.nextTurnNanos(), now + MAX_SLEEP_NANOS);
        long sleepNanos = sleepsUntilNanos - now;
        // Set before the last look at the inbox, so that an input either is seen or wakes the thread.
        wakeOnInput = true;
        turning.unlock();
        if (inbox.isEmpty()) {
            LockSupport.parkNanos(sleepNanos);
        }
        turning.lock();
        wakeOnInput = false;
    }

    private void turn(Group group) {
        long began = nowNanos();
        int inputs = inbox.runBatch(engine);
        Turn turn = engine.turn(nowNanos());
        List<Turn.Frame> frames = turn.frames();
        for (Turn.Frame frame : frames) {
            surroundings.send(term, frame);
        }
        ByteString record = turn.record();
        if (record != null) {
            append(group, new Appended(turn, record.size(), nowNanos()), record);
        }
        pacing.turned(began, inputs, record != null);
        stirred = runAfterBatch();
        tally.framesSent.add(frames.size());
        tally.turnNanos.add(nowNanos() - began);
    }

    private void append(Group group, Appended appended, ByteString record) {
        uncommittedRecords++;
        uncommittedBytes += appended.bytes();
        tally.records.increment();
        tally.recordBytes.add(appended.bytes());
        group.append(term, ShardMachine.engineRecord(record), saved -> {
            if (saved) {
                committed.add(appended);
                LockSupport.unpark(thread);
            } else {
                end();
            }
        });
    }

    private boolean answerCommitted() {
        boolean any = false;
        for (Appended appended; (appended = committed.poll()) != null; any = true) {
            uncommittedRecords--;
            uncommittedBytes -= appended.bytes();
            long tookNanos = nowNanos() - appended.atNanos();
            pacing.committed(tookNanos);
            tally.commitNanos.add(tookNanos);
            appended.turn().onCommit();
        }
        runAfterBatch();
        return any;
    }

    private boolean runAfterBatch() {
        boolean any = false;
        for (Runnable action; (action = afterBatch.poll()) != null; any = true) {
            action.run();
        }
        return any;
    }

    private void finish() {
        List<Runnable> actions;
        synchronized (endActions) {
            finished = true;
            actions = List.copyOf(endActions);
            endActions.clear();
        }
        for (Runnable action : actions) {
            try {
                action.run();
            } catch (RuntimeException e) {
                LOG.error("An action at the end of shard {}'s term failed", shard, e);
            }
        }
        inbox.close();
    }
}
