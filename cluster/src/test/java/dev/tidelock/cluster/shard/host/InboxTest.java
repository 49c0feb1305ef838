package dev.tidelock.cluster.shard.host;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.reflect.Reflection;
import dev.tidelock.cluster.PortName;
import dev.tidelock.engine.Engine;
import dev.tidelock.engine.shard.CommittedState;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InboxTest {
    private final Engine engine = CommittedState.empty(1).lead(1, 0);
    private final Multiset<Object> expected = HashMultiset.create();
    private final Engine withLossy = Reflection.newProxy(Engine.class, (_, method, arguments) -> {
        if (method.getName().equals("expectRequest")) {
            expected.add(arguments[0]);
            return (Runnable) () -> expected.remove(arguments[0]);
        }
        if (method.getName().equals("runFor")) {
            ((Runnable) arguments[1]).run();
            return null;
        }
        return arguments[0].equals("lossy") && arguments[1].equals("out");
    });
    private final Inbox inbox = new Inbox();
    private final List<String> ran = new ArrayList<>();

    @Test
    void streamsAreHeldBackLongBeforeRequestsAreRefusedAndUntilTheShardHasCaughtUp() {
        for (int task = 0; task < 5; task++) {
            inbox.addRequest(port("busy"), 1 << 20, _ -> {});
        }
        assertThat(inbox.behind(port("busy"))).isTrue();
        assertThat(inbox.full(port("busy"))).isFalse();

        AtomicBoolean readAgain = new AtomicBoolean();
        inbox.whenRoom(port("busy"), () -> readAgain.set(true));
        assertThat(inbox.runBatch(engine)).isEqualTo(2);
        assertThat(readAgain).isFalse();
        assertThat(inbox.runBatch(engine)).isEqualTo(2);
        assertThat(readAgain).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 80})
    void aFloodHoldsBackNeitherOtherConnectorsNorFramesNorJobs(int connectors) {
        IntStream.range(0, 80).forEach(task -> inbox.addRequest(port("busy" + task % connectors), 4 << 20, _ -> {}));
        inbox.runBatch(engine);
        for (int batch = 0; batch < 70; batch++) {
            assertThat(inbox.full(port("busy" + 79 % connectors))).isTrue();
            assertThat(inbox.behind(port("quiet")) || inbox.full(port("quiet")) || inbox.overflowing())
                    .isFalse();
            inbox.addRequest(port("quiet"), 100, note("request"));
            inbox.addFrame(100, note("frame"));
            inbox.addResult(note("result"));
            inbox.runBatch(engine);
            assertThat(ran).containsExactlyInAnyOrder("request", "frame", "result");
            ran.clear();
        }
    }

    @Test
    void framesAndABacklogOfManyConnectorsEachGetAWholeBatch() {
        IntStream.range(0, 400).forEach(task -> inbox.addRequest(port("busy" + task % 40), 64 << 10, _ -> {}));
        List<String> frames = IntStream.range(0, 64).mapToObj(String::valueOf).toList();
        frames.forEach(name -> inbox.addFrame(64 << 10, note(name)));

        assertThat(inbox.runBatch(engine)).isEqualTo(32);
        assertThat(ran).isEqualTo(frames.subList(0, 32));
        assertThat(inbox.hasFrames()).isTrue();

        assertThat(inbox.runBatch(engine)).isEqualTo(32);
        assertThat(ran).isEqualTo(frames);
        assertThat(inbox.hasFrames()).isFalse();
    }

    @Test
    void aFloodThatIsStillArrivingHoldsBackNoOtherConnector() {
        IntStream.range(0, 8).forEach(_ -> inbox.addRequest(port("busy"), 4 << 20, _ -> {}));
        inbox.runBatch(engine);
        inbox.addRequest(port("busy"), 4 << 20, _ -> {});
        assertThat(inbox.full(port("busy"))).isTrue();
        assertThat(inbox.behind(port("quiet")) || inbox.full(port("quiet"))).isFalse();

        inbox.addRequest(port("another"), 4 << 20, _ -> {});
        assertThat(inbox.full(port("another"))).isTrue();
    }

    @Test
    void theEngineExpectsTheRequestsWhoseAbsenceAFrameMayAskAbout() {
        inbox.addRequest(port("lossy"), 4 << 20, note("flood"));
        inbox.addRequest(port("lossy"), 0, _ -> ran.add("take " + expected));
        inbox.addRequest(port("plain"), 8 << 20, _ -> ran.add("other flood " + expected));
        inbox.addFrame(100, _ -> ran.add("frame " + expected));
        inbox.addRequest(port("quiet"), 0, note("neighbour"));
        while (!inbox.isEmpty()) {
            inbox.runBatch(withLossy);
        }

        assertThat(ran).containsExactly("frame [lossy x 2]", "neighbour", "flood", "take [lossy]", "other flood []");
        assertThat(inbox.bytes()).isZero();
    }

    @Test
    void anOrderDoesNotWaitForTheTurnOfALargeRequestThatItFollows() {
        inbox.addRequest(port("large"), 1 << 20, note("large put"));
        inbox.add(0, note("order"));
        IntStream.range(0, 1000).forEach(task -> inbox.addRequest(port("busy" + task % 100), 100_000, _ -> {}));

        inbox.runBatch(engine);
        inbox.runBatch(engine);

        assertThat(ran).containsExactly("large put", "order");
    }

    @Test
    void aFloodAtALossyHoldsBackNoOtherConnectorsFramesOrRequests() {
        IntStream.range(0, 80).forEach(_ -> inbox.addRequest(port("lossy"), 4 << 20, note("flood")));
        inbox.addFrame(100, note("frame"));
        inbox.addRequest(port("quiet"), 0, note("neighbour"));

        inbox.runBatch(withLossy);

        assertThat(ran).containsExactly("frame", "neighbour", "flood");
    }

    @Test
    void aBacklogKeepsEachConnectorsOrderAndAnOrderFollowsAllBeforeIt() {
        inbox.addRequest(port("busy"), 4 << 20, note("first"));
        inbox.addRequest(port("busy"), 4 << 20, note("second"));
        inbox.addRequest(port("busy"), 0, note("close"));
        inbox.add(0, note("freeze"));
        inbox.addRequest(port("quiet"), 0, note("neighbour"));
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
        inbox.addRequest(
                port("busy"), 32 << 20, _ -> ran.add(inbox.full(port("busy")) + " " + inbox.full(port("quiet"))));
        inbox.runBatch(engine);

        assertThat(ran).containsExactly("true false");
        assertThat(inbox.behind(port("busy"))).isFalse();
    }

    @Test
    void aReasonPassesAFloodAtAnotherPortAndNoLaterRequestPassesIt() {
        PortName plain = new PortName("lossy", "in");
        inbox.addRequest(plain, 4 << 20, note("flood"));
        inbox.addRequest(port("lossy"), 0, note("take"));
        inbox.addFrame(100, _ -> ran.add("frame " + expected));
        inbox.addRequest(port("lossy"), 8 << 20, note("many takes"));
        inbox.addRequest(plain, 0, note("put"));
        while (!inbox.isEmpty()) {
            inbox.runBatch(withLossy);
        }

        assertThat(ran).containsExactly("frame [lossy x 2]", "take", "flood", "many takes", "put");
    }

    @Test
    void itsStreamIsNotHeldBackByThatFlood() {
        PortName plain = new PortName("lossy", "in");
        IntStream.range(0, 8).forEach(_ -> inbox.addRequest(plain, 4 << 20, _ -> {}));
        inbox.addRequest(port("lossy"), 0, _ -> {});

        inbox.runBatch(withLossy);

        assertThat(inbox.behind(plain)).isTrue();
        assertThat(inbox.behind(port("lossy"))).isFalse();
    }

    @Test
    void aPortKeepsItsOrderThoughAChangeMakesItAReason() {
        Stream.of("first", "second").forEach(name -> inbox.addRequest(port("lossy"), 4 << 20, note(name)));
        inbox.runBatch(engine);
        inbox.addRequest(port("lossy"), 0, note("close"));
        while (!inbox.isEmpty()) {
            inbox.runBatch(withLossy);
        }

        assertThat(ran).containsExactly("first", "second", "close");
    }

    private static PortName port(String connector) {
        return new PortName(connector, "out");
    }

    private Consumer<Engine> note(String name) {
        return _ -> ran.add(name);
    }
}
