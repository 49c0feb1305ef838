package dev.tidelock.cluster.control.carry;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

/** Puts arbitrary connectors through {@link Ordeal}s, until there have been {@code -Dedits}. */
class ArbitraryChangesTest {
    private static final int EDITS = Integer.getInteger("edits", 1600);

    @Test
    void everyHeldItemEndsAsOneOfItsConnectorsWouldEndIt() {
        judge(Sketch::aroundQueue, 0, EDITS / 4);
    }

    @Test
    void alsoWhereItWaitsForAPartner() {
        judge(Sketch::aroundMeeting, 3, EDITS / 5);
    }

    private void judge(Function<Random, Sketch> first, int morePlaces, int leastCarried) {
        int carried = 0;
        int retried = 0;
        for (int seed = 0; seed < EDITS / Ordeal.EDITS; seed++) {
            var ordeal = new Ordeal(seed, first, morePlaces);
            assertThat(ordeal.unexplained()).as("seed %d: %s", seed, ordeal).isEmpty();
            carried += ordeal.carried;
            retried += ordeal.retried;
        }

        LoggerFactory.getLogger(getClass())
                .info("{} of {} edits carried items, and {} letters went back", carried, EDITS, retried);
        assertThat(carried).isGreaterThan(leastCarried);
        assertThat(retried).isPositive();
    }
}
