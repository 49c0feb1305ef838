package dev.tidelock.sim.cluster;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import dev.tidelock.engine.Admin;
import dev.tidelock.model.Connector;
import dev.tidelock.model.Operation;
import dev.tidelock.model.Settings;
import dev.tidelock.model.Value;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A run must have exactly the steps that would have fired one by one, as they do while a connector is traced. */
class RunsTest {
    private static final int SCRIPTS = Integer.getInteger("runs.scripts", 12);

    private record Played(List<String> heard, long stepsInRuns) {}

    private record Peer(Service service, Operation operation) {}

    @ParameterizedTest
    @ValueSource(
            strings = {
                "(in, x, y, w) { sync(in, x) sync(in, y) fifo<40>(in, w) }",
                "(in, out) { fifo<100000>(in, out) }",
                "(a, b, out) { sync(a, out) sync(b, out) }",
                "(a, b, out) { fifo<50>(a, out) sync(b, out) }",
                "(in, out) { sync(in, out) fifo<50>(in, out) }",
                "(in, x, y) { filter<\"value.n > 1\">(in, x) filter<\"value.n > 8\">(in, y) }",
                "(in, b, x) { filter<\"value.n > 1\">(in, x) filter<\"value.n <= 1\">(in, m) syncdrain(m, b) }"
            })
    void clientsHearWhatSingleStepsWouldTellThem(String definition) {
        // Both ends of that buffer are in one region.
        assertThat(stepsInRunsWhenCompared(definition, "") > 0).isEqualTo(!definition.contains("sync(in, out) fifo"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        (in, x, y, w) { sync(in, x) sync(in, y) fifo<40>(in, w) }                | in=0 x=0 y=1 w=0
        (in, x, y, w) { sync(in, x) sync(in, y) fifo<128>(in, w) }               | in=0 x=1 y=2 w=0
        (in, x, y) { sync(in, m) sync(m, x) sync(m, y) }                         | in=1 m=0 x=0 y=2
        (in, x, w) { sync(in, x) sync(in, m) fifo<50>(m, w) }                    | in=0 x=1 m=1 w=1
        (in, x, y) { fifo<50>(in, m) sync(m, x) sync(m, y) }                     | in=1 m=1 x=0 y=1
        (a, b, out) { sync(a, out) sync(b, out) }                                | a=1 b=2 out=0
        (a, b, out) { sync(a, out) sync(b, out) }                                | a=1 b=0 out=0
        (a, b, out) { sync(a, m) sync(b, m) sync(m, out) }                       | a=1 b=1 m=1 out=0
        (in, x, y) { sync(in, m) sync(m, x) sync(m, y) }                         | in=0 m=1 x=1 y=1
        (in, x, y) { filter<"value.n > 1">(in, x) filter<"value.n > 8">(in, y) } | in=0 x=1 y=2
        """)
    void soTheyDoAcrossCuts(String definition, String placement) {
        assertThat(stepsInRunsWhenCompared(definition, placement)).isPositive();
    }

    @ParameterizedTest
    @ValueSource(strings = {"1 2 7 4", "1 2"})
    void aRunEndsWhereItsOfferIsOutOfDate(String putAgain) {
        Lockstep cluster = new Lockstep("(in, b, out) { sync(in, out) sync(b, out) }", "in=1 b=2 out=0");
        Service reader = cluster.open("out");
        Service gone = cluster.open("in", "writer");
        LongStream.rangeClosed(1, 4).mapToObj(Service::item).forEach(gone::put);
        cluster.run(50);

        cluster.hostOf("in").delayed = true;
        Service successor = cluster.resume("in", "writer");
        cluster.run(10);
        Splitter.on(' ').split(putAgain).forEach(item -> successor.put(Value.json(item)));
        LongStream.rangeClosed(1, 4).forEach(_ -> reader.take());
        cluster.run(10);
        cluster.hostOf("in").delayed = false;
        cluster.run(100);

        assertThat(Joiner.on(' ').join(reader.taken)).isEqualTo(putAgain);
        assertThat(successor.steps).isEqualTo(reader.steps);
        assertThat(cluster.count("split_prepares")).isPositive();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        (in, out) { fifo<100000>(in, out) }                                   | in=0 out=0
        (in, b, out) { fifo<100000>(in, out) transformer<"[value]">(b, out) } | in=0 b=0 out=0
        """)
    void runsOutOfChunksLogEachReadersItemsAsReferences(String definition, String placement) throws IOException {
        SmallChunks disk = new SmallChunks(definition, placement);
        List<Value> items = LongStream.range(0, 3000)
                .mapToObj(number -> Value.json("\"%0200d\"".formatted(number)))
                .toList();
        items.forEach(disk.cluster.open("in")::put);
        disk.run(500);
        long loggedBytes = disk.cluster.loggedBytes();
        long stepsInRuns = disk.cluster.count("steps_in_runs");
        Service first = disk.cluster.open("out", "first");
        Service second = disk.cluster.open("out", "second");
        first.takeAll(1500);
        second.takeAll(1500);
        disk.run(1000);
        assertThat(disk.cluster.count("steps_in_runs") - stepsInRuns).isGreaterThan(2500);
        assertThat(disk.cluster.loggedBytes() - loggedBytes).isLessThan(loggedBytes / 4);

        var _ = disk.cluster.restart(0);
        disk.attach();
        Service again = disk.cluster.open("out", "second");
        again.takeAll(1500);
        disk.run(1000);

        assertThat(Iterables.concat(first.taken, second.taken)).containsExactlyInAnyOrderElementsOf(items);
        assertThat(again.taken).isEqualTo(second.taken);
    }

    @Test
    void aNearWritersRunLeavesTheTakesOnWhichARoundCounts() {
        Lockstep cluster = new Lockstep("(far, near, out) { sync(far, out) sync(near, out) }", "far=1 near=0 out=0");
        Service far = cluster.open("far");
        Service near = cluster.open("near");
        cluster.open("out").takeAll(20);
        cluster.spread(20);

        far.putAll(Collections.nCopies(5, Value.NULL));
        cluster.run(15);
        near.putAll(Collections.nCopies(20, Value.NULL));
        cluster.run(200);

        assertThat(List.of(far.completions(), near.completions())).containsExactly(5, 15);
    }

    @Test
    void aBufferWhoseReaderKeepsUpNeverStopsDistantRounds() {
        Lockstep cluster =
                new Lockstep("(in, x, y, w) { sync(in, x) sync(in, y) fifo<128>(in, w) }", "in=0 x=1 y=2 w=0");
        Service writer = cluster.open("in");
        List<Service> readers = Stream.of("x", "y", "w").map(cluster::open).toList();
        cluster.spread(60);

        cluster.run(3000, () -> {
            writer.putAll(Collections.nCopies(10, Value.NULL));
            readers.forEach(reader -> reader.keepOpen(8000));
        });

        assertThat(writer.longestGapMillis(2500)).isLessThan(5);
    }

    @Test
    void promisesHoldUnderFaults() {
        Seeds seeds = Seeds.run(Simulation::runStraight, 1, 100);

        assertThat(seeds.failures()).isEmpty();
        assertThat(seeds.totals().get("runs")).isGreaterThan(500);
        assertThat(List.of("prepared_runs", "split_prepares", "split_decisions", "prefixes_inside_runs"))
                .allSatisfy(counter ->
                        assertThat(seeds.totals().get(counter)).as(counter).isPositive());
    }

    private static long stepsInRunsWhenCompared(String definition, String placement) {
        Connector connector = Scenario.compile(definition);
        long stepsInRuns = 0;
        for (int seed = 0; seed < SCRIPTS; seed++) {
            Played single = play(connector, placement, seed, true);
            Played inRuns = play(connector, placement, seed, false);

            assertThat(single.stepsInRuns()).isZero();
            assertThat(inRuns.heard()).as("script %d", seed).isEqualTo(single.heard());
            stepsInRuns += inRuns.stepsInRuns();
        }
        return stepsInRuns;
    }

    private static Played play(Connector connector, String placement, int seed, boolean traced) {
        SplittableRandom random = new SplittableRandom(seed);
        Lockstep cluster = Lockstep.of(
                connector, placement, seed % 3 == 2 ? Settings.DEFAULT.withMaxBytes(20_000) : Settings.DEFAULT);
        for (int shard : cluster.shards()) {
            Admin admin = cluster.host(shard).engine.admin();
            if (traced) {
                var _ = requireNonNull(admin.tracers(1)).add(_ -> {});
            }
            if (seed % 3 == 1) {
                admin.limitMemory(400_000, 0);
            }
        }
        List<Peer> peers = new ArrayList<>();
        for (Connector.Port port : connector.ports()) {
            for (int clients = Math.max(1, random.nextInt(-1, 4)); clients > 0; clients--) {
                peers.add(new Peer(cluster.open(port.name(), port.name() + clients), port.operation()));
            }
        }
        List<String> heard = new ArrayList<>();
        for (int tick = 0; tick < 100; tick++) {
            peers.stream().filter(_ -> random.nextInt(3) == 0).forEach(peer -> send(peer, random, traced));
            cluster.run(1);
            // A shorter record may linger for longer, which can shift a vote by a tick.
            if (placement.isEmpty()) {
                heard.add(peers.stream()
                        .map(peer -> peer.service().completions())
                        .toList()
                        .toString());
            }
        }
        for (Peer peer : peers) {
            heard.addAll(peer.service().hears());
            heard.add(peer.service().steps.toString());
            heard.add(peer.service().taken.stream()
                    .map(Value::fingerprint)
                    .toList()
                    .toString());
        }
        return new Played(heard, cluster.count("steps_in_runs"));
    }

    private static void send(Peer peer, SplittableRandom random, boolean singly) {
        if (random.nextInt(12) == 0) {
            peer.service().session.done(peer.service().completions());
        }
        List<Value> items = Stream.generate(() -> Value.json("{\"n\":%d,\"id\":%d,\"pad\":\"%s\"}"
                        .formatted(random.nextInt(10), random.nextInt(), "x".repeat(random.nextInt(600)))))
                .limit(random.nextInt(30))
                .toList();
        Service service = peer.service();
        if (singly) {
            items.forEach(peer.operation() == Operation.PUT ? service::put : _ -> service.take());
        } else if (peer.operation() == Operation.PUT) {
            service.putAll(items);
        } else {
            service.takeAll(items.size());
        }
    }
}
