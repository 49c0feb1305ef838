package dev.tidelock.sim.cluster;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import dev.tidelock.compiler.Plan;
import dev.tidelock.engine.Chunk;
import dev.tidelock.engine.Engine;
import dev.tidelock.engine.PartMemory;
import dev.tidelock.engine.ShardState;
import dev.tidelock.engine.SpillSpace;
import dev.tidelock.engine.Turn;
import dev.tidelock.engine.shard.CommittedState;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.RecordWriter;
import dev.tidelock.model.Connector;
import dev.tidelock.model.Operation;
import dev.tidelock.model.Part;
import dev.tidelock.model.Settings;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Real engines for scripted tests. A frame and a commit each take one tick of a millisecond, and nothing is random. */
final class Lockstep {
    private Plan plan;
    private final Map<String, Integer> portShards;
    private final Map<Integer, ShardState> logs = new TreeMap<>();
    /** The engines to which frames and clients go. */
    private final Map<Integer, Host> hosts = new TreeMap<>();

    /** For the terms to come. */
    PartMemory partMemory = PartMemory.ENDLESS;

    /** For the restarts to come. */
    SpillSpace spillSpace = SpillSpace.NONE;

    final Set<Integer> haltedShards = new HashSet<>();

    final ChunkFiles chunks = new ChunkFiles();

    /** If it is set, each later leader's clock has a random origin and rate. */
    @Nullable
    SplittableRandom clocks;

    private long terms;
    private long millis;
    private long loggedBytes;
    private int largestRecordBytes;
    private int largestFrameBytes;
    private long largestBurstBytes;

    private record Posted(Turn.Frame frame, long dueMillis) {}

    private record Unsaved(Turn turn, long dueMillis) {}

    /** One engine. */
    final class Host {
        final Engine engine;
        /** It takes no turns, as if its process were stopped. */
        boolean paused;
        /** Its log saves nothing. */
        boolean stalled;

        /** How many ticks its log takes to save a record, beyond the usual one. */
        int saveMillis;

        /** Its frames are kept back. */
        boolean delayed;

        /** The frames that it makes are lost. */
        boolean unheard;

        /** How many ticks its frames take, beyond the usual one. */
        int distance;

        /** How far the processor's clock moves each time that it is read. */
        long nanosPerReading;

        /** How much too fast its clock runs. */
        long driftPerMillion = clocks == null ? 0 : clocks.nextInt(-500, 500);

        private final long originNanos = clocks == null ? 0 : clocks.nextLong() / 8;

        /** Runs each of its turns and each reading of a frame, so that a test can measure them. */
        Consumer<Runnable> meter = Runnable::run;

        Consumer<Turn> onTurn = _ -> {};

        /** Its jobs run only when a test says so. */
        boolean jobsHeld;

        private final Deque<dev.tidelock.engine.Host.Job> jobs = new ArrayDeque<>();

        final Machine machine = new Machine(
                () -> millis * Clock.MILLISECOND, () -> nanosPerReading, Machine.NONE.turnNanos(), jobs::add);
        private final int shard;
        private final ShardState log;
        private final Map<Integer, Deque<Posted>> outboxes = new TreeMap<>();

        /** What frames to some shards take on top of {@link #distance}. */
        private final Map<Integer, Integer> detours = new TreeMap<>();

        private final Deque<Unsaved> uncommitted = new ArrayDeque<>();
        private boolean deposed;
        long receivedBytes;

        private Host(int shard) {
            this.shard = shard;
            this.log = requireNonNull(logs.get(shard));
            this.engine = log.lead(++terms, nowNanos(), partMemory, _ -> haltedShards.contains(shard));
            engine.attach(machine);
        }

        long count(String counter) {
            return requireNonNull(engine.admin().counters().get(counter));
        }

        void runJobs() {
            while (!jobs.isEmpty()) {
                jobs.peek().run(_ -> false);
                jobs.remove().finish();
            }
        }

        long nowNanos() {
            return originNanos + millis * (Clock.MILLISECOND + driftPerMillion);
        }

        private void takeTurn() {
            while (!uncommitted.isEmpty()
                    && !deposed
                    && !stalled
                    && uncommitted.element().dueMillis() <= millis) {
                Turn saved = uncommitted.remove().turn();
                ByteString record = requireNonNull(saved.record());
                loggedBytes += record.size();
                largestRecordBytes = Math.max(largestRecordBytes, record.size());
                log.noteTime(nowNanos());
                log.apply(record);
                saved.onCommit();
            }
            if (!jobsHeld) {
                runJobs();
            }
            Turn turn = engine.turn(nowNanos());
            onTurn.accept(turn);
            if (turn.record() != null) {
                uncommitted.add(new Unsaved(turn, millis + saveMillis));
            }
            for (Turn.Frame frame : unheard ? List.<Turn.Frame>of() : turn.frames()) {
                outboxes.computeIfAbsent(frame.shard(), _ -> new ArrayDeque<>())
                        .add(new Posted(frame, millis + distance + detours.getOrDefault(frame.shard(), 0)));
            }
            largestBurstBytes = Math.max(
                    largestBurstBytes,
                    turn.frames().stream()
                            .mapToLong(frame -> frame.bytes().size())
                            .sum());
        }

        private void send() {
            outboxes.values().forEach(this::send);
        }

        private void send(Deque<Posted> outbox) {
            while (!delayed && !outbox.isEmpty() && outbox.element().dueMillis() <= millis) {
                Turn.Frame frame = outbox.remove().frame();
                largestFrameBytes = Math.max(largestFrameBytes, frame.bytes().size());
                Host receiver = host(frame.shard());
                receiver.machine.heard(shard);
                receiver.receivedBytes += frame.bytes().size();
                receiver.meter.accept(() -> receiver.engine.receive(frame.bytes()));
            }
        }
    }

    /**
     * Deploys a connector, and lets its trees grow.
     *
     * @param placement such as {@code "a=0 b=1"}
     */
    Lockstep(String definition, String placement) {
        this(Scenario.compile(definition), parse(placement));
    }

    Lockstep(Connector connector, Map<String, Integer> shards) {
        this(Scenario.placed(connector, shards).plan(), UnaryOperator.identity());
    }

    Lockstep(Plan plan) {
        this(plan, UnaryOperator.identity());
    }

    static Lockstep withPatience(long millis, String definition, String placement) {
        return new Lockstep(
                Scenario.placed(Scenario.compile(definition), parse(placement))
                        .withPatience(millis)
                        .plan(),
                UnaryOperator.identity());
    }

    static Lockstep of(Connector connector, String placement, Settings settings) {
        return new Lockstep(
                Scenario.placed(connector, parse(placement)).plan().with(settings), UnaryOperator.identity());
    }

    /** As release 0.1 stored it. */
    static Lockstep withoutSavingPorts(String definition, String placement) {
        return new Lockstep(
                Scenario.placed(Scenario.compile(definition), parse(placement)).plan(),
                part -> new Part(
                        part.connector(), part.deployment(), part.shard(), part.fragments(), part.buffers(), null));
    }

    private Lockstep(Plan plan, UnaryOperator<Part> asStored) {
        this.plan = plan;
        this.portShards = new TreeMap<>(plan.portShards());
        for (Part part : plan.parts()) {
            logs.put(part.shard(), CommittedState.empty(part.shard(), SpillSpace.NONE, chunks));
            elect(part.shard());
            host(part.shard()).engine.admin().install(asStored.apply(part), List.of(), () -> {});
        }
        run(50);
    }

    /** Puts an empty part in place of the shard's own. Another connector keeps its links up meanwhile. */
    void installAfresh(int shard) {
        Part part = plan.parts().stream()
                .filter(each -> each.shard() == shard)
                .findFirst()
                .orElseThrow();
        var other =
                new Part("other", part.deployment() + 1, shard, part.fragments(), part.buffers(), part.savingPorts());
        host(shard).engine.admin().install(other, List.of(), () -> {});
        run(100);
        host(shard).engine.admin().remove(part.deployment(), () -> {});
        run(100);
        host(shard).engine.admin().install(part, List.of(), () -> {});
    }

    static Map<String, Integer> parse(String placement) {
        Map<String, Integer> shards = new TreeMap<>();
        if (!placement.isEmpty()) {
            Splitter.on(' ')
                    .withKeyValueSeparator('=')
                    .split(placement)
                    .forEach((node, shard) -> shards.put(node, Integer.valueOf(shard)));
        }
        return shards;
    }

    Host host(int shard) {
        return requireNonNull(hosts.get(shard));
    }

    /** Starts a shard that runs nothing. */
    Host addShard(int shard) {
        logs.put(shard, CommittedState.empty(shard, SpillSpace.NONE, chunks));
        elect(shard);
        return host(shard);
    }

    Set<Integer> shards() {
        return hosts.keySet();
    }

    /** Plans a change, of which nothing is done yet. */
    Change change(String definition, String placement) {
        return change(definition, placement, Settings.DEFAULT);
    }

    Change change(String definition, String placement, Settings settings) {
        Plan next = Scenario.placed(
                        Scenario.compile(definition),
                        parse(placement),
                        plan.parts().getFirst().deployment() + 1)
                .plan()
                .with(settings);
        next.parts().stream()
                .map(Part::shard)
                .filter(shard -> !hosts.containsKey(shard))
                .forEach(this::addShard);
        return new Change(this, plan, next);
    }

    /** Has clients go by that plan from now on. */
    void follow(Plan next) {
        plan = next;
        portShards.putAll(next.portShards());
    }

    /** Begins to move the first part. */
    void move(int target, Consumer<Boolean> arrived) {
        Part part = plan.parts().getFirst();
        host(target).engine.admin().mover().expect(part, 1, part.shard(), _ -> {});
        for (Part other : plan.parts().subList(1, plan.parts().size())) {
            host(other.shard())
                    .engine
                    .admin()
                    .mover()
                    .locate(part.deployment(), part.shard(), 0, part.shard(), target, () -> {});
        }
        run(5);
        host(part.shard()).engine.admin().mover().send(part.deployment(), target, arrived);
    }

    /** Has clients go to that shard from now on. */
    void movePorts(int target) {
        portShards.replaceAll((_, _) -> target);
    }

    /** Puts all shards so far apart, and lets what is on its way arrive. */
    void spread(int roundTripMillis) {
        hosts.values().forEach(host -> host.distance = roundTripMillis / 2);
        run(roundTripMillis);
    }

    /** Puts two shards' present leaders so far apart. */
    void spread(int one, int other, int roundTripMillis) {
        host(one).detours.put(other, roundTripMillis / 2);
        host(other).detours.put(one, roundTripMillis / 2);
    }

    Host hostOf(String port) {
        return host(shardOf(port));
    }

    int shardOf(String port) {
        return requireNonNull(portShards.get(port));
    }

    /** Starts a new term. The old leader stands still, and can never commit again. */
    void elect(int shard) {
        Host old = hosts.put(shard, new Host(shard));
        if (old != null) {
            old.deposed = true;
        }
    }

    /** Lets a deposed leader run in place of its successor. */
    void revive(int shard, Host deposed) {
        hosts.put(shard, deposed);
    }

    Service open(String port, String client) {
        return new Service(this, port, client, false);
    }

    Service open(String port) {
        return open(port, port + "-client");
    }

    /** After an undeploy. */
    Service openClosed(String port, Operation operation) {
        return new Service(this, port, operation, plan.parts().getFirst().deployment());
    }

    Service resume(String port, String client) {
        return new Service(this, port, client, true);
    }

    long millis() {
        return millis;
    }

    long loggedBytes() {
        return loggedBytes;
    }

    Set<Chunk> chunksOf(int shard) {
        return requireNonNull(logs.get(shard)).chunks();
    }

    /** Deletes the chunks that no log lists. */
    void sweep() {
        chunks.keepOnly(
                logs.values().stream().flatMap(log -> log.chunks().stream()).collect(Collectors.toSet()));
    }

    int largestRecordBytes() {
        return largestRecordBytes;
    }

    int largestFrameBytes() {
        return largestFrameBytes;
    }

    /** The most that one turn has sent. */
    long largestBurstBytes() {
        return largestBurstBytes;
    }

    /** Starts a new term on what a snapshot of the shard gives back, and returns the snapshot's size. */
    int restart(int shard) throws IOException {
        ByteString snapshot = snapshot(shard);
        restore(shard, snapshot);
        return snapshot.size();
    }

    ByteString snapshot(int shard) throws IOException {
        ByteString.Output snapshot = ByteString.newOutput();
        requireNonNull(logs.get(shard)).snapshot().writeTo(snapshot);
        return snapshot.toByteString();
    }

    /** Starts a new term after a record that a leader of another release wrote. */
    void electAfter(int shard, Effect... effects) {
        RecordWriter record = new RecordWriter();
        List.of(effects).forEach(record::write);
        requireNonNull(logs.get(shard)).apply(record.finish());
        elect(shard);
    }

    /** Starts a new term on that snapshot, however old it is. */
    void restore(int shard, ByteString snapshot) throws IOException {
        logs.put(shard, CommittedState.restore(snapshot.newInput(), spillSpace, chunks));
        elect(shard);
    }

    long count(String counter) {
        return hosts.values().stream().mapToLong(host -> host.count(counter)).sum();
    }

    void run(long ticks) {
        run(ticks, () -> {});
    }

    void run(long ticks, Runnable beforeEach) {
        for (long tick = 0; tick < ticks; tick++) {
            beforeEach.run();
            millis++;
            hosts.values().stream().filter(host -> !host.paused).forEach(host -> host.meter.accept(host::takeTurn));
            hosts.values().forEach(Host::send);
        }
    }

    /** Runs until the condition holds, which it must within the limit. */
    void runUntil(long limitMillis, BooleanSupplier condition) {
        for (long deadline = millis + limitMillis; !condition.getAsBoolean(); run(1)) {
            assertThat(millis).as("the time in milliseconds").isLessThan(deadline);
        }
    }
}
