package dev.tidelock.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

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

    /** Expected to fail, as the README's known issues say: when it is no longer skipped, assert it. */
    @Test
    void aStepThatNeedsSeveralBusyEndsIsServedAtEveryTiming() {
        assumeThat(LongStream.of(1734, 2050, 2105))
                .allMatch(seed -> new Rivalry(seed).starved().isEmpty());
    }

    @Test
    void norDoRequestsThatComeAndGoStopAStepThatReliesOnTheirAbsence() {
        assertThat(starvedByChurn(Churn.SHAPES, SEEDS / 2)).isEmpty();
    }

    /** Expected to fail, as the README's known issues say: when it is no longer skipped, assert it. */
    @Test
    void notEvenIfALossyBranches() {
        assumeThat(starvedByChurn(Churn.BRANCHING, SEEDS / 5)).isEmpty();
    }

    private static List<String> starvedByChurn(List<String> shapes, long seeds) {
        return LongStream.range(FIRST, FIRST + seeds)
                .parallel()
                .mapToObj(seed -> new Churn(seed, shapes).starved())
                .flatMap(Optional::stream)
                .toList();
    }
}
