package dev.tidelock.sim.cluster;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import dev.tidelock.compiler.Plan;
import dev.tidelock.compiler.Planner;
import dev.tidelock.compiler.ShardSlot;
import dev.tidelock.engine.Caller;
import dev.tidelock.engine.Engine;
import dev.tidelock.engine.Problem;
import dev.tidelock.engine.Session;
import dev.tidelock.engine.ShardState;
import dev.tidelock.engine.Turn;
import dev.tidelock.model.Connector;
import dev.tidelock.model.Operation;
import dev.tidelock.model.PlacementRule;
import dev.tidelock.model.Value;
import dev.tidelock.treo.Treo;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Measures both negotiations in simulated time, with fixed delays and no faults. Computing takes no time.
 *
 * <p>Run it from the repository's root.
 */
public final class Yardstick {
    private static final long MICROSECOND = 1000;
    private static final long SECOND = 1000 * Clock.MILLISECOND;
    private static final long CLIENT_NANOS = 100 * MICROSECOND;
    private static final int SECONDS = 5;
    private static final int TAKES = 4096;

    private static final String PHILOSOPHERS = """
            import reo.sync; import reo.syncdrain; import reo.fifo1;
            ring(sit[1..12], rise[1..12]) {
              { sync(sit[i], grab[i]) sync(sit[i], grab[i % 12 + 1]) | i : <1..12> }
              { sync(rise[i], drop[i]) sync(rise[i], drop[i % 12 + 1]) | i : <1..12> }
              { fifo1(grab[i], used[i]) syncdrain(used[i], drop[i]) | i : <1..12> }
              { fifo1(sit[i], eating[i]) syncdrain(eating[i], rise[i]) | i : <1..12> }
            }""";
    private static final String PAIRS = """
            import reo.xrouter; import reo.syncdrain;
            ring(sit[1..12]) {
              { xrouter(sit[i], left[i], right[i]) syncdrain(right[i], left[i % 12 + 1]) | i : <1..12> }
            }""";

    private record Case(String name, Connector connector, int shards, List<PlacementRule> rules, int window) {}

    private final Clock clock = new Clock();
    private final SplittableRandom random = new SplittableRandom(1);
    private final Map<Integer, Host> hosts = new HashMap<>();
    private final List<Long> waitsNanos = new ArrayList<>();
    private final Map<Long, Integer> stepUses = new HashMap<>();
    private final boolean threeSites;
    private boolean measuring;
    private long negotiatedPuts;
    private long frames;
    private int items;

    private Yardstick(boolean threeSites) {
        this.threeSites = threeSites;
    }

    public static void main(String[] args) {
        Connector funnel = Treo.compile(Path.of("examples/hard/funnel.treo"), List.of(), Map.of("n", "400"));
        Connector corridor = Treo.compile(Path.of("examples/hard/corridor.treo"), List.of(), Map.of());
        Connector philosophers = Treo.compileText("ring", PHILOSOPHERS, Map.of());
        Connector pairs = Treo.compileText("ring", PAIRS, Map.of());
        List<PlacementRule> seats = IntStream.rangeClosed(1, 12)
                .mapToObj(seat -> new PlacementRule("*[" + seat + "]", "s" + (seat - 1), null, false))
                .toList();
        List<Case> cases = List.of(
                new Case("funnel", funnel, 12, List.of(new PlacementRule("in[*]", null, null, true)), 1),
                new Case("corridor", corridor, 41, List.of(new PlacementRule("hop[*]", null, null, true)), 1),
                new Case("corridor", corridor, 41, List.of(new PlacementRule("hop[*]", null, null, true)), 512),
                new Case("philosophers", philosophers, 12, seats, 1),
                new Case("philosophers", philosophers, 12, seats, 64),
                new Case("pairs", pairs, 12, seats, 1),
                new Case("pairs", pairs, 12, seats, 64));
        for (Case measured : cases) {
            for (boolean threeSites : List.of(false, true)) {
                boolean wanted = args.length == 0 || List.of(args).contains(measured.name());
                if (wanted && !(threeSites && measured.name().equals("corridor"))) {
                    for (boolean textbook : List.of(true, false)) {
                        System.setProperty("tidelock.textbook", Boolean.toString(textbook));
                        System.out.printf(
                                "%s window=%d sites=%d %s: %s%n",
                                measured.name(),
                                measured.window(),
                                threeSites ? 3 : 1,
                                textbook ? "textbook" : "ours",
                                new Yardstick(threeSites).run(measured));
                    }
                }
            }
        }
    }

    private String run(Case measured) {
        List<ShardSlot> slots = IntStream.range(0, measured.shards())
                .mapToObj(id -> new ShardSlot(id, "s" + id, "m" + id, false, 0))
                .toList();
        Plan plan = Planner.plan(World.NAME, 1, measured.connector(), measured.rules(), slots);
        plan.parts().forEach(part -> {
            Host host = new Host(part.shard());
            hosts.put(part.shard(), host);
            host.input(0, () -> host.engine.admin().install(part, List.of(), () -> {}));
        });
        clock.runFor(SECOND);
        List<Load> writers = new ArrayList<>();
        for (Connector.Port port : measured.connector().ports()) {
            boolean writes = port.operation() == Operation.PUT;
            Load load =
                    new Load(port, requireNonNull(hosts.get(plan.portShards().get(port.name()))));
            load.start(writes ? measured.window() : TAKES);
            if (writes) {
                writers.add(load);
            }
        }
        clock.runFor(2 * SECOND);
        measuring = true;
        clock.runFor(SECONDS * SECOND);
        waitsNanos.sort(null);
        IntSummaryStatistics served =
                writers.stream().mapToInt(writer -> writer.served).summaryStatistics();
        return "steps/s=%d crossing-puts/s=%d p50=%.1f p99=%.1f fairness=%.2f frames/step=%.1f shards=%d"
                .formatted(
                        stepUses.size() / SECONDS,
                        negotiatedPuts / SECONDS,
                        waitsNanos.get(waitsNanos.size() / 2) / 1e6,
                        waitsNanos.get(waitsNanos.size() * 99 / 100) / 1e6,
                        (double) served.getMin() / served.getMax(),
                        (double) frames / stepUses.size(),
                        hosts.size());
    }

    /** One way. The three sites have round trips of 4, 10 and 12 ms, and the shards alternate between them. */
    private long linkNanos(int from, int to) {
        if (!threeSites || from % 3 == to % 3) {
            return 100 * MICROSECOND;
        }
        return new long[] {2, 5, 6}[from % 3 + to % 3 - 1] * Clock.MILLISECOND;
    }

    /** An fsync of 1 ms, after the round trip to the nearest other copy. */
    private long commitNanos(int shard) {
        long roundTripMicros = !threeSites ? 200 : shard % 3 == 2 ? 10_000 : 4000;
        return (1000 + roundTripMicros) * MICROSECOND;
    }

    private final class Host {
        final int shard;
        final Engine engine;
        final Deque<Runnable> inbox = new ArrayDeque<>();
        long wakeNanos = Long.MAX_VALUE;

        Host(int shard) {
            this.shard = shard;
            this.engine = ShardState.empty(shard).lead(1, 0);
        }

        void input(long delayNanos, Runnable input) {
            clock.after(delayNanos, () -> {
                inbox.add(input);
                wakeAt(clock.nanos() + (5 + random.nextLong(10)) * MICROSECOND);
            });
        }

        private void wakeAt(long dueNanos) {
            if (dueNanos < wakeNanos) {
                wakeNanos = dueNanos;
                clock.at(dueNanos, () -> {
                    if (wakeNanos == dueNanos) {
                        wakeNanos = Long.MAX_VALUE;
                        takeTurn();
                    }
                });
            }
        }

        private void takeTurn() {
            while (!inbox.isEmpty()) {
                inbox.remove().run();
            }
            Turn turn = engine.turn(clock.nanos());
            for (Turn.Frame frame : turn.frames()) {
                Host peer = requireNonNull(hosts.get(frame.shard()));
                frames += measuring ? 1 : 0;
                peer.input(linkNanos(shard, peer.shard), () -> peer.engine.receive(frame.bytes()));
            }
            if (turn.record() != null) {
                input(commitNanos(shard), turn::onCommit);
            }
            wakeAt(Math.max(engine.nextTurnNanos(), clock.nanos() + 10 * MICROSECOND));
        }
    }

    /** A client that always has the same number of operations outstanding. */
    private final class Load implements Caller {
        final Connector.Port port;
        final Host host;
        final Session session;
        final Deque<Long> sentNanos = new ArrayDeque<>();
        long sent;
        long answered;
        int served;

        Load(Connector.Port port, Host host) {
            this.port = port;
            this.host = host;
            this.session = host.engine.open(World.NAME, port.name(), "load", false, this);
        }

        void start(int window) {
            IntStream.range(0, window).forEach(_ -> send());
        }

        private void send() {
            long seq = ++sent;
            long done = answered;
            sentNanos.add(clock.nanos());
            host.input(2 * CLIENT_NANOS, () -> {
                if (seq % 64 == 0) {
                    session.done(done);
                }
                if (port.operation() == Operation.PUT) {
                    session.put(seq, Value.json(Integer.toString(++items)), Session.NO_TIMEOUT);
                } else {
                    session.take(seq, Session.NO_TIMEOUT);
                }
            });
        }

        @Override
        public void completed(long seq, long step, boolean negotiated, @Nullable Value value) {
            checkState(seq == ++answered, "%s was answered out of order", port);
            long waitNanos = clock.nanos() - sentNanos.remove();
            if (measuring && port.operation() == Operation.PUT) {
                served++;
                negotiatedPuts += negotiated ? 1 : 0;
                waitsNanos.add(waitNanos);
                stepUses.merge(step, 1, Integer::sum);
            }
            send();
        }

        @Override
        public void opened(Operation operation, long nextSeq, long done) {}

        @Override
        public void doneSaved(long seq) {}

        @Override
        public void refused(long seq, String reason) {
            throw new IllegalStateException(reason);
        }

        @Override
        public void unknown(long seq, String reason) {
            throw new IllegalStateException(reason);
        }

        @Override
        public void rejected(long seq, Problem problem, String message) {
            throw new IllegalStateException(message);
        }

        @Override
        public void failed(Problem problem, String message) {
            throw new IllegalStateException(message);
        }
    }
}
