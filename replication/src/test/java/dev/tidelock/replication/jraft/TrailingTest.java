package dev.tidelock.replication.jraft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TrailingTest {
    private static final long MILLISECOND = 1_000_000;

    private final List<String> sent = new ArrayList<>();
    private final List<Runnable> timers = new ArrayList<>();
    private long nowNanos;
    private double pressure = 1;
    private final Trailing trailing = new Trailing(() -> nowNanos, () -> pressure, _ -> timers::add);

    @BeforeEach
    void learnThatNearIsQuicker() {
        CompletableFuture<Boolean> near = send("near", 0, 100);
        CompletableFuture<Boolean> far = send("far", 0, 100);
        nowNanos += 4 * MILLISECOND;
        near.complete(true);
        nowNanos += 6 * MILLISECOND;
        far.complete(true);
        sent.clear();
    }

    @Test
    void onlyTheSlowerFollowersRecordsWaitAndTheyKeepTheirOrder() {
        for (int record = 1; record <= 2; record++) {
            var _ = send("far", record, 100);
            var _ = send("near", record, 100);
        }
        assertThat(sent).containsExactly("near 1", "near 2");

        timers.forEach(Runnable::run);
        assertThat(sent).containsExactly("near 1", "near 2", "far 1", "far 2");
    }

    @Test
    void nothingWaitsWithoutPressure() {
        pressure = 0;
        var _ = send("far", 1, 100);

        assertThat(sent).containsExactly("far 1");
    }

    @Test
    void nothingWaitsOnceTheQuickerFollowerIsSilent() {
        var _ = send("far", 1, 100);
        nowNanos += Trailing.SILENCE_NANOS;
        var _ = send("far", 2, 100);

        assertThat(sent).containsExactly("far 1", "far 2");
    }

    @Test
    void aLargeRequestTakesThoseBeforeItAlong() {
        var _ = send("far", 1, 100);
        var _ = send("far", 2, Trailing.SMALL_BYTES + 1);

        assertThat(sent).containsExactly("far 1", "far 2");
    }

    /** Returns the reply, for the test to complete. */
    private CompletableFuture<Boolean> send(String to, int record, int bytes) {
        var reply = new CompletableFuture<Boolean>();
        var _ = trailing.send(to, bytes, () -> {
            sent.add(to + " " + record);
            return reply;
        });
        return reply;
    }
}
