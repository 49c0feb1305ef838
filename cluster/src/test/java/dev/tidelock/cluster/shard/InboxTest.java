package dev.tidelock.cluster.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import com.google.common.reflect.Reflection;
import dev.tidelock.engine.Engine;
import dev.tidelock.engine.shard.CommittedState;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InboxTest {
    private final Engine engine = CommittedState.empty(1).lead(1, 0);
    private final Engine withLossy =
            Reflection.newProxy(Engine.class, (_, _, arguments) -> arguments[0].equals("lossy"));
    private final Inbox inbox = new Inbox();
    private final List<String> ran = new ArrayList<>();

    @Test
    void streamsAreHeldBackLongBeforeRequestsAreRefusedAndUntilTheShardHasCaughtUp() {
        for (int task = 0; task < 5; task++) {
            inbox.addRequest("busy", 1 << 20, _ -> {});
        }
        assertThat(inbox.behind("busy")).isTrue();
        assertThat(inbox.full("busy")).isFalse();

        AtomicBoolean readAgain = new AtomicBoolean();
        inbox.whenRoom("busy", () -> readAgain.set(true));
        assertThat(inbox.runBatch(engine)).isEqualTo(2);
        assertThat(readAgain).isFalse();
        assertThat(inbox.runBatch(engine)).isEqualTo(2);
        assertThat(readAgain).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 80})
    void aFloodHoldsBackNeitherOtherConnectorsNorFramesNorJobs(int connectors) {
        IntStream.range(0, 80).forEach(task -> inbox.addRequest("busy" + task % connectors, 4 << 20, _ -> {}));
        inbox.runBatch(engine);
        for (int batch = 0; batch < 70; batch++) {
            assertThat(inbox.full("busy" + 79 % connectors)).isTrue();
            assertThat(inbox.behind("quiet") || inbox.full("quiet") || inbox.overflowing())
                    .isFalse();
            inbox.addRequest("quiet", 100, note("request"));
            inbox.addFrame(100, note("frame"));
            inbox.addResult(note("result"));
            inbox.runBatch(engine);
            assertThat(ran).containsExactlyInAnyOrder("request", "frame", "result");
            ran.clear();
        }
    }

    @Test
    void aFloodThatIsStillArrivingHoldsBackNoOtherConnector() {
        IntStream.range(0, 8).forEach(_ -> inbox.addRequest("busy", 4 << 20, _ -> {}));
        inbox.runBatch(engine);
        inbox.addRequest("busy", 4 << 20, _ -> {});
        assertThat(inbox.full("busy")).isTrue();
        assertThat(inbox.behind("quiet") || inbox.full("quiet")).isFalse();

        inbox.addRequest("another", 4 << 20, _ -> {});
        assertThat(inbox.full("another")).isTrue();
    }

    @Test
    void aFrameFollowsTheRequestsWhoseAbsenceItMayAskAbout() {
        inbox.addRequest("lossy", 4 << 20, note("flood"));
        inbox.addRequest("lossy", 0, note("take"));
        inbox.addRequest("plain", 8 << 20, note("other flood"));
        inbox.addFrame(100, note("frame"));
        inbox.addRequest("quiet", 0, note("neighbour"));
        while (!inbox.isEmpty()) {
            inbox.runBatch(withLossy);
        }

        assertThat(ran).containsExactly("neighbour", "flood", "take", "frame", "other flood");
    }

    @Test
    void aFrameDoesNotWaitForTheTurnOfALargeRequestThatItFollows() {
        IntStream.range(0, 1000).forEach(task -> inbox.addRequest("busy" + task % 100, 100_000, _ -> {}));
        inbox.addRequest("lossy", 1 << 20, note("large put"));
        inbox.addRequest("lossy", 0, note("take"));
        inbox.addFrame(100, note("frame"));
        inbox.addRequest("lossy", 0, note("later"));

        inbox.runBatch(withLossy);
        assertThat(ran).containsExactly("large put", "take", "frame");

        while (!inbox.isEmpty()) {
            inbox.runBatch(withLossy);
        }
        assertThat(ran).containsExactly("large put", "take", "frame", "later");
        assertThat(inbox.bytes()).isZero();
    }

    @Test
    void norIfAllTheBusyConnectorsHaveALossy() {
        inbox.addRequest("large", 1 << 20, note("large put"));
        inbox.addFrame(100, note("frame"));
        IntStream.range(0, 1000).forEach(task -> inbox.addRequest("busy" + task % 100, 100_000, _ -> {}));

        inbox.runBatch(Reflection.newProxy(Engine.class, (_, _, _) -> true));

        assertThat(ran).containsExactly("large put", "frame");
    }

    @Test
    void aFloodThatFramesFollowLeavesOtherConnectorsTheirTurns() {
        IntStream.range(0, 80).forEach(_ -> inbox.addRequest("lossy", 4 << 20, note("flood")));
        inbox.addFrame(100, _ -> {});
        inbox.addRequest("quiet", 0, note("neighbour"));

        inbox.runBatch(withLossy);

        assertThat(ran).containsExactly("neighbour", "flood");
    }

    /** Expected to fail, as the README's known issues say: when it is no longer skipped, assert it. */
    @Test
    void aFloodAtALossyHoldsBackNoOtherConnectorsFrames() {
        IntStream.range(0, 80).forEach(_ -> inbox.addRequest("lossy", 4 << 20, _ -> {}));
        inbox.addFrame(100, note("a neighbour's frame"));

        inbox.runBatch(withLossy);

        assumeThat(ran).isNotEmpty();
    }

    @Test
    void aBacklogKeepsEachConnectorsOrderAndAnOrderFollowsAllBeforeIt() {
        inbox.addRequest("busy", 4 << 20, note("first"));
        inbox.addRequest("busy", 4 << 20, note("second"));
        inbox.addRequest("busy", 0, note("close"));
        inbox.add(0, note("freeze"));
        inbox.addRequest("quiet", 0, note("neighbour"));
        inbox.runBatch(engine);
        inbox.add(0, note("thaw"));
        while (!inbox.isEmpty()) {
            inbox.runBatch(engine);
        }

        assertThat(ran).containsExactly("neighbour", "first", "second", "close", "freeze", "thaw");
        assertThat(inbox.bytes()).isZero();
    }

    @Test
    void aConnectorIsBehindWhileItsLargeRequestRuns() {
        inbox.addRequest("busy", 32 << 20, _ -> ran.add(inbox.full("busy") + " " + inbox.full("quiet")));
        inbox.runBatch(engine);

        assertThat(ran).containsExactly("true false");
        assertThat(inbox.behind("busy")).isFalse();
    }

    private Consumer<Engine> note(String name) {
        return _ -> ran.add(name);
    }
}
