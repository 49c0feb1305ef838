package dev.tidelock.net.tcp;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class StallsTest {
    private final AtomicLong clockNanos = new AtomicLong(-7_000_000_000L);
    private final Stalls stalls = new Stalls(clockNanos::get);

    private long patienceMillisAfter(int seconds, long stallMillis) {
        for (int second = 0; second < seconds; second++) {
            clockNanos.addAndGet(Duration.ofSeconds(1).toNanos());
            stalls.note(Duration.ofMillis(stallMillis).toNanos());
        }
        return Duration.ofNanos(stalls.patienceNanos(Duration.ofMillis(500).toNanos()))
                .toMillis();
    }

    @Test
    void shortStallsAndOneLongPauseDoNotDelayAFailover() {
        assertThat(patienceMillisAfter(30, 60)).isEqualTo(500);
        assertThat(patienceMillisAfter(2, 9_000)).isEqualTo(500);
    }

    @Test
    void recurringStallsAreBorneUpToALimitAndThenForgotten() {
        assertThat(patienceMillisAfter(6, 200)).isEqualTo(1_000);
        assertThat(patienceMillisAfter(6, 9_000)).isEqualTo(1_300);
        assertThat(patienceMillisAfter(20, 0)).isEqualTo(500);
    }
}
