package dev.tidelock.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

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
}
