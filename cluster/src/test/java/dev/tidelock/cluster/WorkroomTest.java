package dev.tidelock.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WorkroomTest {
    private static final int LARGE = 6 << 20;

    private final Workroom room = new Workroom(100 << 20);

    @Test
    void oneLargeDeployRunsOneWaitsAndTheNextIsRefusedWhileSmallOnesPass() {
        List<CompletableFuture<String>> others = room.run(LARGE, () -> {
            List<CompletableFuture<String>> two =
                    Stream.generate(this::startLarge).limit(2).toList();
            assertThat(CompletableFuture.anyOf(two.getFirst(), two.getLast()).join())
                    .asString()
                    .contains("limit");
            assertThat(room.run(1000, () -> "passed")).isEqualTo("passed");
            assertThat(two).filteredOn(CompletableFuture::isDone).hasSize(1);
            return two;
        });
        assertThat(others).map(CompletableFuture::join).containsOnlyOnce("ran");
    }

    private CompletableFuture<String> startLarge() {
        return CompletableFuture.supplyAsync(() -> room.run(LARGE, () -> "ran"), Thread::startVirtualThread)
                .exceptionally(Throwable::toString);
    }
}
