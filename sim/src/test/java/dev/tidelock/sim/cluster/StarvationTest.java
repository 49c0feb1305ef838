package dev.tidelock.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StarvationTest {
    private static final long FIRST = Long.getLong("rivalry.first", 1);
    private static final long SEEDS = Long.getLong("rivalry.seeds", 150);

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
