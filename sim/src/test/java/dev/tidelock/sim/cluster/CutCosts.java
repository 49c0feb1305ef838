package dev.tidelock.sim.cluster;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.tidelock.engine.Caller;
import dev.tidelock.engine.Engine;
import dev.tidelock.engine.Problem;
import dev.tidelock.engine.Session;
import dev.tidelock.engine.Turn;
import dev.tidelock.engine.shard.CommittedState;
import dev.tidelock.model.Operation;
import dev.tidelock.model.Part;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Prints what steps across a cut cost in simulated time, messages and log, with processors of no limit. Shard n is at
 * site n % 3, and the round trips are 4, 10 and 12 ms. A commit takes the nearest round trip and 1 ms.
 */
final class CutCosts {
    private static final long MS = Clock.MILLISECOND;
    private static final long[][] ONE_WAY = {
        {MS / 10, 2 * MS, 5 * MS}, {2 * MS, MS / 10, 6 * MS}, {5 * MS, 6 * MS, MS / 10}
    };
    private static final long[] COMMIT = {5 * MS, 5 * MS, 11 * MS};
    private static final int SECONDS = 4;

    private final Clock clock = new Clock();
    private final SplittableRandom random = new SplittableRandom(1);
    private final Map<Integer, Server> servers = new HashMap<>();
    private final Scenario scenario;
    private final boolean pressed;
    private final List<Long> waits = new ArrayList<>();
    private final List<Long> deliveries = new ArrayList<>();
    private final Map<Value, Long> putNanos = new HashMap<>();
    private long items;
    private long frames;
    private long frameBytes;
    private long records;
    private long recordBytes;

    /** A pressed server logs on a fixed beat for its other connectors, and between records only passes frames. */
    private final class Server {
        final int site;
        final Engine engine;
        long nextRecordNanos;
        long wakeNanos = Long.MAX_VALUE;

        Server(Part part) {
            site = part.shard() % 3;
            engine = CommittedState.empty(part.shard()).lead(1, 0);
            engine.admin().install(part, List.of(), () -> {});
            wakeAt(0);
        }

        void input(Runnable work) {
            work.run();
            wakeAt(clock.nanos() + MS / 10);
        }

        private void wakeAt(long nanos) {
            if (nanos < wakeNanos) {
                wakeNanos = nanos;
                clock.at(nanos, () -> {
                    if (wakeNanos == nanos) {
                        wakeNanos = Long.MAX_VALUE;
                        takeTurn(nanos);
                    }
                });
            }
        }

        private void takeTurn(long now) {
            boolean mayLog = now >= nextRecordNanos;
            Turn turn = mayLog ? engine.turn(now) : pressed ? engine.relay(now) : engine.fire(now);
            ByteString record = turn.record();
            if (mayLog && pressed) {
                nextRecordNanos = now + Math.min(COMMIT[site], 10 * MS) + random.nextLong(MS / 2);
            } else if (record != null) {
                nextRecordNanos = now + Math.max(2 * MS, COMMIT[site] / 3);
            }
            if (record != null) {
                records++;
                recordBytes += record.size();
                clock.after(COMMIT[site], () -> input(turn::onCommit));
            }
            for (Turn.Frame frame : turn.frames()) {
                frames++;
                frameBytes += frame.bytes().size();
                Server peer = requireNonNull(servers.get(frame.shard()));
                clock.after(ONE_WAY[site][peer.site], () -> peer.input(() -> peer.engine.receive(frame.bytes())));
            }
            wakeAt(
                    pressed
                            ? nextRecordNanos
                            : Math.max(Math.max(engine.nextTurnNanos(), now + MS / 10), nextRecordNanos));
        }
    }

    /** A writer with a rate of 0 waits for each answer. A reader keeps plenty of takes open. */
    private final class User implements Caller {
        final Server server;
        final Session session;
        final double rate;
        final Map<Long, Long> sentNanos = new HashMap<>();
        long sent;

        User(String port, double rate) {
            this.rate = rate;
            server = requireNonNull(servers.get(scenario.plan().portShards().get(port)));
            session = server.engine.open(World.NAME, port, port, false, this);
            server.input(() -> {});
        }

        @Override
        public void opened(Operation operation, long nextSeq, long done) {
            clock.after(0, operation == Operation.PUT ? this::put : () -> take(8000));
        }

        @Override
        public void completed(long seq, long step, boolean negotiated, @Nullable Value value) {
            if (value == null) {
                waits.add(clock.nanos() - requireNonNull(sentNanos.remove(seq)));
                if (rate == 0) {
                    clock.after(MS / 5, this::put);
                }
            } else {
                deliveries.add(clock.nanos() - requireNonNull(putNanos.get(value)));
            }
            if (seq % 1000 == 0) {
                clock.after(0, () -> {
                    session.done(seq);
                    take(value == null ? 0 : 1000);
                });
            }
        }

        private void take(int count) {
            server.input(() -> IntStream.range(0, count).forEach(_ -> session.take(++sent, Session.NO_TIMEOUT)));
        }

        private void put() {
            Value item = Value.json("\"%510d\"".formatted(++items));
            putNanos.put(item, clock.nanos());
            sentNanos.put(++sent, clock.nanos());
            server.input(() -> session.put(sent, item, Session.NO_TIMEOUT));
            if (rate > 0) {
                clock.after((long) (random.nextExponential() * 1e9 / rate), this::put);
            }
        }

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
        public void doneSaved(long seq) {}

        @Override
        public void failed(Problem problem, String message) {
            throw new IllegalStateException(message);
        }
    }

    private CutCosts(Scenario scenario, boolean pressed) {
        this.scenario = scenario;
        this.pressed = pressed;
        scenario.plan().parts().forEach(part -> servers.put(part.shard(), new Server(part)));
        clock.runFor(300 * MS);
    }

    public static void main(String[] arguments) {
        System.out.println(
                "case | rate | pressed | puts/s | p50 | p99 | delivery p99 | frames/s | records/s | sent B/put | logged B/put");
        for (int hub : List.of(0, 2)) {
            String site = " at " + "abc".charAt(hub);
            measure("clearance" + site, clearance(hub), hub == 0 ? List.of(1, 100, 3000, 50_000) : List.of(3000));
            measure("gate" + site, merger(39, 3, hub), List.of(1200));
            measure("funnel" + site, merger(400, 12, hub), List.of(0));
        }
        for (int rate : List.of(60_000, 240_000)) {
            for (boolean pressed : List.of(false, true)) {
                System.out.println("Quaymark's cut puts | " + rate + " | " + pressed + " | " + quaymark(rate, pressed));
            }
        }
    }

    /** They are 36% of all puts, so their 97th percentile is about the p99 of all. */
    private static String quaymark(int rate, boolean pressed) {
        CutCosts total = new CutCosts(clearance(0), pressed);
        total.frames = total.frameBytes = total.records = total.recordBytes = 0;
        for (int rank = 0; rank < 40; rank++) {
            total.add(new CutCosts(clearance(rank % 3), pressed).run(0.24 * rate * zipf(rank, 40), SECONDS));
        }
        for (int rank = 0; rank < 6; rank++) {
            total.add(new CutCosts(merger(39, 3, rank % 3), pressed).run(0.12 * rate * zipf(rank, 6), SECONDS));
        }
        return total.report(SECONDS) + " | p97 %.1f".formatted(percentile(total.waits, 97));
    }

    private static double zipf(int rank, int count) {
        return 1.0
                / (rank + 1)
                / IntStream.rangeClosed(1, count)
                        .mapToDouble(place -> 1.0 / place)
                        .sum();
    }

    private static Scenario clearance(int hub) {
        return Scenario.placed(
                Scenario.compile("(in, x, y, z, audit) { sync(in, x) sync(in, y) sync(in, z) fifo<1024>(in, audit) }"),
                Map.of("in", hub, "audit", hub, "x", 0, "y", 1, "z", 2));
    }

    private static Scenario merger(int writers, int shards, int hub) {
        Map<String, Integer> placement = new TreeMap<>(Map.of("out", hub));
        IntStream.range(0, writers).forEach(writer -> placement.put("in[" + writer + "]", writer % shards));
        return Scenario.placed(
                Scenario.compile(
                        "(in[0..N], out) { { sync(in[i], out) | i : <0..N> } }".replace("N", "" + (writers - 1))),
                placement);
    }

    private static void measure(String name, Scenario scenario, List<Integer> rates) {
        for (int rate : rates) {
            for (boolean pressed : List.of(false, true)) {
                int seconds = rate == 1 ? 200 : SECONDS;
                String report =
                        new CutCosts(scenario, pressed).run(rate, seconds).report(seconds);
                System.out.println(name + " | " + rate + " | " + pressed + " | " + report);
            }
        }
    }

    private CutCosts run(double rate, int seconds) {
        long writers = scenario.ports().stream()
                .filter(port -> port.operation() == Operation.PUT)
                .count();
        scenario.ports().forEach(port -> new User(port.name(), rate / writers));
        clock.runFor(1000 * MS);
        waits.clear();
        deliveries.clear();
        frames = frameBytes = records = recordBytes = 0;
        clock.runFor(seconds * 1000 * MS);
        return this;
    }

    private void add(CutCosts other) {
        waits.addAll(other.waits);
        deliveries.addAll(other.deliveries);
        frames += other.frames;
        frameBytes += other.frameBytes;
        records += other.records;
        recordBytes += other.recordBytes;
    }

    private String report(int seconds) {
        return "%d | %.1f | %.1f | %.1f | %d | %d | %d | %d"
                .formatted(
                        waits.size() / seconds,
                        percentile(waits, 50),
                        percentile(waits, 99),
                        percentile(deliveries, 99),
                        frames / seconds,
                        records / seconds,
                        frameBytes / waits.size(),
                        recordBytes / waits.size());
    }

    private static double percentile(List<Long> nanos, int percent) {
        nanos.sort(null);
        return (double) nanos.get(nanos.size() * percent / 100) / MS;
    }
}
