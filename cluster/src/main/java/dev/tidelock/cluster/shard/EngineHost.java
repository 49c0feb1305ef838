package dev.tidelock.cluster.shard;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tidelock.cluster.Leadership;
import dev.tidelock.cluster.Server;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.engine.Engine;
import dev.tidelock.engine.Turn;
import dev.tidelock.replication.Appender;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a shard's engine for one term, on a thread of its own. While that thread sleeps, the network thread that brings
 * a small frame takes the turn itself, so a relay wakes nobody.
 */
public final class EngineHost implements Leadership {
    private static final Logger LOG = LoggerFactory.getLogger(EngineHost.class);
    private static final long CLOCK_ORIGIN = System.nanoTime();
    private static final long MAX_SLEEP_NANOS = 1_000_000_000;
    private static final int SMALL_FRAME_BYTES = 256 << 10;
    private static final long NO_ROOM_SLEEP_NANOS = 5_000_000;

    /** What a host needs from the server around it. */
    interface Surroundings {
        /** The shard's group. It may block while the copy is starting. */
        Appender group();

        void send(long term, Turn.Frame frame);

        /** Sends on a message that the engine has {@linkplain Engine#pass passed}. */
        void pass(long term, int toShard, byte[] message);

        /** The engine has thrown. It runs no more, so this copy must give up the lead. */
        void broke(EngineHost host);
    }

    private final int shard;
    private final long term;
    private final Surroundings surroundings;
    private final Tally tally;
    private final Thread thread;
    private final Inbox inbox = new Inbox();
    private final EndActions endActions = new EndActions();
    private final Set<Consumer<Server>> successorListeners = ConcurrentHashMap.newKeySet();
    private final ReentrantLock turning = new ReentrantLock();
    private volatile boolean ended;
    private volatile boolean wakeOnInput;
    private volatile boolean relayDue;

    // Guarded by turning.
    private final Map<String, Long> fences;
    private final Turns turns;
    /** Zero unless the engine's thread sleeps. */
    private long sleepsUntilNanos;

    EngineHost(int shard, long term, Engine engine, Map<String, Long> fences, Surroundings surroundings, Tally tally) {
        this.shard = shard;
        this.term = term;
        this.fences = new HashMap<>(fences);
        this.surroundings = surroundings;
        this.tally = tally;
        turns = new Turns(engine, term, inbox, tally, frame -> surroundings.send(term, frame), this::recordEnded);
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

    /** Takes a message that has a frame from that offset on. */
    void receive(byte[] message, int offset) {
        if (!passHere(message, offset)) {
            receive(UnsafeByteOperations.unsafeWrap(message, offset, message.length - offset));
        }
    }

    private boolean passHere(byte[] message, int offset) {
        if (!turning.tryLock()) {
            return false;
        }
        try {
            int nextHop = ended ? -1 : turns.pass(message, offset);
            if (nextHop >= 0) {
                surroundings.pass(term, nextHop, message);
            }
            return nextHop >= 0;
        } finally {
            turning.unlock();
        }
    }

    private void receive(ByteString frame) {
        if (inbox.overflowing()) {
            tally.framesDropped.increment();
        } else if (!ended) {
            inbox.addFrame(frame);
            relayDue = true;
            if (inbox.bytes() > SMALL_FRAME_BYTES || !turnHere()) {
                LockSupport.unpark(thread);
            }
        }
    }

    /** Returns whether the engine's thread can sleep on. */
    private boolean turnHere() {
        if (!turning.tryLock()) {
            return false;
        }
        try {
            if (ended || sleepsUntilNanos == 0) {
                return false;
            }
            // With no record outstanding, the log has room and cannot block this thread.
            if (!turns.awaitsCommit() && turns.allowedNanos() <= nowNanos()) {
                relayDue = false;
                turns.take(surroundings.group());
            } else {
                relayDue = false;
                turns.relay();
            }
            return turns.dueNanos() >= sleepsUntilNanos;
        } catch (RuntimeException | Error e) {
            broke(e);
            return false;
        } finally {
            turning.unlock();
        }
    }

    private void recordEnded(boolean saved) {
        if (saved) {
            LockSupport.unpark(thread);
        } else {
            end();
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
    public boolean behind() {
        return inbox.behind();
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
        turns.afterBatch(action);
    }

    @Override
    public long gatheringNanos() {
        return turns.gatheringNanos();
    }

    @Override
    public void afterGathering(Runnable action) {
        turns.afterGathering(action);
    }

    @Override
    public long requestGapNanos() {
        return turns.requestGapNanos();
    }

    @Override
    public Runnable onEnd(Runnable action) {
        return endActions.add(action);
    }

    @Override
    public Runnable onSuccessor(Consumer<Server> listener) {
        successorListeners.add(listener);
        return () -> successorListeners.remove(listener);
    }

    void announceSuccessor(Server successor) {
        successorListeners.forEach(listener -> listener.accept(successor));
    }

    private void run() {
        turning.lock();
        try {
            serve(surroundings.group());
        } catch (RuntimeException | Error e) {
            broke(e);
        } finally {
            endActions.runAll(shard);
            inbox.close();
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

    private void serve(Appender group) {
        while (!ended) {
            // A commit releases votes and decisions.
            boolean committed = turns.answer();
            long now = nowNanos();
            if (!turns.hasRoom(group)) {
                LockSupport.parkNanos(NO_ROOM_SLEEP_NANOS);
            } else if (turns.allowedNanos() <= now && turns.wantedNanos() <= now) {
                relayDue = false;
                turns.take(group);
            } else if (committed || relayDue) {
                relayDue = false;
                turns.relay();
            } else {
                sleep(now);
            }
        }
        turns.answer();
    }

    private void sleep(long now) {
        // Set before the look at the inbox, so that an input either is seen or wakes the thread.
        wakeOnInput = true;
        sleepsUntilNanos = Math.min(turns.dueNanos(), now + MAX_SLEEP_NANOS);
        if (sleepsUntilNanos <= turns.allowedNanos()) {
            wakeOnInput = false;
        }
        long sleepNanos = sleepsUntilNanos - now;
        turning.unlock();
        LockSupport.parkNanos(sleepNanos);
        turning.lock();
        sleepsUntilNanos = 0;
        wakeOnInput = false;
    }
}
