package dev.tidelock.sim.cluster;

import static java.util.Objects.requireNonNull;

import dev.tidelock.engine.Engine;
import dev.tidelock.engine.Turn;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** One term of a shard: the real engine, hosted over a model of the log. */
final class Leadership {
    private final Shard shard;
    private final Clock clock;
    private final SplittableRandom random;
    private final Engine engine;
    private final Pipe commits;
    private final Deque<Turn> uncommitted = new ArrayDeque<>();
    private final Deque<Runnable> inbox = new ArrayDeque<>();
    private final List<Runnable> onEnd = new ArrayList<>();
    private long wakeNanos = Long.MAX_VALUE;
    private long pausedUntilNanos;
    private boolean deposed;
    private boolean ended;

    Leadership(Shard shard, Clock clock, SplittableRandom random, Engine engine) {
        this.shard = shard;
        this.clock = clock;
        this.random = random;
        this.engine = engine;
        this.commits = new Pipe(clock, random, (1 + random.nextLong(12)) * Clock.MILLISECOND);
        wakeAt(clock.nanos());
    }

    Map<String, Long> counters() {
        return engine.admin().counters();
    }

    boolean hasEnded() {
        return ended;
    }

    void onEnd(Runnable work) {
        onEnd.add(work);
    }

    void input(Consumer<Engine> input) {
        inbox.add(() -> input.accept(engine));
        wakeAt(clock.nanos() + (random.nextBoolean() ? 0 : random.nextLong(Clock.MILLISECOND)));
    }

    void pause(long durationNanos) {
        pausedUntilNanos = clock.nanos() + durationNanos;
    }

    /** Another term begins. Some of the records in flight made it into the log, and this leader hears of none. */
    void depose() {
        deposed = true;
        for (int surviving = random.nextInt(uncommitted.size() + 1); surviving > 0; surviving--) {
            shard.apply(requireNonNull(uncommitted.remove().record()));
        }
    }

    void end() {
        ended = true;
        onEnd.forEach(Runnable::run);
    }

    private void commitNext() {
        if (!deposed) {
            Turn turn = uncommitted.remove();
            shard.apply(requireNonNull(turn.record()));
            input(_ -> turn.onCommit());
        }
    }

    private void wakeAt(long nanos) {
        long dueNanos = Math.max(nanos, pausedUntilNanos);
        if (dueNanos < wakeNanos) {
            wakeNanos = dueNanos;
            clock.at(dueNanos, () -> {
                if (wakeNanos == dueNanos && !ended) {
                    wakeNanos = Long.MAX_VALUE;
                    takeTurn();
                }
            });
        }
    }

    private void takeTurn() {
        if (clock.nanos() < pausedUntilNanos) {
            wakeAt(pausedUntilNanos);
            return;
        }
        while (!inbox.isEmpty()) {
            inbox.remove().run();
        }
        Turn turn = engine.turn(clock.nanos());
        turn.frames().forEach(shard::send);
        if (turn.record() != null) {
            uncommitted.add(turn);
            commits.send(this::commitNext);
        }
        wakeAt(Math.max(engine.nextTurnNanos(), clock.nanos() + Clock.MILLISECOND / 10));
    }
}
