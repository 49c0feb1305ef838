package dev.tidelock.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.model.Settings;
import dev.tidelock.model.Value;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Steps that serve no port run at full speed if they must come to an end, and slowly if they need not. */
class InnerStepsTest {
    private static final String RING =
            "(in, out) { fifofull<0>(a, b) filter<\"value >= 0\">(b, c) fifo1(c, a) sync(in, out) }";

    @Test
    void aBatchCrossesAShardWithoutPortsWithoutResting() {
        Lockstep cluster = new Lockstep(
                "(in, out) { fifo<4096>(in, m) filter<\"value >= 0\">(m, n) fifo<4096>(n, out) }",
                "in=0 m=1 n=1 out=2");
        Service in = cluster.open("in");
        Service out = cluster.open("out");
        List<Value> items = IntStream.range(0, 4000).mapToObj(Service::item).toList();
        for (Value item : items) {
            in.put(item);
            out.take();
        }
        cluster.runUntil(50, () -> out.completions() == items.size());
        assertThat(out.taken).isEqualTo(items);
    }

    @Test
    void aRegionThatRestsRefusesNoPutBesideFreePlaces() {
        Lockstep cluster = new Lockstep("""
                (in, out) {
                  sync(in, head) fifo<100000>(head, m)
                  filter<"value > 0">(m, again) transformer<"value - 1">(again, back) fifo<100000>(back, head)
                  filter<"value <= 0">(m, over) fifo<100000>(over, out)
                }""", "");
        cluster.open("in", "first").putAll(Collections.nCopies(1000, Service.item(1_000_000)));
        List<Service> writers = Stream.of("a", "b", "c", "d")
                .map(name -> cluster.open("in", name))
                .toList();
        Service reader = cluster.open("out");
        SplittableRandom random = new SplittableRandom(1);
        cluster.run(100);

        cluster.run(
                1000,
                () -> Stream.concat(Stream.of(reader), writers.stream())
                        .filter(_ -> random.nextInt(4) == 0)
                        .forEach(client -> client.poll(0, Service.item(1_000_000))));

        assertThat(writers).allSatisfy(writer -> {
            assertThat(writer.refusals()).isZero();
            assertThat(writer.completions()).isGreaterThan(20);
        });
        assertThat(reader.refusals()).isGreaterThan(20);
    }

    @Test
    void butOneWithoutAStepIsRefusedThoughItsRegionTurnsForEver() {
        Lockstep cluster = new Lockstep(
                "(out) { fifofull<0>(a, b) filter<\"value >= 0\">(b, c) fifo1(c, a) filter<\"value < 0\">(b, out) }",
                "");
        Service reader = cluster.open("out");

        cluster.run(1000, () -> reader.poll(0));

        assertThat(reader.refusals()).isGreaterThan(20);
    }

    @Test
    void aRingThatTurnsForEverRests() {
        Lockstep cluster = new Lockstep(RING, "");
        long before = cluster.count("steps");
        cluster.run(1000);
        assertThat(cluster.count("steps") - before).isBetween(1L, 10_000L);
    }

    @Test
    void evenIfEachTurnCrossesALimit() {
        Lockstep cluster = Lockstep.of(Scenario.compile(RING), "", new Settings(Settings.DEFAULT.patienceMs(), 1L));
        long before = cluster.count("steps");
        cluster.run(100);
        assertThat(cluster.count("steps") - before).isBetween(1L, 1000L);
    }
}
