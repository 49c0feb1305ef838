package dev.tidelock.cluster.control;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

/** Puts arbitrary connectors through {@link Ordeal}s, until there have been {@code -Dedits}. */
class ArbitraryChangesTest {
    private static final int EDITS = Integer.getInteger("edits", 1600);

    @Test
    void everyHeldItemEndsAsOneOfItsConnectorsWouldEndIt() {
        int carried = 0;
        int retried = 0;
        for (int seed = 0; seed < EDITS / Ordeal.EDITS; seed++) {
            var ordeal = new Ordeal(seed);
            assertThat(ordeal.unexplained()).as("seed %d: %s", seed, ordeal).isEmpty();
            carried += ordeal.carried;
            retried += ordeal.retried;
        }

        LoggerFactory.getLogger(getClass())
                .info("{} of {} edits carried items, and {} letters went back", carried, EDITS, retried);
        assertThat(carried).isGreaterThan(EDITS / 4);
        assertThat(retried).isPositive();
    }
}
