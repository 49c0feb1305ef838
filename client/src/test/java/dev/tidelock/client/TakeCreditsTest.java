package dev.tidelock.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TakeCreditsTest {
    @Test
    void aFastReaderKeepsMostOfItsWindowOpen() {
        TakeCredits credits = new TakeCredits(SessionOptions.MAX_WINDOW);
        while (credits.topUp(0) < SessionOptions.MAX_WINDOW) {
            // Each grant is used at once.
        }

        assertThat(credits.topUp(SessionOptions.MAX_WINDOW - 100)).isZero();
        assertThat(credits.topUp(SessionOptions.MAX_WINDOW * 7 / 8)).isPositive();
    }
}
