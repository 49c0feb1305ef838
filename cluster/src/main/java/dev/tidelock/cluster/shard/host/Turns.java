package dev.tidelock.cluster.shard.host;

import static dev.tidelock.cluster.shard.host.EngineHost.nowNanos;

import com.google.protobuf.ByteString;
import dev.tidelock.engine.Engine;
import dev.tidelock.engine.Turn;
import dev.tidelock.replication.Appender;
import dev.tidelock.replication.Group;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;

/** Takes an engine's turns: inputs, frames, the record and its commit. One thread at a time may call it. */
final class Turns {
    static final long MAX_UNCOMMITTED_BYTES = 8 << 20;

    /** A request of a few bytes can get this many. Past it, the engine takes no more input until a commit. */
    static final int MAX_UNTOLD_ANSWERS = 1 << 16;

    // The log is backed up while it has so much uncommitted, and a commit takes so much longer than the fastest.
    private static final long BACKED_UP_BYTES = 256 << 10;
    private static final long BACKED_UP_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

    private record Appended(Turn turn, int bytes, long atNanos) {}

    private record Gathering(Runnable action, long dueNanos) {}

    private final Engine engine;
    private final long term;
    private final Function<Turn, byte[]> records;
    private final Inbox inbox;
    private final Tally tally;
    private final Consumer<Turn.Frame> send;
    private final Group.Completion onOutcome;
    private final Queue<Appended> committed = new ConcurrentLinkedQueue<>();
    private final Queue<Runnable> afterBatch = new ArrayDeque<>();
    private final Queue<Gathering> afterGathering = new ArrayDeque<>();
    private final Pacing pacing = new Pacing(Pressure.ofServer()::now);
    private int uncommittedRecords;
    private long uncommittedBytes;
    private long fastestCommitNanos = Long.MAX_VALUE;
    private volatile boolean backedUp;

    /** Whether the engine may have work that is not in the inbox. */
    private boolean stirred = true;

    /** @param onOutcome hears, on another thread, of each record that has committed or failed to */
    Turns(
            Engine engine,
            long term,
            Function<Turn, byte[]> records,
            Inbox inbox,
            Tally tally,
            Consumer<Turn.Frame> send,
            Group.Completion onOutcome) {
        this.engine = engine;
        this.term = term;
        this.records = records;
        this.inbox = inbox;
        this.tally = tally;
        this.send = send;
        this.onOutcome = onOutcome;
    }

    void afterBatch(Runnable action) {
        afterBatch.add(action);
    }

    long gatheringNanos() {
        return pacing.gatheringNanos();
    }

    void afterGathering(Runnable action) {
        afterGathering.add(new Gathering(action, nowNanos() + gatheringNanos()));
    }

    private long gatheredAtNanos() {
        Gathering first = afterGathering.peek();
        return first == null ? Long.MAX_VALUE : first.dueNanos();
    }

    long requestGapNanos() {
        return pacing.requestGapNanos();
    }

    /** Any thread may ask. */
    boolean isBackedUp() {
        return backedUp;
    }

    boolean hasRoom() {
        return uncommittedBytes < MAX_UNCOMMITTED_BYTES
                && (uncommittedRecords == 0 || engine.untoldAnswers() <= MAX_UNTOLD_ANSWERS);
    }

    /** Whether the engine ran out of time. It goes on at once, or the gap between records would limit its rate. */
    boolean isBehind() {
        return engine.isBehind();
    }

    /** No whole turn may be taken before this. */
    long allowedNanos() {
        return pacing.nextRecordNanos(uncommittedRecords);
    }

    /** No {@link #relay} may come before this. */
    long relayAllowedNanos() {
        if (!hasRoom()) {
            return Long.MAX_VALUE;
        }
        return isBehind() ? 0 : pacing.nextFramesNanos();
    }

    /** When a whole turn has something to do, if no input arrives. */
    long wantedNanos() {
        return stirred || !inbox.isEmpty() ? 0 : engine.nextTurnNanos();
    }

    /** When {@link #take} or {@link #answer} is next due. */
    long dueNanos() {
        long turnNanos = isBehind() ? 0 : Math.max(allowedNanos(), wantedNanos());
        return hasRoom() ? Math.min(gatheredAtNanos(), turnNanos) : gatheredAtNanos();
    }

    void take(Function<Turn, Appender> log) {
        long began = nowNanos();
        pacing.received(began, inbox.runBatch(engine));
        Turn turn = engine.turn(nowNanos());
        sendFrames(turn);
        ByteString record = turn.record();
        if (record != null) {
            append(log.apply(turn), new Appended(turn, record.size(), nowNanos()));
            pacing.logged(began);
        }
        stirred = runAll(afterBatch);
        worked(began);
    }

    /** Passes messages on between two whole turns, so that the gap between records delays nothing else. */
    void relay() {
        long began = nowNanos();
        pacing.received(began, inbox.runBatch(engine));
        sendFrames(engine.fire(nowNanos()));
        stirred |= runAll(afterBatch);
        worked(began);
    }

    /** See {@link Engine#pass}. */
    int pass(byte[] frame, int offset) {
        int nextHop = engine.pass(frame, offset, nowNanos());
        if (nextHop >= 0) {
            tally.framesSent.increment();
        }
        return nextHop;
    }

    /** Sends the answers that are due. Returns whether a record had committed. */
    boolean answer() {
        boolean any = false;
        for (Appended appended; (appended = committed.poll()) != null; any = true) {
            uncommittedRecords--;
            long tookNanos = nowNanos() - appended.atNanos();
            fastestCommitNanos = Math.min(fastestCommitNanos, tookNanos);
            backedUp = uncommittedBytes >= BACKED_UP_BYTES && tookNanos - fastestCommitNanos >= BACKED_UP_NANOS;
            uncommittedBytes -= appended.bytes();
            pacing.committed(tookNanos);
            tally.commitNanos.add(tookNanos);
            appended.turn().onCommit();
        }
        runAll(afterBatch);
        if (gatheredAtNanos() <= nowNanos()) {
            // Those that are nearly due go along. If all did, puts' answers would queue behind a thousand readers'.
            for (long dueNanos = nowNanos() + gatheringNanos() / 8; gatheredAtNanos() <= dueNanos; ) {
                afterGathering.remove().action().run();
            }
        }
        stirred |= any;
        return any;
    }

    private void worked(long sinceNanos) {
        long tookNanos = nowNanos() - sinceNanos;
        tally.turnNanos.add(tookNanos);
        pacing.worked(tookNanos);
    }

    private void sendFrames(Turn turn) {
        turn.frames().forEach(send);
        tally.framesSent.add(turn.frames().size());
    }

    private void append(Appender group, Appended appended) {
        uncommittedRecords++;
        uncommittedBytes += appended.bytes();
        tally.records.increment();
        tally.recordBytes.add(appended.bytes());
        group.append(term, records.apply(appended.turn()), saved -> {
            if (saved) {
                committed.add(appended);
            }
            onOutcome.completed(saved);
        });
    }

    private static boolean runAll(Queue<Runnable> actions) {
        boolean any = false;
        for (Runnable action; (action = actions.poll()) != null; any = true) {
            action.run();
        }
        return any;
    }
}
