package dev.tidelock.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class LivenessTest {
    private long millis = -1_000;
    private final Liveness liveness = new Liveness(() -> TimeUnit.MILLISECONDS.toNanos(millis));

    @Test
    void whatIsFoundOnWakingDoesNotCountWhetherThePulseComesFirstOrNot() {
        run(2_000);
        assertThat(liveness.isLive()).isTrue();
        millis += 600;
        assertThat(liveness.isLive()).isFalse();
        liveness.pulse();
        run(400);
        assertThat(liveness.isLive()).isFalse();
        run(100);
        assertThat(liveness.isLive()).isTrue();
    }

    @Test
    void aShortStallIsNoFailure() {
        millis += 400;
        assertThat(liveness.isLive()).isTrue();
        liveness.pulse();
        assertThat(liveness.isLive()).isTrue();
    }

    private void run(long forMillis) {
        for (long passed = 0; passed < forMillis; passed += Liveness.PULSE_MILLIS) {
            millis += Liveness.PULSE_MILLIS;
            liveness.pulse();
        }
    }
}
