package dev.tidelock.cluster.shard.host;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.tidelock.automaton.Patience;
import dev.tidelock.automaton.search.Step;
import dev.tidelock.cluster.memory.MemoryPlan;
import dev.tidelock.engine.Host;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class JobsTest {
    private static final int PERMIT_COUNT = MemoryPlan.ofServer().largeEvaluations();

    private static final Duration LIMIT = Duration.ofMinutes(2);

    private record Job(Consumer<Patience> work, CountDownLatch finished) implements Host.Job {
        @Override
        public void run(Patience patience) {
            work.accept(patience);
        }

        @Override
        public void finish() {
            finished.countDown();
        }
    }

    @Test
    void aJobKeepsItsReservationUntilTheEngineHasItsResult() throws InterruptedException {
        BlockingQueue<Runnable> inbox = new LinkedBlockingQueue<>();
        Jobs jobs = new Jobs(() -> false, inbox::add);
        Consumer<Patience> large = patience -> {
            patience.reserveResults(Step.MOST_BYTES);
            patience.releaseResults();
        };
        jobs.start(1, new Job(large, new CountDownLatch(1)));
        jobs.start(1, new Job(large, new CountDownLatch(1)));

        Runnable first = inbox.take();
        Runnable early = inbox.poll(200, TimeUnit.MILLISECONDS);
        first.run();

        assertThat(early).isNull();
        inbox.take().run();
    }

    @Test
    void longSearchesWithTheLargestResultsLeaveAReservationToOthers() {
        Jobs jobs = new Jobs(() -> false, Runnable::run);
        CountDownLatch reserved = new CountDownLatch(PERMIT_COUNT);
        CountDownLatch smallFinished = new CountDownLatch(1);
        CountDownLatch finished = new CountDownLatch(PERMIT_COUNT);
        Consumer<Patience> large = patience -> {
            patience.reserveResults(Step.MOST_BYTES / 2);
            patience.reserveResults(Step.MOST_BYTES);
            reserved.countDown();
            while (smallFinished.getCount() > 0) {
                var _ = patience.runsOut(0);
            }
            patience.releaseResults();
        };
        Consumer<Patience> small = patience -> {
            patience.reserveResults(4 << 20);
            patience.releaseResults();
        };
        try {
            for (int deployment = 1; deployment <= PERMIT_COUNT; deployment++) {
                jobs.start(deployment, new Job(large, finished));
            }
            assertThat(Uninterruptibles.awaitUninterruptibly(reserved, LIMIT)).isTrue();
            jobs.start(0, new Job(small, smallFinished));
            assertThat(Uninterruptibles.awaitUninterruptibly(finished, LIMIT)).isTrue();
        } finally {
            smallFinished.countDown();
        }
    }

    @Test
    void jobsWaitForAPermitAndLeaveTheCoresToOthersMeanwhile() {
        Jobs jobs = new Jobs(() -> false, Runnable::run);
        int count = PERMIT_COUNT + 8;
        CountDownLatch started = new CountDownLatch(count);
        CountDownLatch smallFinished = new CountDownLatch(1);
        CountDownLatch finished = new CountDownLatch(count);
        AtomicInteger withPermits = new AtomicInteger();
        AtomicInteger most = new AtomicInteger();
        Consumer<Patience> large = patience -> {
            started.countDown();
            patience.takePermit();
            most.accumulateAndGet(withPermits.incrementAndGet(), Math::max);
            while (smallFinished.getCount() > 0) {
                var _ = patience.runsOut(0);
            }
            withPermits.decrementAndGet();
            patience.returnPermit();
        };
        try {
            for (int deployment = 0; deployment < count; deployment++) {
                jobs.start(deployment, new Job(large, finished));
            }
            assertThat(Uninterruptibles.awaitUninterruptibly(started, LIMIT)).isTrue();
            jobs.start(count, new Job(_ -> {}, smallFinished));
            assertThat(Uninterruptibles.awaitUninterruptibly(finished, LIMIT)).isTrue();
        } finally {
            smallFinished.countDown();
        }
        assertThat(most.get()).isBetween(1, PERMIT_COUNT);
    }
}
