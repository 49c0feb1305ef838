package dev.tidelock.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BackupTest {
    private static final int SEEDS = 300;

    @Test
    void aClusterThatIsReplacedByItsBackupsBreaksNoPromise() {
        Seeds seeds = Seeds.run(seed -> Simulation.runWithRestores(seed, true), 0, SEEDS);

        assertThat(seeds.failures()).isEmpty();
        assertThat(seeds.totals().get("restore")).isGreaterThan(SEEDS);
        assertThat(seeds.totals()).containsKeys("restore during a move or change", "cut is voided");
    }

    @Test
    void backupsThatAreCutWithoutTheHoldBreakPromises() {
        Seeds seeds = Seeds.run(seed -> Simulation.runWithRestores(seed, false), 0, 40);

        assertThat(seeds.failures()).hasSizeGreaterThan(5);
    }
}
