package dev.tidelock.cluster.shard;

import com.google.protobuf.ByteString;
import dev.tidelock.cluster.Leadership;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.engine.Engine;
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
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a shard's engine for one term, on a thread of its own: inputs, a turn, its frames and record, its commit. */
public final class EngineHost implements Leadership {
    private static final Logger LOG = LoggerFactory.getLogger(EngineHost.class);
    private static final long CLOCK_ORIGIN = System.nanoTime();
    private static final long MAX_UNCOMMITTED_BYTES = 32 << 20;
    private static final long MAX_SLEEP_NANOS = 1_000_000_000;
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

    // Guarded by endActions.
    private final Set<Runnable> endActions = new LinkedHashSet<>();
    private boolean finished;

    // Owned by the engine's thread.
    private final Map<String, Long> fences;
    private final Queue<Runnable> afterBatch = new ArrayDeque<>();
    private final Pacing pacing = new Pacing();
    private int uncommittedRecords;
    private long uncommittedBytes;

    EngineHost(int shard, long term, Engine engine, Map<String, Long> fences, Surroundings surroundings, Tally tally) {
        this.shard = shard;
        this.term = term;
        this.engine = engine;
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
        if (wakeOnInput) {
            wakeOnInput = false;
            LockSupport.unpark(thread);
        }
        return true;
    }

    void receive(ByteString frame) {
        if (inbox.overflowing()) {
            tally.framesDropped.increment();
        } else {
            submit(frame.size(), receiver -> receiver.receive(frame));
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
        try {
            serve(surroundings.group());
        } catch (RuntimeException | Error e) {
            LOG.error(
                    "Shard {} broke an invariant in term {}, and gives up the lead. What it had not saved is dropped."
                            + " This is a bug; please report it.",
                    shard,
                    term,
                    e);
            ended = true;
            tally.engineFailures.increment();
            surroundings.broke(this);
        } finally {
            finish();
        }
    }

    private void serve(Group group) {
        boolean stirred = true;
        while (!ended) {
            stirred |= answerCommitted();
            long now = nowNanos();
            long allowed = pacing.nextTurnNanos(uncommittedRecords);
            if (uncommittedBytes >= MAX_UNCOMMITTED_BYTES || !group.hasRoom()) {
                LockSupport.parkNanos(NO_ROOM_SLEEP_NANOS);
            } else if (now < allowed) {
                LockSupport.parkNanos(allowed - now);
            } else if (stirred || !inbox.isEmpty() || engine.nextTurnNanos() <= now) {
                stirred = turn(group);
            } else {
                // Set before the last look at the inbox, so that an input either is seen or wakes the thread.
                wakeOnInput = true;
                if (inbox.isEmpty()) {
                    LockSupport.parkNanos(Math.min(engine.nextTurnNanos() - now, MAX_SLEEP_NANOS));
                }
                wakeOnInput = false;
            }
        }
        answerCommitted();
    }

    /** Returns whether anything ran after the turn that may have given the engine more input. */
    private boolean turn(Group group) {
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
        pacing.turned(began, inputs, record != null || !frames.isEmpty());
        boolean flushed = runAfterBatch();
        tally.framesSent.add(frames.size());
        tally.turnNanos.add(nowNanos() - began);
        return flushed;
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
