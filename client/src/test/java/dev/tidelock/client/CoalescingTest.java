package dev.tidelock.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.SelectStrategy;
import org.junit.jupiter.api.Test;

class CoalescingTest {
    @Test
    void aCrowdedThreadPausesAndThenLooksAtItsSockets() throws Exception {
        Coalescing crowded = new Coalescing(() -> true);
        long startNanos = System.nanoTime();
        for (int cycle = 0; cycle < 20; cycle++) {
            assertThat(crowded.calculateStrategy(() -> 3, false)).isEqualTo(3);
        }
        assertThat(System.nanoTime() - startNanos).isGreaterThan(20_000_000);
    }

    @Test
    void withNothingReadyItSleepsUntilSomethingIs() throws Exception {
        assertThat(new Coalescing(() -> true).calculateStrategy(() -> 0, false)).isEqualTo(SelectStrategy.SELECT);
    }
}
