package dev.tidelock.net;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class ServerLoopTest {
    private static final Duration PATIENCE = Duration.ofSeconds(20);

    @AutoClose
    private final ServerLoop loop = ServerLoop.start();

    @Test
    void tasksAlarmsAndOtherStrandsGoOnWhileAStrandIsBlocked() {
        var blocked = new CompletableFuture<Boolean>();
        var release = new CompletableFuture<Boolean>();
        Executor strand = loop.strand();
        strand.execute(() -> {
            blocked.complete(true);
            release.join();
        });
        var later = CompletableFuture.supplyAsync(release::isDone, strand);
        assertThat(blocked).succeedsWithin(PATIENCE);

        var rung = new CompletableFuture<Boolean>();
        loop.alarm(() -> rung.complete(loop.inEventLoop())).set(loop.nowNanos() + 1_000_000);

        assertThat(rung).succeedsWithin(PATIENCE).isEqualTo(true);
        assertThat(CompletableFuture.supplyAsync(loop::inEventLoop, loop.strand()))
                .succeedsWithin(PATIENCE)
                .isEqualTo(false);
        release.complete(true);
        assertThat(later).succeedsWithin(PATIENCE).isEqualTo(true);
    }

    @Test
    void whatAStrandHandsToTheLoopKeepsItsOrderThroughTakeovers() {
        List<Integer> seen = new ArrayList<>();
        Executor strand = loop.strand();
        for (int i = 0; i < 5000; i++) {
            int number = i;
            strand.execute(() -> {
                if (number % 500 == 0) {
                    LockSupport.parkNanos(3 * Driver.LOOK_EVERY_NANOS);
                }
                loop.execute(() -> seen.add(number));
            });
        }

        assertThat(CompletableFuture.runAsync(() -> {}, strand).thenApplyAsync(_ -> List.copyOf(seen), loop))
                .succeedsWithin(PATIENCE)
                .isEqualTo(IntStream.range(0, 5000).boxed().toList());
    }

    @Test
    void aStrandLeavesTheLoopOnlyWhileItIsBusyAndCoresAreToSpare() {
        try (var few = ServerLoop.start(1);
                var two = ServerLoop.start(2);
                var many = ServerLoop.start(4)) {
            Executor confined = few.strand();
            Executor free = many.strand();
            assertThat(threadAfter(free, () -> {})).startsWith("loop");

            Runnable waiting = () -> Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100));
            assertThat(threadAfter(two.strand(), waiting)).startsWith("loop");

            Runnable work = () -> compute(100);
            assertThat(threadAfter(confined, work)).startsWith("loop");
            assertThat(threadAfter(two.strand(), work)).startsWith("strand");
            assertThat(threadAfter(free, work)).startsWith("strand");

            Await.eventually(() -> assertThat(threadAfter(free, () -> {})).startsWith("loop"));
        }
    }

    @Test
    void onTwoCoresAStrandThatIsNotHeavyLeavesOnlyACrowdedLoop() {
        try (var two = ServerLoop.start(2)) {
            assertThat(threadAfter(two.strand(), () -> compute(30))).startsWith("loop");

            Executor strand = two.strand();
            CompletableFuture.runAsync(() -> compute(30), strand).join();
            var name = new CompletableFuture<String>();
            Loop.Alarm nextCycle = two.alarm(() ->
                    strand.execute(() -> name.complete(Thread.currentThread().getName())));
            two.execute(() -> {
                compute(200);
                nextCycle.set(two.nowNanos());
            });
            assertThat(name.join()).startsWith("strand");
        }
    }

    private static void compute(int millis) {
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        long untilNanos =
                threads.getCurrentThreadCpuTime() + Duration.ofMillis(millis).toNanos();
        while (threads.getCurrentThreadCpuTime() < untilNanos) {
            Thread.onSpinWait();
        }
    }

    /** The name of the thread that runs the batch after the work's. */
    private static String threadAfter(Executor strand, Runnable work) {
        var name = new CompletableFuture<String>();
        strand.execute(() -> {
            work.run();
            strand.execute(() -> name.complete(Thread.currentThread().getName()));
        });
        return name.join();
    }

    @Test
    void anAlarmRingsOnceAtItsLatestTimeAndAClosedOneNever() {
        List<String> rung = new CopyOnWriteArrayList<>();
        Loop.Alarm moved = loop.alarm(() -> rung.add("moved"));
        Loop.Alarm closed = loop.alarm(() -> rung.add("closed"));
        closed.close();
        closed.set(loop.nowNanos());
        moved.set(loop.nowNanos() + TimeUnit.HOURS.toNanos(1));
        moved.set(loop.nowNanos());

        Future<List<String>> later = loop.schedule(() -> List.copyOf(rung), 50, TimeUnit.MILLISECONDS);
        assertThat(later).succeedsWithin(PATIENCE).isEqualTo(List.of("moved"));
    }
}
