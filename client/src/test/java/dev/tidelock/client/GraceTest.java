package dev.tidelock.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class GraceTest {
    @Test
    void aStreamThatGetsBusyLosesItsGraceUntilItsNextPing() {
        Grace grace = new Grace();
        grace.advise(32);
        grace.heard(true);
        for (int answer = 0; answer < 32; answer++) {
            assertThat(grace.spendTick()).isTrue();
            grace.heard(false);
        }
        assertThat(grace.spendTick()).isFalse();

        grace.heard(true);

        assertThat(grace.leftTicks()).isEqualTo(32);
    }
}
