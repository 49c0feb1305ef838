package dev.tidelock.sim.cluster;

import static dev.tidelock.sim.cluster.Service.item;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidelock.compiler.Plan;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** In a ring of shards, a step between two neighbours waits for no other. Item n goes to the output of shard n. */
class RingTest {
    private static final int FAR_MILLIS = 150;

    @ParameterizedTest
    @CsvSource({"3, false", "3, true", "5, false", "5, true"})
    void theOthersMayBeFarOrSilent(int size, boolean silent) {
        for (Pair pair : pairs(size)) {
            Lockstep cluster = ring(size, pair);
            Service reader = cluster.open("o" + pair.to);
            Service writer = cluster.open("i" + pair.from);
            for (int put = 1; put <= 3; put++) {
                if (silent && put == 2) {
                    silenceAllBut(pair, size, cluster);
                }
                reader.take();
                writer.put(item(pair.to));
                cluster.run(20);
                assertThat(writer.completions()).as("%s", pair).isEqualTo(put);
            }
        }
    }

    /** The others hear of its requests first, and would leave them in doubt if they decided its steps. */
    @ParameterizedTest
    @CsvSource({"3, 2", "3, 70", "4, 2", "4, 70"})
    void aFarPairDecidesItsOwnSteps(int size, int intervalMillis) {
        for (Pair pair : pairs(size)) {
            Lockstep cluster = ring(size);
            cluster.spread(pair.from, pair.to, 40);
            Service reader = cluster.open("o" + pair.to);
            Service writer = cluster.open("i" + pair.from);
            cluster.run(1000, () -> {
                reader.keepOpen(100);
                if (cluster.millis() % intervalMillis == 0) {
                    writer.put(item(pair.to));
                }
            });

            assertThat(writer.completions()).as("%s", pair).isGreaterThan(800 / intervalMillis);
            assertThat(others(pair, size))
                    .as("%s", pair)
                    .allMatch(shard -> cluster.host(shard).count("rounds") == 0);
        }
    }

    @ParameterizedTest
    @CsvSource({"3, 1", "3, 8", "4, 1"})
    void everyPairGoesOnAmongAllTheOthers(int size, int window) {
        for (int one = 0; one < size; one++) {
            Pair near = new Pair(one, (one + 1) % size);
            Lockstep cluster = ring(size, near);
            List<Service> readers = IntStream.range(0, size)
                    .mapToObj(shard -> cluster.open("o" + shard))
                    .toList();
            List<Pair> pairs = pairs(size);
            List<Service> writers = pairs.stream()
                    .map(pair -> cluster.open("i" + pair.from, "to " + pair.to))
                    .toList();
            long startMillis = cluster.millis();
            cluster.run(6000, () -> {
                readers.forEach(reader -> reader.keepOpen(window));
                for (int index = 0; index < pairs.size(); index++) {
                    writers.get(index).keepOpen(window, item(pairs.get(index).to));
                }
            });

            assertThat(writers).as("%s", near).allMatch(writer -> writer.longestGapMillis(startMillis) < 5000);
        }
    }

    /** The root is nearer to the shared end than the fragment that decides the older step. */
    @ParameterizedTest
    @ValueSource(longs = {518, 1806, 1997})
    void aShortcutStarvesNoStepOfTheChild(long seed) {
        assertThat(new Rivalry(seed).starved()).isEmpty();
    }

    @Test
    void aStepLeftToAChildIsTakenBackWhenItsShortcutIsLost() {
        Lockstep cluster = new Lockstep(
                "(a, c, d) { sync(a, p) sync(c, m) sync(d, m) sync(m, q) syncdrain(p, q) }", "p=0 q=0 a=1 d=1 c=2 m=2");
        Service patient = cluster.open("a");
        patient.put(Service.item(1));
        cluster.run(50);
        cluster.spread(1, 2, 40);
        cluster.open("c").put(Service.item(2));
        cluster.run(10);

        cluster.elect(2);
        cluster.open("c").put(Service.item(2));
        cluster.run(1000);

        assertThat(patient.completions()).isOne();
    }

    @Test
    void aStepAlongTwoWiresWaitsForNoOther() {
        assertThat(List.of(0, 1, 2, 3, 4)).allMatch(middle -> isQuickBetweenNeighboursOf(middle, true));
    }

    /** Expected to fail, as the known issues say: when it stops throwing, keep only what is inside. */
    @Test
    void norInARingThatCannotBeAMesh() {
        assertThatThrownBy(() -> assertThat(List.of(0, 1, 2, 3, 4))
                        .allMatch(middle -> isQuickBetweenNeighboursOf(middle, false)))
                .isInstanceOf(AssertionError.class);
    }

    private static boolean isQuickBetweenNeighboursOf(int middle, boolean isMesh) {
        int size = 5;
        List<String> ports = new ArrayList<>();
        List<String> wires = new ArrayList<>();
        List<String> placement = new ArrayList<>();
        for (int shard = 0; shard < size; shard++) {
            ports.add("i%1$d, o%1$d".formatted(shard));
            wires.add("sync(i%1$d, m%1$d) sync(m%1$d, o%2$d)".formatted(shard, (shard + 1) % size));
            wires.add("filter<\"value < 0\">(m%1$d, o%1$d)".formatted(shard));
            placement.add("i%1$d=%2$d m%1$d=%1$d o%1$d=%1$d".formatted(shard, (shard + size - 1) % size));
        }
        Plan plan = Scenario.placed(
                        Scenario.compile("(%s) { %s }".formatted(String.join(", ", ports), String.join(" ", wires))),
                        Lockstep.parse(String.join(" ", placement)))
                .plan();
        Lockstep cluster = new Lockstep(isMesh ? plan : plan.withFragments(fragment -> fragment.in(null)));
        cluster.spread((middle + 2) % size, (middle + 3) % size, FAR_MILLIS);
        cluster.open("o" + (middle + 1) % size).take();
        Service writer = cluster.open("i" + middle);
        writer.put(item(0));
        cluster.run(50);
        return writer.completions() == 1;
    }

    private record Pair(int from, int to) {}

    private static List<Pair> pairs(int size) {
        List<Pair> pairs = new ArrayList<>();
        for (int shard = 0; shard < size; shard++) {
            pairs.add(new Pair(shard, (shard + 1) % size));
            pairs.add(new Pair((shard + 1) % size, shard));
        }
        return pairs;
    }

    private static List<Integer> others(Pair pair, int size) {
        return IntStream.range(0, size)
                .filter(shard -> shard != pair.from && shard != pair.to)
                .boxed()
                .toList();
    }

    private static void silenceAllBut(Pair pair, int size, Lockstep cluster) {
        others(pair, size).forEach(shard -> cluster.host(shard).paused = true);
    }

    private static Lockstep ring(int size, Pair near) {
        Lockstep cluster = ring(size);
        pairs(size).forEach(pair -> cluster.spread(pair.from, pair.to, FAR_MILLIS));
        cluster.spread(near.from, near.to, 0);
        return cluster;
    }

    private static Lockstep ring(int size) {
        List<String> ports = new ArrayList<>();
        List<String> placement = new ArrayList<>();
        for (int shard = 0; shard < size; shard++) {
            ports.add("i%1$d, o%1$d".formatted(shard));
            placement.add("i%1$d=%1$d o%1$d=%1$d".formatted(shard));
        }
        List<String> wires = pairs(size).stream()
                .map(pair -> "filter<\"value == %2$d\">(i%1$d, o%2$d)".formatted(pair.from, pair.to))
                .toList();
        return new Lockstep(
                "(%s) { %s }".formatted(String.join(", ", ports), String.join(" ", wires)),
                String.join(" ", placement));
    }
}
