package dev.tidelock.engine.history;

import dev.tidelock.engine.part.LivePart;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.HistoryStore;
import dev.tidelock.engine.store.Stage;
import dev.tidelock.engine.turn.Chore;
import dev.tidelock.model.Recording;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Drops a history's blocks when their time is over. Its clock counts only what leaders have measured and logged, so no time of day makes a step go early.
 * A failover, a move or a change makes it late by at most a tick, and the time without a leader.
 */
final class Retention {
    private static final int TICKS_KEPT = 32;
    private static final long SHORTEST_TICK_MILLIS = 20;
    private static final long LONGEST_TICK_MILLIS = 60_000;

    private final LivePart part;
    private final HistoryStore store;
    private final Consumer<Effect.OnHistory> write;
    private final Runnable onTick;
    private Chore tick;
    private long originNanos;
    private boolean isStarted;

    Retention(LivePart part, Consumer<Effect.OnHistory> write, Runnable onTick) {
        this.part = part;
        this.store = part.store.history();
        this.write = write;
        this.onTick = onTick;
        this.tick = newTick();
    }

    /** A part that records nothing, or has ended, goes by what it was last told. */
    long keepMillis() {
        Recording recording = part.store.part().settings().history();
        long toldMillis = store.clock().keepMillis();
        return recording == null || (hasEnded() && toldMillis > 0) ? toldMillis : recording.keepMs();
    }

    /** See {@link dev.tidelock.engine.Admin#keepHistory}. */
    void keep(long millis) {
        if (hasEnded() && !store.isEmpty()) {
            write.accept(new Effect.KeepSteps(millis));
            tick = newTick();
            watch();
        }
    }

    private Chore newTick() {
        long tickMillis = Math.clamp(keepMillis() / TICKS_KEPT, SHORTEST_TICK_MILLIS, LONGEST_TICK_MILLIS);
        return new Chore(part.context.timers.afterMillis(tickMillis), this::tick);
    }

    private boolean hasEnded() {
        return part.store.stage() == Stage.DISCARDED && !part.isGone();
    }

    /** The clock, which starts with the first call. Only in a turn, since the time is known only there. */
    long nanos() {
        if (!isStarted) {
            isStarted = true;
            originNanos = part.context.nowNanos - store.clock().nanos();
        }
        return part.context.nowNanos - originNanos;
    }

    /** A block goes as a whole, so it spans no more than this. */
    long longestBlockNanos() {
        return TimeUnit.MILLISECONDS.toNanos(keepMillis()) / TICKS_KEPT;
    }

    /** The history has steps. */
    void watch() {
        if (!tick.isQueued()) {
            tick.schedule();
            if (store.clock().keepMillis() != keepMillis()) {
                write.accept(new Effect.HistoryClock(store.clock().nanos(), keepMillis()));
            }
        }
    }

    /** The blocks of a part that stands still may be on their way to its successor. */
    boolean mayDrop() {
        return part.isRunning() || hasEnded();
    }

    private void tick() {
        if (part.isGone() || store.isEmpty()) {
            // Nothing logs the clock from here on, so it must not run: a later leader could not go on from what it
            // shows.
            isStarted = false;
            return;
        }
        tick.schedule();
        long nanos = nanos();
        write.accept(new Effect.HistoryClock(nanos, keepMillis()));
        if (mayDrop() && store.blocks().stream().anyMatch(block -> block.isDueAt(nanos))) {
            write.accept(new Effect.ExpireSteps());
        }
        onTick.run();
    }
}
