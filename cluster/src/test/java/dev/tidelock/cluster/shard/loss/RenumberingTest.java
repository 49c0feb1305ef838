package dev.tidelock.cluster.shard.loss;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidelock.engine.store.Store;
import java.util.stream.DoubleStream;
import org.junit.jupiter.api.Test;

class RenumberingTest {
    private static final int FORKS = 20_000;
    private static final double STEPS = 1_000_000;

    /** Only chance parts two forks. By the manual's odds, about 240 of these 200 million pairs begin in the same million. */
    @Test
    void forksFromOneStateRarelyBeginWithinAMillionStepsOfEachOther() {
        assertThat(forksThatMeet()).isLessThan(500);
    }

    /** Expected to fail, as the known issues say. */
    @Test
    void noneDo() {
        long met = forksThatMeet();

        assertThatThrownBy(() -> assertThat(met).isZero()).isInstanceOf(AssertionError.class);
    }

    private static long forksThatMeet() {
        return FORKS
                - DoubleStream.generate(Renumbering::anyShare)
                        .limit(FORKS)
                        .mapToLong(share -> (long) (Math.scalb(share, Store.STEP_NUMBER_BITS) / STEPS))
                        .distinct()
                        .count();
    }
}
