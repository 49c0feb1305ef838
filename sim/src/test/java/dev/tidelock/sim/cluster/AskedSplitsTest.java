package dev.tidelock.sim.cluster;

import static dev.tidelock.sim.cluster.Service.item;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** With {@code durability: site}, a fifo is split though steps rest on its being full. Its shards are 40 ms apart. */
final class AskedSplitsTest {
    private static final String LOSSY = "(in, out) { lossy(in, x) fifo<2>(x, out) }";
    private static final String SORTED = """
            (in, far, near) {
              bag<9>(in, x) filter<"value > 0">(x, f) fifo1(f, far) filter<"value == 0">(x, near)
            }""";

    private static Lockstep atSites(String definition, Map<String, Integer> sites) {
        Lockstep cluster = new Lockstep(SiteScenarios.plan(Scenario.compile(definition), sites, true));
        cluster.spread(40);
        return cluster;
    }

    private static Lockstep lossy() {
        return atSites(LOSSY, Map.of("in", 0, "x", 0, "out", 1));
    }

    @Test
    void aLossyDropsOnlyWhileTheFifoIsTrulyFull() {
        Lockstep cluster = lossy();
        Service in = cluster.open("in");
        Service out = cluster.open("out");
        in.putAll(List.of(item(1), item(2), item(3)));
        cluster.run(200);
        assertThat(in.completions()).isEqualTo(3);

        out.take();
        cluster.runUntil(100, () -> !out.taken.isEmpty());
        in.putAll(List.of(item(4), item(5)));
        cluster.run(200);
        out.takeAll(9);
        cluster.run(200);

        assertThat(in.completions()).isEqualTo(5);
        assertThat(out.taken).containsExactly(item(1), item(2), item(4));
    }

    @Test
    void whileTheReaderIsOutOfReachItFillsTheFreePlacesAndThenWaits() {
        Lockstep cluster = lossy();
        cluster.host(1).paused = true;
        cluster.run(2000);
        Service in = cluster.open("in");
        in.putAll(List.of(item(1), item(2), item(3)));
        cluster.run(2000);
        assertThat(in.completions()).isEqualTo(2);

        cluster.host(1).paused = false;
        cluster.run(2000);
        assertThat(in.completions()).isEqualTo(3);
    }

    @Test
    void theReaderGetsItsItemsWhileTheLossyIsOutOfReach() {
        Lockstep cluster = lossy();
        cluster.open("in").putAll(List.of(item(1), item(2), item(3)));
        cluster.run(200);
        cluster.host(0).paused = true;
        Service out = cluster.open("out");
        out.takeAll(9);
        cluster.run(200);

        assertThat(out.taken).containsExactly(item(1), item(2));
    }

    @Test
    void oneAnswerServesAllPutsThatWaitedForItBesideSlowerWriters() {
        Lockstep cluster = lossy();
        Service busy = cluster.open("in");
        List<Service> others = IntStream.range(0, 5)
                .mapToObj(id -> cluster.open("in", "slow" + id))
                .toList();
        cluster.run(2000, () -> {
            busy.keepOpen(100);
            others.forEach(other -> other.keepOpen(1));
        });

        assertThat(busy.completions()).isGreaterThan(2000);
        assertThat(others).allMatch(other -> other.completions() > 15);
    }

    @Test
    void aLowPutPassesNoHighOneForAFifoThatATakeHasEmptied() {
        Lockstep cluster = atSites(
                "(high, low, out, copy) { fifo1(high, copy) prioritymerger(high, low, out) }",
                Map.of("high", 0, "low", 0, "out", 0, "copy", 1));
        Service out = cluster.open("out");
        out.takeAll(3);
        cluster.open("high").putAll(List.of(item(1), item(2)));
        cluster.run(200);
        Service copy = cluster.open("copy");
        copy.take();
        cluster.runUntil(100, () -> !copy.taken.isEmpty());
        cluster.open("low").put(item(0));
        cluster.run(200);

        assertThat(out.taken).containsExactly(item(1), item(2), item(0));
    }

    @Test
    void aBagPassesNoItemOverOnStaleCredit() {
        Lockstep cluster = atSites(SORTED, Map.of("in", 0, "x", 0, "f", 0, "near", 0, "far", 1));
        cluster.open("in").putAll(List.of(item(1), item(2), item(0), item(3), item(0)));
        cluster.run(200);
        Service far = cluster.open("far");
        far.take();
        cluster.runUntil(100, () -> !far.taken.isEmpty());
        cluster.host(1).delayed = true;
        Service near = cluster.open("near");
        near.takeAll(2);
        cluster.run(300);
        assertThat(near.taken).isEmpty();

        cluster.host(1).delayed = false;
        cluster.run(300);
        assertThat(near.taken).containsExactly(item(0), item(0));
    }

    @Test
    void promisesHoldUnderFaults() {
        Seeds seeds = Seeds.run(Simulation::runAtSites, 1, 120);

        assertThat(seeds.failures()).isEmpty();
        assertThat(seeds.decided()).isGreaterThan(90);
        assertThat(seeds.totals())
                .extractingByKeys("halves_asked", "redeploy", "move", "restore")
                .doesNotContain(0L);
    }
}
