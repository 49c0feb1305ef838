package dev.tidelock.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HistoryTest {
    @Test
    void theHistoryEqualsTheClientsRecordThroughAllFaults() {
        Seeds seeds = Seeds.run(Simulation::runRecorded, 0, 300);

        assertThat(seeds.failures())
                .as("replay one with: sim/seeds history SEED")
                .isEmpty();
        assertThat(seeds.totals().keySet())
                .contains(
                        "operation is recorded",
                        "letter is recorded",
                        "steps are found by key",
                        "history is trimmed",
                        "history has expired",
                        "redeploy",
                        "restore");
        assertThat(Stream.of("runs", "parts_arrived", "negotiated_steps", "early_votes", "held_drops")
                        .map(seeds.totals()::get))
                .allMatch(count -> count != null && count > 0);
    }
}
