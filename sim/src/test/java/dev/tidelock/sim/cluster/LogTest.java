package dev.tidelock.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.engine.Seek;
import java.util.Arrays;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LogTest {
    @Test
    void subscribersGetTheirItemsThroughAllFaults() {
        Seeds seeds = Seeds.run(Simulation::runLogged, 0, 150);
        assertThat(seeds.failures()).as("replay one with: sim/seeds log SEED").isEmpty();
        assertThat(seeds.totals().keySet())
                .containsAll(Arrays.stream(Seek.Target.values())
                        .map(to -> "subscriber seeks " + to)
                        .toList())
                .contains(
                        "seek is refused",
                        "seek has no answer",
                        "subscriber is refused: missed offsets",
                        "subscriber is refused: the filter failed at offset");
        assertThat(Stream.of("chunks_sealed", "chunks_loaded", "runs", "parts_arrived", "negotiated_steps")
                        .map(seeds.totals()::get))
                .allMatch(count -> count != null && count > 0);
    }
}
