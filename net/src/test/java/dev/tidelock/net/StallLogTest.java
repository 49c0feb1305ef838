package dev.tidelock.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class StallLogTest {
    private static long millis(long count) {
        return Duration.ofMillis(count).toNanos();
    }

    @Test
    void aLongStallIsToldOnceASecondUnlessAMuchLongerOneFollows() {
        var clockNanos = new AtomicLong(-millis(5_000));
        List<String> lines = new ArrayList<>();
        var stalls = new StallLog("It", clockNanos::get, lines::add);

        stalls.note(millis(200));
        stalls.note(millis(300), 280);
        stalls.note(millis(310));
        stalls.note(millis(900));
        clockNanos.addAndGet(millis(1_000));
        stalls.note(millis(260));

        assertThat(lines)
                .containsExactly(
                        "It stood still for 300 ms, with 280 ms of garbage collection",
                        "It stood still for 900 ms",
                        "It stood still for 260 ms");
    }
}
