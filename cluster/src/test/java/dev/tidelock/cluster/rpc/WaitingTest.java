package dev.tidelock.cluster.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class WaitingTest {
    @Test
    void anExecutorsRefusalIsAStopEvenBeforeItsInterrupt() {
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
        threads.shutdown();

        assertThat(Waiting.isStop(catchThrowable(() -> threads.execute(() -> {}))))
                .isTrue();
        assertThat(Waiting.isStop(new IllegalStateException())).isFalse();
    }
}
