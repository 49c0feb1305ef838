package dev.tidelock.sim.cluster;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import dev.tidelock.engine.Admin;
import dev.tidelock.engine.Engine;
import dev.tidelock.engine.Host;
import dev.tidelock.engine.PartReport;
import dev.tidelock.engine.Turn;
import dev.tidelock.engine.link.Links;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One term of a shard: the real engine, hosted over a model of the log. */
final class Leadership {
    private static final int TURNS_FOR_EACH_RELAY = 3;
    private static final int FRAMES_FOR_EACH_BUSY_ONE = 8;
    private static final int TURNS_BETWEEN_COMPARISONS = 50;

    private final Shard shard;
    private final Map<Long, PartReport> sampled = new TreeMap<>();
    private final World world;
    private final Clock clock;
    private final SplittableRandom random;
    private final Engine engine;
    private final Pipe commits;
    private final Machine machine;
    private final Deque<Turn> uncommitted = new ArrayDeque<>();
    private final Deque<Runnable> inbox = new ArrayDeque<>();
    private final List<Runnable> onEnd = new ArrayList<>();
    private List<Runnable> awaitingRecord = new ArrayList<>();
    private long fellNanos = Long.MAX_VALUE;
    private long wakeNanos = Long.MAX_VALUE;
    private long pausedUntilNanos;
    private @Nullable List<Runnable> heldCommits;
    private boolean deposed;
    private boolean ended;

    Leadership(Shard shard, World world, SplittableRandom random, Engine engine) {
        this.shard = shard;
        this.world = world;
        this.clock = world.clock;
        this.random = random;
        this.engine = engine;
        this.commits = world.pace.pipe(clock, random, 12);
        // One machine in four is so slow that turns run out of time, and one in eight makes every search aside.
        long turnNanos = !world.pace.steady() && random.nextInt(8) == 0 ? 0 : Host.NONE.turnNanos();
        long slowestNanos = !world.pace.steady() && random.nextInt(4) == 0 ? 3 * Clock.MILLISECOND : 1000;
        this.machine = new Machine(clock::nanos, () -> random.nextLong(slowestNanos), turnNanos, this::runAside);
        machine.chunks = world.disk.connect(answer -> input(_ -> answer.run()));
        machine.streamBytes = shard.id % 4 == 3 ? machine.streamBytes : 1;
        machine.pieceBytes = world.pieceBytes;
        // Those also keep having to wait for their logs.
        machine.sliceBytes = turnNanos == 0 ? 4 : machine.sliceBytes;
        engine.attach(machine);
        wakeAt(clock.nanos());
    }

    Map<String, Long> counters() {
        return engine.admin().counters();
    }

    long commitNanos() {
        return commits.longestNanos();
    }

    boolean hasEnded() {
        return ended;
    }

    boolean isInOffice() {
        return !deposed;
    }

    long fellNanos() {
        return fellNanos;
    }

    /** Runs the work once the leader has heard that its next record is committed. */
    void afterNextRecord(Runnable work) {
        awaitingRecord.add(work);
    }

    void onEnd(Runnable work) {
        if (ended) {
            work.run();
        } else {
            onEnd.add(work);
        }
    }

    void input(Consumer<Engine> input) {
        inbox.add(() -> input.accept(engine));
        wakeAt(clock.nanos() + (random.nextBoolean() ? 0 : random.nextLong(Clock.MILLISECOND)));
    }

    void receive(int from, ByteString frame) {
        machine.heard(from);
        pass(() -> Moments.ofFrame(shard.id, frame, false));
        // A host whose engine is busy does not try to pass a frame.
        boolean free = !ended && clock.nanos() >= pausedUntilNanos && random.nextInt(FRAMES_FOR_EACH_BUSY_ONE) > 0;
        byte[] bytes = frame.toByteArray();
        int nextHop = free ? engine.pass(bytes, 0, clock.nanos()) : Links.NOT_PASSED;
        if (nextHop == Links.NOT_PASSED) {
            input(_ -> engine.receive(frame));
        } else {
            send(new Turn.Frame(nextHop, ByteString.copyFrom(bytes)));
        }
    }

    void pause(long durationNanos) {
        pausedUntilNanos = clock.nanos() + durationNanos;
    }

    /** The leader goes on talking, but nothing new commits for a while. */
    void stallLog(long durationNanos) {
        commits.stall(durationNanos);
    }

    /** Nothing commits until the result is run. */
    Runnable holdCommits() {
        List<Runnable> held = new ArrayList<>();
        heldCommits = held;
        return () -> {
            heldCommits = null;
            held.forEach(Runnable::run);
        };
    }

    /** Ends the term with its whole cluster, so that no record in flight survives. */
    void vanish(long gapNanos) {
        fall(0, gapNanos, 0);
    }

    /** Ends the term. The leader runs on for {@code lingerNanos}, and the next starts after {@code gapNanos}. */
    void fall(long lingerNanos, long gapNanos) {
        fall(lingerNanos, gapNanos, random.nextInt(uncommitted.size() + 1));
    }

    /** So many of the records in flight make it into the log, and this leader hears of none. */
    private void fall(long lingerNanos, long gapNanos, int surviving) {
        deposed = true;
        fellNanos = clock.nanos();
        uncommitted.stream().limit(surviving).forEach(turn -> shard.apply(requireNonNull(turn.record())));
        shard.electAfter(gapNanos);
        if (lingerNanos == 0) {
            end();
        } else {
            clock.after(lingerNanos, this::end);
        }
    }

    private void runAside(Host.Job job) {
        clock.after(random.nextLong(5 * Clock.MILLISECOND), () -> {
            job.run(_ -> ended);
            input(_ -> job.finish());
        });
    }

    private void end() {
        ended = true;
        onEnd.forEach(Runnable::run);
    }

    private void pass(Supplier<Set<String>> moments) {
        pass(moments, () -> random.nextInt(uncommitted.size() + 1));
    }

    private void pass(Supplier<Set<String>> moments, Supplier<Integer> surviving) {
        if (!deposed) {
            world.tripwire
                    .trips(moments)
                    .ifPresent(
                            lingerNanos -> fall(lingerNanos, random.nextLong(30 * Clock.MILLISECOND), surviving.get()));
        }
    }

    private void whenReplicated(Runnable commit) {
        commits.send(() -> {
            if (heldCommits == null) {
                commit.run();
            } else {
                heldCommits.add(commit);
            }
        });
    }

    private void commitNext(List<Runnable> then) {
        if (!deposed) {
            Turn turn = uncommitted.remove();
            ByteString record = requireNonNull(turn.record());
            shard.applyOwn(turn);
            input(_ -> {
                turn.onCommit();
                then.forEach(Runnable::run);
                pass(() -> Moments.ofRecord(record, Moments.Fate.SAVED));
            });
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
        while (!inbox.isEmpty() && !ended) {
            inbox.remove().run();
        }
        if (!ended) {
            perform(
                    world.pace.steady() || random.nextInt(TURNS_FOR_EACH_RELAY) > 0
                            ? engine.turn(clock.nanos())
                            : random.nextBoolean() ? engine.fire(clock.nanos()) : engine.relay(clock.nanos()));
            wakeAt(Math.max(engine.nextTurnNanos(), clock.nanos() + Clock.MILLISECOND / 10));
        }
    }

    private void perform(Turn turn) {
        ByteString record = turn.record();
        if (record != null) {
            uncommitted.add(turn);
            List<Runnable> then = awaitingRecord;
            awaitingRecord = new ArrayList<>();
            whenReplicated(() -> commitNext(then));
            pass(() -> Moments.ofRecord(record, Moments.Fate.LOST), () -> random.nextInt(uncommitted.size()));
            pass(() -> Moments.ofRecord(record, Moments.Fate.SAVED_UNHEARD), uncommitted::size);
            if (random.nextInt(TURNS_BETWEEN_COMPARISONS) == 0) {
                if (!defersShares()) {
                    engine.admin().report().forEach(this::compareWithFollower);
                }
                compareSample();
            }
        }
        turn.frames().forEach(this::send);
    }

    private void send(Turn.Frame frame) {
        if (!ended) {
            world.network.send(shard.id, frame);
            pass(() -> Moments.ofFrame(shard.id, frame.bytes(), true));
        }
    }

    /** Its state is then ahead of all that it has logged. */
    private boolean defersShares() {
        Map<String, Long> counts = counters();
        return counts.getOrDefault("deferred_shares", 0L)
                > counts.getOrDefault("skipped_shares", 0L) + counts.getOrDefault("late_shares", 0L);
    }

    private void compareSample() {
        Admin.Sample sample;
        do {
            sample = engine.admin().sample();
            sample.gone().forEach(sampled::remove);
            sample.parts().forEach(part -> sampled.put(part.deployment(), part));
        } while (!sample.last());
        List<PartReport> actual = engine.admin().report();
        boolean atLimit = actual.stream()
                .flatMap(part -> part.ends().stream())
                .anyMatch(end -> end.overLimit() || end.storageLimit() != null || end.closedToNewClients() != null);
        if (!atLimit && !sampled.equals(Maps.uniqueIndex(actual, PartReport::deployment))) {
            throw new AssertionError("monitoring shows " + sampled + ", but the shard has " + actual);
        }
    }

    private void compareWithFollower(PartReport part) {
        Comparison comparison = new Comparison(engine.admin(), part, world);
        whenReplicated(() -> {
            if (!deposed) {
                comparison.readFollower(world.auditor.saved(shard.id));
            }
        });
    }
}
