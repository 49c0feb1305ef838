package dev.tidelock.sim.cluster;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.engine.Admin;
import dev.tidelock.model.Connector;
import dev.tidelock.model.Operation;
import dev.tidelock.model.Settings;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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
        Connector connector = Scenario.compile(definition);
        long stepsInRuns = 0;
        for (int seed = 0; seed < SCRIPTS; seed++) {
            Played single = play(connector, seed, true);
            Played inRuns = play(connector, seed, false);

            assertThat(single.stepsInRuns()).isZero();
            assertThat(inRuns.heard()).as("script %d", seed).isEqualTo(single.heard());
            stepsInRuns += inRuns.stepsInRuns();
        }
        // Both ends of that buffer are in one region.
        assertThat(stepsInRuns > 0).isEqualTo(!definition.contains("sync(in, out) fifo"));
    }

    @Test
    void promisesHoldUnderFaults() {
        Seeds seeds = Seeds.run(Simulation::runStraight, 1, 100);

        assertThat(seeds.failures()).isEmpty();
        assertThat(seeds.totals().get("runs")).isGreaterThan(500);
    }

    private static Played play(Connector connector, int seed, boolean traced) {
        SplittableRandom random = new SplittableRandom(seed);
        Lockstep cluster = Lockstep.onOneShard(
                connector, seed % 3 == 2 ? Settings.DEFAULT.withMaxBytes(20_000) : Settings.DEFAULT);
        Admin admin = cluster.host(0).engine.admin();
        if (traced) {
            var _ = requireNonNull(admin.tracers(1)).add(_ -> {});
        }
        if (seed % 3 == 1) {
            admin.limitMemory(400_000, 0);
        }
        List<Peer> peers = new ArrayList<>();
        for (Connector.Port port : connector.ports()) {
            for (int clients = random.nextInt(3) == 0 ? 2 : 1; clients > 0; clients--) {
                peers.add(new Peer(cluster.open(port.name(), port.name() + clients), port.operation()));
            }
        }
        List<String> heard = new ArrayList<>();
        for (int tick = 0; tick < 100; tick++) {
            peers.stream().filter(_ -> random.nextInt(3) == 0).forEach(peer -> send(peer, random, traced));
            cluster.run(1);
            heard.add(peers.stream()
                    .map(peer -> peer.service().completions())
                    .toList()
                    .toString());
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
