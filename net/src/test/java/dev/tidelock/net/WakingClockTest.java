package dev.tidelock.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class WakingClockTest {
    private long millis = 1_000;
    private final WakingClock clock = new WakingClock(() -> TimeUnit.MILLISECONDS.toNanos(millis));

    @Test
    void whatIsFoundOnWakingDoesNotCountWhetherTheTickComesFirstOrNot() {
        run(2_000);
        assertThat(clock.isCaughtUp()).isTrue();
        millis += 600;
        assertThat(clock.isCaughtUp()).isFalse();
        clock.tick();
        run(400);
        assertThat(clock.isCaughtUp()).isFalse();
        run(100);
        assertThat(clock.isCaughtUp()).isTrue();
    }

    @Test
    void aShortStallIsNoFailure() {
        millis += 400;
        assertThat(clock.isCaughtUp()).isTrue();
        clock.tick();
        assertThat(clock.isCaughtUp()).isTrue();
    }

    @Test
    void aStallCountsAsNoTimeWhetherTheTickHasComeOrNot() {
        run(300);
        long before = clock.now();
        assertThat(before).isEqualTo(TimeUnit.MILLISECONDS.toNanos(300));
        millis += 5_000;
        assertThat(clock.now()).isEqualTo(before);
        clock.tick();
        run(200);
        assertThat(clock.now() - before).isEqualTo(TimeUnit.MILLISECONDS.toNanos(200));
        assertThat(clock.reaches(before + TimeUnit.MILLISECONDS.toNanos(400)))
                .isEqualTo(TimeUnit.MILLISECONDS.toNanos(millis + 200));
    }

    private void run(long forMillis) {
        for (long passed = 0; passed < forMillis; passed += 100) {
            millis += 100;
            clock.tick();
        }
    }
}
