package dev.tidelock.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PacerTest {
    private static final long MILLISECOND = 1_000_000;

    private final Pacer pacer = new Pacer();
    private final long nowNanos = System.nanoTime();

    @Test
    void aServersAdviceLengthensTheGapToAtMostHalfOfTheWait() {
        assertThat(gapMillis(24, 5)).isEqualTo(5);
        assertThat(gapMillis(24, 15)).isEqualTo(12);
        assertThat(gapMillis(60, 15)).isEqualTo(15);
    }

    @Test
    void aLongWaitAloneLengthensNothing() {
        assertThat(gapMillis(90, 0)).isZero();
    }

    @Test
    void aBusySessionGathersWithoutAdvice() {
        for (int i = 0; i < 50; i++) {
            pacer.sent(100, nowNanos);
        }

        assertThat(gapMillis(90, 0)).isEqualTo(2);
    }

    @Test
    void adviceDoesNotHoldBackAMessageThatIsLargeAlready() {
        for (int sentAtMillis = -99; sentAtMillis <= 0; sentAtMillis++) {
            pacer.sent(8, nowNanos + sentAtMillis * MILLISECOND);
            pacer.answered(90 * MILLISECOND, 15);
        }

        assertThat(pacer.delayNanos(true, nowNanos)).isBetween(4 * MILLISECOND, 5 * MILLISECOND);
    }

    @Test
    void aCallerThatWaitsForEachAnswerIsNeverDelayed() {
        assertThat(gapMillis(60, 15)).isPositive();

        assertThat(pacer.delayNanos(false, nowNanos)).isZero();
    }

    private long gapMillis(int waitMillis, int advisedMillis) {
        for (int i = 0; i < 200; i++) {
            pacer.answered(waitMillis * MILLISECOND, advisedMillis);
        }
        pacer.sent(1, nowNanos);
        return Math.round((double) pacer.delayNanos(true, nowNanos) / MILLISECOND);
    }
}
