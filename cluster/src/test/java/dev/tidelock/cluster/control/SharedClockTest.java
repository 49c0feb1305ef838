package dev.tidelock.cluster.control;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SharedClockTest {
    private static final long MINUTE = 60_000;
    private static final long WAY = 10;

    private long now = 1_000_000;

    /** Each machine's monotonic clock has its own origin. */
    private SharedClock start(long error) {
        long origin = 7 * now + error;
        return new SharedClock(() -> now - origin, now + error);
    }

    private void ask(SharedClock asker, SharedClock other) {
        now += WAY;
        SharedClock.Reading reading = other.read();
        now += WAY;
        asker.heard(reading, 2 * WAY);
    }

    @ParameterizedTest
    @ValueSource(longs = {-MINUTE, MINUTE})
    void theTimeOutlivesRestartsWithWrongClocks(long error) {
        SharedClock running = start(0);
        for (int restarts = 1; restarts <= 3; restarts++) {
            now += MINUTE;
            long before = running.timeNanos() - now;
            SharedClock restarted = start(restarts * error);

            ask(running, restarted);
            ask(restarted, running);
            ask(running, restarted);

            assertThat(running.timeNanos() - now).isEqualTo(before);
            assertThat(restarted.timeNanos() - now).isBetween(before - WAY, before);
            running = restarted;
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {-2 * WAY, -WAY, -1, 0, 1, WAY, 2 * WAY})
    void serversThatStartTogetherComeToAgree(long headStart) {
        SharedClock first = start(headStart < 0 ? 0 : MINUTE);
        now += Math.abs(headStart);
        SharedClock second = start(headStart < 0 ? MINUTE : 0);

        ask(first, second);
        ask(second, first);

        assertThat(first.timeNanos() - second.timeNanos()).isBetween(-WAY, WAY);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, WAY, MINUTE})
    void rightClocksStayRight(long headStart) {
        SharedClock first = start(0);
        now += headStart;
        SharedClock second = start(0);

        ask(second, first);
        ask(first, second);

        assertThat(first.timeNanos()).isEqualTo(now);
        assertThat(second.timeNanos()).isEqualTo(now);
    }
}
