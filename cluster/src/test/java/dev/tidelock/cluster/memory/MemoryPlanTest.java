package dev.tidelock.cluster.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidelock.automaton.search.Step;
import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.memory.WorkPool.Task;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class MemoryPlanTest {
    private static final long MEBIBYTE = 1 << 20;

    private final MemoryPlan plan = new MemoryPlan(256 * MEBIBYTE);

    @ParameterizedTest
    @CsvSource({"64, 0, 0", "256, 0, 120", "256, 128, 50", "16384, 1000, 4000"})
    void thePoolsAddUpToLessThanTheHeap(long heap, long definitions, long deploy) {
        MemoryPlan sized = new MemoryPlan(heap * MEBIBYTE);
        sized.setDefinitionBytes(definitions * MEBIBYTE);

        double limits = sized.work.run(Task.CHECK_DEPLOY, deploy * MEBIBYTE, sized::readings).stream()
                .filter(reading -> reading.name().equals("memory_limit_bytes"))
                .filter(reading -> !Set.of("definitions", "network")
                        .containsAll(reading.labels().values()))
                .mapToDouble(reading -> reading.value() / MEBIBYTE)
                .sum();

        assertThat(limits).isBetween(0.7 * (heap - definitions), 0.875 * (heap - definitions));
    }

    @Test
    void leadersGetLessWhileADeployHasBorrowedTheirRoom() {
        List<Long> shares = new ArrayList<>();
        var _ = plan.watchShards(
                () -> 0,
                () -> shares.add(plan.shardShare(3, 0, plan.heapBytes()).bytes() / MEBIBYTE));

        assertThat(plan.work.run(Task.CHECK_DEPLOY, 120 * MEBIBYTE, () -> true)).isTrue();
        assertThat(shares).containsExactly(18L, 36L);
    }

    @Test
    void aDeployIsRefusedTheRoomThatShardsAndClientsHaveFilled() {
        var _ = plan.watchShards(() -> 60 * MEBIBYTE, () -> {});
        plan.connections.new Claim().hold(30 * MEBIBYTE);

        assertThatThrownBy(() -> plan.work.run(Task.CHECK_DEPLOY, 50 * MEBIBYTE, () -> true))
                .hasFieldOrPropertyWithValue("kind", ClusterException.Kind.REFUSED)
                .hasMessageContainingAll("50 MiB", "items", "49 MiB");
        assertThat(plan.work.run(Task.CHECK_DEPLOY, 49 * MEBIBYTE, () -> true)).isTrue();
    }

    @Test
    void largeDeploysTakeTurnsWhileSmallOnesAndLaterStagesPass() throws InterruptedException {
        Thread second;
        try (var first = plan.work.new Lease(Task.READ_DEPLOY, 0)) {
            first.resize(30 * MEBIBYTE);
            second = Thread.ofPlatform().start(() -> plan.work.run(Task.READ_DEPLOY, 30 * MEBIBYTE, () -> true));

            assertThat(second.join(Duration.ofMillis(100))).isFalse();
            assertThat(plan.work.run(Task.READ_DEPLOY, 2 * MEBIBYTE, () -> true))
                    .isTrue();
            assertThat(plan.work.run(Task.PLACE_DEPLOY, 90 * MEBIBYTE, () -> true))
                    .isTrue();
        }
        second.join();
    }

    @Test
    void aDeployDoesNotWaitWithoutRoomForItsRequest() {
        plan.work.new Lease(Task.READ_DEPLOY, 0).resize(30 * MEBIBYTE);
        plan.requests.new Claim().hold(16 * MEBIBYTE);

        assertThatThrownBy(() -> plan.work.new Lease(Task.READ_DEPLOY, 3 * MEBIBYTE).resize(30 * MEBIBYTE))
                .hasFieldOrPropertyWithValue("kind", ClusterException.Kind.UNAVAILABLE);
    }

    @Test
    void aSearchWaitsForLongOnesOnlyOnceTheHeapIsShort() throws InterruptedException {
        WorkPool work = new MemoryPlan(512 * MEBIBYTE).work;
        var longest = work.new Lease(Task.SEARCH, 0);
        longest.resize(Step.MOST_BYTES);
        for (int search = 0; search < 3; search++) {
            work.new Lease(Task.SEARCH, 0).resize(40 * MEBIBYTE);
        }
        Thread fifth = Thread.ofPlatform().start(() -> work.run(Task.SEARCH, 40 * MEBIBYTE, () -> true));

        assertThat(fifth.join(Duration.ofMillis(100))).isFalse();
        longest.close();
        fifth.join();
    }

    @Test
    void aGibibyteAllowsTheLargestStep() {
        assertThat(new MemoryPlan(1000 * MEBIBYTE)
                        .shardShare(3, 0, 1000 * MEBIBYTE)
                        .stepBytes())
                .isGreaterThan(Step.MOST_BYTES);
    }
}
