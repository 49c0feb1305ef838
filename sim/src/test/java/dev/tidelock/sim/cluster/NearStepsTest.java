package dev.tidelock.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Collections2;
import dev.tidelock.model.Settings;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A step at sites A and B gets its turn, though its rivals' steps involve the far site C. Nor does it stop them for long. */
class NearStepsTest {
    private record Shape(String wires, String placement, List<String> rivals) {
        Lockstep deploy(List<String> shards, int roundTripMillis, long patienceMillis) {
            Lockstep cluster = Lockstep.withPatience(
                    patienceMillis,
                    "(near, %s) { %s }".formatted(String.join(", ", rivals), wires),
                    placement
                            .replace("A", shards.get(0))
                            .replace("B", shards.get(1))
                            .replace("C", shards.get(2)));
            cluster.hostOf(rivals.getLast()).distance = roundTripMillis;
            return cluster;
        }
    }

    private static final Collection<List<String>> ORDERS = Collections2.permutations(List.of("0", "1", "2"));
    private static final String MERGERS = "sync(near, m) sync(near, n) sync(in1, m) sync(in2, n) ";
    private static final String ROUTERS = "sync(x, near) syncdrain(x, y) xrouter(m, x, out1) xrouter(n, y, out2) ";
    private static final List<String> WRITERS_FIRST = List.of("in1", "in2", "out1", "out2");
    private static final List<String> READERS_FIRST = List.of("out1", "out2", "in1", "in2");

    private static final Shape BUFFERS = new Shape(
            MERGERS + "fifo1(m, out1) fifo1(n, out2)", "near=A n=A in2=A m=B in1=B out1=C out2=C", WRITERS_FIRST);

    private static final List<Shape> SHAPES = List.of(
            BUFFERS,
            new Shape(BUFFERS.wires(), "near=A n=A in2=A m=A in1=A out1=C out2=C", WRITERS_FIRST),
            new Shape(
                    MERGERS + "fifo<3>(m, out1) fifo1(n, k) fifo1(k, out2)",
                    "near=A n=A in2=A m=B in1=B k=C out1=C out2=C",
                    WRITERS_FIRST),
            new Shape(
                    ROUTERS + "fifo1(in1, m) fifo1(in2, n)",
                    "near=A x=A y=A m=A out1=A n=B out2=B in1=C in2=C",
                    READERS_FIRST),
            new Shape(
                    MERGERS + "sync(m, out1) sync(n, out2) sync(in1, out3) sync(in2, out4)",
                    "near=A n=A in2=A out2=A m=B in1=B out1=B out3=C out4=C",
                    List.of("in1", "in2", "out1", "out2", "out3", "out4")));

    @ParameterizedTest
    @ValueSource(ints = {300, 900})
    void aNearRequestWaitsForAFewRoundTrips(int roundTripMillis) {
        assertThat(SHAPES.parallelStream()
                        .flatMap(shape ->
                                ORDERS.stream().flatMap(shards -> starved(shape, shards, roundTripMillis).stream()))
                        .toList())
                .isEmpty();
    }

    @Test
    void roomThatTakesSecondsToComeBackTakesAsMuchPatience() {
        assertThat(starved(BUFFERS, List.of("0", "1", "2"), 4000, 0)).isPresent();
        assertThat(starved(BUFFERS, List.of("0", "1", "2"), 4000, 5000)).isEmpty();
    }

    @Test
    void withoutPatienceItWaitsAsLongAsItsRivalsGoOn() {
        assertThat(starved(BUFFERS, List.of("0", "1", "2"), 300, 0)).isPresent();
    }

    @ParameterizedTest
    @ValueSource(ints = {1500, 2900, 8000})
    void aBufferWithASlowReaderDoesNotSetThePaceOfTheOther(int restMillis) {
        for (Shape shape : SHAPES.subList(0, 2)) {
            Lockstep cluster = shape.deploy(List.of("0", "1", "2"), 100, Settings.DEFAULT.patienceMs());
            List<Service> quick =
                    Stream.of("in1", "out1", "in2", "near").map(cluster::open).toList();
            Service slow = cluster.open("out2");

            cluster.run(20_000, () -> {
                quick.forEach(client -> client.keepOpen(1));
                if (cluster.millis() % restMillis == 0) {
                    slow.keepOpen(1);
                }
            });

            assertThat(quick.getFirst().longestGapMillis(2000)).isLessThan(500);
            assertThat(quick.getFirst().completions()).isGreaterThan(150);
        }
    }

    @Test
    void aStarvedStepWithholdsItsEndsNoLongerForAFarFragmentThatItLacks() {
        Lockstep cluster = new Lockstep(
                "(wide, rare, in, out1, out2) { sync(wide, out1) sync(wide, out2) sync(in, out1) sync(rare, out1) }",
                "wide=0 out2=0 in=1 out1=1 rare=2");
        cluster.hostOf("rare").distance = 900;
        Service writer = cluster.open("in");
        Service reader = cluster.open("out1");
        Service rare = cluster.open("rare");
        reader.take();
        rare.put(Service.item(1));
        cluster.runUntil(10_000, () -> rare.completions() == 1);
        Service wide = cluster.open("wide");
        Service slow = cluster.open("out2");
        long fromMillis = cluster.millis();

        cluster.run(30_000, () -> {
            if (cluster.millis() % 10 == 0) {
                List.of(writer, reader, wide).forEach(client -> client.keepOpen(1));
            }
            if (cluster.millis() % 8000 == 0) {
                slow.keepOpen(1);
            }
        });

        assertThat(wide.completions()).isGreaterThan(2);
        assertThat(writer.longestGapMillis(fromMillis)).isLessThan(500);
    }

    private static Optional<String> starved(Shape shape, List<String> shards, int roundTripMillis) {
        return starved(shape, shards, roundTripMillis, Settings.DEFAULT.patienceMs());
    }

    private static Optional<String> starved(
            Shape shape, List<String> shards, int roundTripMillis, long patienceMillis) {
        Lockstep cluster = shape.deploy(shards, roundTripMillis, patienceMillis);
        List<Service> rivals = shape.rivals().stream().map(cluster::open).toList();
        Service near = cluster.open("near");
        long boundMillis = 1000 + 12L * roundTripMillis;

        cluster.run(3 * boundMillis, () -> {
            for (int rival = 0; rival < rivals.size(); rival++) {
                // The two streams begin half a round trip apart.
                if (cluster.millis() % (10 + rival) == 0 && cluster.millis() > rival % 2 * roundTripMillis / 2) {
                    rivals.get(rival).keepOpen(1);
                }
            }
            if (cluster.millis() % 1700 == 0) {
                near.keepOpen(1);
            }
        });

        long nearMillis = near.longestGapMillis(0);
        long rivalMillis = rivals.stream()
                .mapToLong(rival -> rival.longestGapMillis(0))
                .max()
                .orElseThrow();
        return Math.max(nearMillis, rivalMillis) <= boundMillis
                ? Optional.empty()
                : Optional.of("%s on %s: the near request waits %d ms, a rival %d ms"
                        .formatted(shape, shards, nearMillis, rivalMillis));
    }
}
