package dev.tidelock.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TakeCreditsTest {
    @Test
    void aFullStockIsToppedUpLongBeforeHalfIsUsed() {
        TakeCredits credits = new TakeCredits(SessionOptions.MAX_WINDOW);
        int stock = 0;
        while (stock < SessionOptions.MAX_WINDOW) {
            stock = credits.topUp(0);
        }
        assertThat(credits.topUp(stock - 4_095)).isZero();
        assertThat(credits.topUp(stock - 4_096)).isEqualTo(4_096);
    }
}
