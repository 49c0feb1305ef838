package dev.tidelock.server.ports;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.cluster.Server;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class LeaderWatchTest {
    private final List<String> woken = new ArrayList<>();
    private @Nullable Server leader;
    private CompletableFuture<Boolean> news = new CompletableFuture<>();
    private final LeaderWatch watch = new LeaderWatch(_ -> leader, _ -> news);

    private void elect(String id) {
        leader = new Server(id, "a", id, id + ":7400", "", "", 0);
        CompletableFuture<Boolean> told = news;
        news = new CompletableFuture<>();
        told.complete(true);
    }

    @Test
    void wakesEachWaiterOnceWithTheNewsThatItWaitsFor() {
        watch.onLeader(1, null, () -> woken.add("any"));
        watch.onLeader(1, "s1", () -> woken.add("successor"));
        assertThat(woken).isEmpty();

        elect("s1");
        assertThat(woken).containsExactly("any");

        elect("s2");
        elect("s3");
        assertThat(woken).containsExactly("any", "successor");
    }

    @Test
    void stopsLookingOnceEverybodyHasWithdrawn() {
        watch.onLeader(1, "s1", () -> woken.add("withdrawn")).run();

        elect("s1");

        assertThat(news.getNumberOfDependents()).isZero();
        elect("s2");
        assertThat(woken).isEmpty();
    }
}
