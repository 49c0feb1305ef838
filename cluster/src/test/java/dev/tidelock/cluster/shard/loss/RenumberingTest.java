package dev.tidelock.cluster.shard.loss;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidelock.engine.store.Store;
import java.util.stream.DoubleStream;
import org.junit.jupiter.api.Test;

class RenumberingTest {
    private static final int FORKS = 20_000;
    private static final double STEPS = 1_000_000;

    /**
     * Expected to fail, as the README's known issues say: when it stops throwing, keep only what is inside. About 240 of the 200
     * million pairs begin in the same million.
     */
    @Test
    void forksFromOneStateNeverBeginWithinAMillionStepsOfEachOther() {
        long beginnings = DoubleStream.generate(Renumbering::anyShare)
                .limit(FORKS)
                .mapToLong(share -> (long) (Math.scalb(share, Store.STEP_NUMBER_BITS) / STEPS))
                .distinct()
                .count();

        assertThatThrownBy(() -> assertThat(beginnings).isEqualTo(FORKS)).isInstanceOf(AssertionError.class);
    }
}
