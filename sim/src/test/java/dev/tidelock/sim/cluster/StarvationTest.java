package dev.tidelock.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.model.Value;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StarvationTest {
    private static final long FIRST = Long.getLong("rivalry.first", 1);
    private static final long SEEDS = Long.getLong("rivalry.seeds", 150);

    /** The reader takes in turn, so the two buffers never have room together by chance. The item takes one of two such ways. */
    @ParameterizedTest
    @CsvSource({"1, 10", "1, 900000", "2, 900000"})
    void aPutThatNeedsTwoPartnersIsServedWhateverItsSize(int way, int bytes) {
        Lockstep cluster = new Lockstep("""
                (both, a, b, c, x, y, z) {
                  filter<"value.way == 1">(both, f) sync(f, l) sync(f, m)
                  filter<"value.way == 2">(both, g) sync(g, m) sync(g, n)
                  sync(a, l) sync(b, m) sync(c, n) fifo1(l, x) fifo1(m, y) fifo1(n, z)
                }""", "both=0 f=0 g=0 m=0 b=0 l=1 a=1 n=1 c=1 x=2 y=2 z=2");
        List<Service> rivals = Stream.of("a", "b", "c").map(cluster::open).toList();
        List<Service> readers = Stream.of("x", "y", "z").map(cluster::open).toList();
        Runnable traffic = () -> {
            rivals.forEach(rival -> rival.keepOpen(2));
            if (cluster.millis() % 50 == 0) {
                readers.get((int) (cluster.millis() / 50 % 3)).poll(20);
            }
        };
        cluster.run(500, traffic);
        Service patient = cluster.open("both");
        patient.put(Value.json("{\"way\": %d, \"pad\": \"%s\"}".formatted(way, "x".repeat(bytes))));
        cluster.run(5000, traffic);

        assertThat(patient.hears()).containsExactly("1 completed");
    }

    @Test
    void aPatientClientIsServedAmongRivalsAtAnyDistance() {
        assertThat(LongStream.range(FIRST, FIRST + SEEDS)
                        .parallel()
                        .mapToObj(seed -> new Rivalry(seed).starved())
                        .flatMap(Optional::stream)
                        .toList())
                .isEmpty();
    }

    /** Each has starved a step, or nearly, in a way that the first seeds do not show. */
    @ParameterizedTest
    @ValueSource(longs = {399, 1384, 1734, 1785, 2026, 2050, 2105, 2358, 3554, 6138, 6983, 7351, 9431})
    void aStepThatNeedsBusyEndsIsServedAtRareTimings(long seed) {
        assertThat(new Rivalry(seed).starved()).isEmpty();
    }

    @Test
    void evenIfOnePartnerComesSeldomAndTheOtherIsInFarRounds() {
        Optional<String> starved = new Rivalry(4099).starved(180_000);
        assertThat(starved).isEmpty();
    }

    @Test
    void norDoRequestsThatComeAndGoStopAStepThatReliesOnTheirAbsence() {
        assertThat(starvedByChurn(Churn.SHAPES, SEEDS / 2)).isEmpty();
    }

    @Test
    void notEvenIfALossyBranches() {
        List<String> starved = starvedByChurn(Churn.BRANCHING, SEEDS / 5);
        assertThat(starved).isEmpty();
    }

    private static List<String> starvedByChurn(List<String> shapes, long seeds) {
        return LongStream.range(FIRST, FIRST + seeds)
                .parallel()
                .mapToObj(seed -> new Churn(seed, shapes).starved())
                .flatMap(Optional::stream)
                .toList();
    }
}
