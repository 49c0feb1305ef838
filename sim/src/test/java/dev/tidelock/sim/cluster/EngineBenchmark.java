package dev.tidelock.sim.cluster;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import dev.tidelock.compiler.Plan;
import dev.tidelock.engine.Caller;
import dev.tidelock.engine.Engine;
import dev.tidelock.engine.PartMemory;
import dev.tidelock.engine.Problem;
import dev.tidelock.engine.Session;
import dev.tidelock.engine.ShardState;
import dev.tidelock.engine.Turn;
import dev.tidelock.engine.shard.CommittedState;
import dev.tidelock.model.Operation;
import dev.tidelock.model.Part;
import dev.tidelock.model.Value;
import dev.tidelock.treo.Treo;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What a put costs real engines on one thread, with no network, disk or Raft. {@code benchmarks/engine} runs it. Each tick, some writers
 * send a batch each, and each shard takes a turn and saves it.
 */
final class EngineBenchmark {
    private static final ThreadMXBean THREAD = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    private static final int LAPS = Integer.getInteger("laps", 20);
    private static final int CLIENTS = Integer.getInteger("clients", 1);
    private static final int WRITERS = Integer.getInteger("writers", 1);
    private static final int PUTS_IN_A_LAP = 50_000;
    private static final int OPEN_TAKES = 4096;
    private static final List<ByteString> ITEMS = IntStream.of(2, 6, 9, 14, 18, 21, 27, 30, 33)
            .mapToObj(tonnes -> "{\"tonnes\":%2d,\"pad\":\"%s\"}".formatted(tonnes, "x".repeat(490)))
            .map(ByteString::copyFromUtf8)
            .toList();

    private enum Phase {
        REQUESTS,
        TURNS,
        ANSWERS,
        OWN_COPY,
        FOLLOWER
    }

    private record Cost(long nanos, long bytes) {
        Cost plus(Cost other) {
            return new Cost(nanos + other.nanos, bytes + other.bytes);
        }
    }

    private record Copies(Engine engine, ShardState own, ShardState follower) {}

    private record Lap(long nanos, String report) {}

    private final Map<Integer, Copies> shards = new TreeMap<>();
    private final List<Peer> peers = new ArrayList<>();
    private final Map<Phase, Cost> costs = new EnumMap<>(Phase.class);
    private final SplittableRandom random = new SplittableRandom(1);
    private long nowNanos;
    private long loggedBytes;
    private long sentBytes;

    private EngineBenchmark(Plan plan) {
        for (Part part : plan.parts()) {
            ShardState own = CommittedState.empty(part.shard());
            Engine engine = own.lead(1, 0, PartMemory.ENDLESS);
            engine.admin().install(part, List.of(), () -> {});
            shards.put(part.shard(), new Copies(engine, own, CommittedState.empty(part.shard())));
        }
        IntStream.range(0, 100).forEach(_ -> tick());
        new TreeMap<>(plan.portShards())
                .forEach((port, shard) -> IntStream.range(0, CLIENTS)
                        .forEach(client -> peers.add(new Peer(engine(shard), port, client))));
        IntStream.range(0, 100).forEach(_ -> tick());
    }

    /** The arguments are a connector's file, the puts in a batch, and a placement such as {@code "a=0 b=1"}. */
    public static void main(String[] arguments) {
        Path file = Path.of(arguments[0]).toAbsolutePath();
        var connector = Treo.compile(file, List.of(requireNonNull(file.getParent())), Map.of());
        var benchmark = new EngineBenchmark(
                Scenario.placed(connector, Lockstep.parse(arguments[2])).plan());
        List<Lap> laps = new ArrayList<>();
        for (int lap = 0; lap < LAPS; lap++) {
            laps.add(benchmark.lap(Integer.parseInt(arguments[1])));
        }
        List<Lap> warm = laps.subList(LAPS * 2 / 3, LAPS);
        warm.sort(Comparator.comparingLong(Lap::nanos));
        System.out.println(warm.get(warm.size() / 2).report());
    }

    private Lap lap(int batch) {
        List<Peer> writers =
                peers.stream().filter(peer -> peer.operation == Operation.PUT).toList();
        long stepsBefore = count("steps");
        long inRunsBefore = count("steps_in_runs");
        costs.clear();
        loggedBytes = 0;
        sentBytes = 0;
        int puts = 0;
        for (; puts < PUTS_IN_A_LAP; puts += batch) {
            List<Value> items = random.ints(batch, 0, ITEMS.size())
                    .mapToObj(index -> Value.copyOf(ITEMS.get(index), false))
                    .toList();
            // A server hashes them before they reach the engine.
            items.forEach(Value::fingerprint);
            Peer writer = writers.get(random.nextInt(writers.size()));
            measure(Phase.REQUESTS, () -> writer.put(items));
            if (puts / batch % WRITERS == 0) {
                tick();
            }
        }
        while (writers.stream().anyMatch(writer -> writer.completed < writer.sent)) {
            tick();
        }
        double each = 1.0 / puts;
        StringBuilder report = new StringBuilder("a put: %.2f steps (%.2f in runs), %.0f B logged, %.0f B sent"
                .formatted(
                        each * (count("steps") - stepsBefore),
                        each * (count("steps_in_runs") - inRunsBefore),
                        each * loggedBytes,
                        each * sentBytes));
        costs.forEach((phase, cost) -> report.append("; %s %.0f ns %.0f B"
                .formatted(phase.name().toLowerCase(Locale.ROOT), each * cost.nanos(), each * cost.bytes())));
        return new Lap(costs.values().stream().mapToLong(Cost::nanos).sum(), report.toString());
    }

    private void tick() {
        nowNanos += Clock.MILLISECOND;
        measure(Phase.REQUESTS, () -> peers.forEach(Peer::keepUp));
        List<Turn.Frame> frames = new ArrayList<>();
        for (Copies shard : shards.values()) {
            Turn[] taken = new Turn[1];
            measure(Phase.TURNS, () -> taken[0] = shard.engine().turn(nowNanos));
            Turn turn = taken[0];
            frames.addAll(turn.frames());
            ByteString record = turn.record();
            if (record != null) {
                loggedBytes += record.size();
                measure(Phase.ANSWERS, turn::onCommit);
                measure(Phase.OWN_COPY, () -> shard.own().applyOwn(turn));
                measure(Phase.FOLLOWER, () -> shard.follower().apply(record));
            }
        }
        for (Turn.Frame frame : frames) {
            sentBytes += frame.bytes().size();
            measure(Phase.TURNS, () -> engine(frame.shard()).receive(frame.bytes()));
        }
    }

    private void measure(Phase phase, Runnable work) {
        long bytes = THREAD.getCurrentThreadAllocatedBytes();
        long nanos = THREAD.getCurrentThreadCpuTime();
        work.run();
        nanos = THREAD.getCurrentThreadCpuTime() - nanos;
        bytes = THREAD.getCurrentThreadAllocatedBytes() - bytes;
        costs.merge(phase, new Cost(nanos, bytes), Cost::plus);
    }

    private Engine engine(int shard) {
        return requireNonNull(shards.get(shard)).engine();
    }

    private long count(String counter) {
        return shards.values().stream()
                .mapToLong(shard -> shard.engine().admin().counters().getOrDefault(counter, 0L))
                .sum();
    }

    /** A port's client. Anything but a completion ends the benchmark. */
    private static final class Peer implements Caller {
        private final Session session;
        private @Nullable Operation operation;
        private long sent;
        private long completed;
        private long done;

        Peer(Engine engine, String port, int number) {
            session = engine.open(World.NAME, port, "client" + number, false, this);
        }

        void put(List<Value> items) {
            session.putAll(sent + 1, items, Session.NO_TIMEOUT);
            sent += items.size();
        }

        void keepUp() {
            if (done < completed) {
                done = completed;
                session.done(done);
            }
            if (operation == Operation.TAKE && sent - completed < OPEN_TAKES) {
                session.takeAll(sent + 1, (int) (completed + OPEN_TAKES - sent), Session.NO_TIMEOUT);
                sent = completed + OPEN_TAKES;
            }
        }

        @Override
        public void opened(Operation opened, long nextSeq, long doneSeq) {
            operation = opened;
        }

        @Override
        public void completed(long seq, long step, boolean negotiated, @Nullable Value value) {
            completed++;
        }

        @Override
        public void refused(long seq, String reason) {
            throw new AssertionError(reason);
        }

        @Override
        public void unknown(long seq, String reason) {
            throw new AssertionError(reason);
        }

        @Override
        public void rejected(long seq, Problem problem, String message) {
            throw new AssertionError(message);
        }

        @Override
        public void doneSaved(long seq) {}

        @Override
        public void failed(Problem problem, String message) {
            throw new AssertionError(message);
        }
    }
}
