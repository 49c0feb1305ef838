package dev.tidelock.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;

class TickerTest {
    private final Loop loop = Loop.next();
    private final BlockingQueue<Long> ranAt = new LinkedBlockingQueue<>();
    private final Ticker sleeper = new Ticker(loop, this::runAndSleep);
    private final Ticker waker = new Ticker(loop, this::wakeAtSix);

    @Test
    void itRunsOnceAfterEachSleepAndSoonerIfWoken() throws InterruptedException {
        loop.executor().execute(() -> {
            sleeper.start();
            waker.start();
        });
        try {
            for (long tick : new long[] {1, 5, 7, 11}) {
                assertThat(ranAt.take()).isEqualTo(tick);
            }
        } finally {
            loop.executor().execute(sleeper::stop);
        }
    }

    private void runAndSleep() {
        ranAt.add(sleeper.ticks());
        sleeper.sleep(3);
    }

    private void wakeAtSix() {
        if (waker.ticks() == 6) {
            sleeper.sleep(0);
            waker.stop();
        }
    }
}
