package dev.tidelock.cluster;

import static dev.tidelock.cluster.TestCluster.at;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.cluster.api.Deploy;
import dev.tidelock.cluster.api.Describe;
import dev.tidelock.cluster.api.Inspect;
import dev.tidelock.cluster.api.Trace;
import dev.tidelock.cluster.api.Why;
import dev.tidelock.engine.Limits;
import dev.tidelock.engine.Session;
import dev.tidelock.model.Connector;
import dev.tidelock.model.Settings;
import dev.tidelock.model.Value;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The causes that only an end's own shard knows, asked about from every side of a cut. */
class WhyCausesTest {
    private static final String LARGE = '"' + "x".repeat(Limits.VALUE_BYTES - 2) + '"';

    @SuppressWarnings("NullAway.Init")
    private static TestCluster cluster;

    @BeforeAll
    static void start(@TempDir Path directory) {
        cluster = TestCluster.start(directory, "a1", "b1", "c1");
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void aPutBehindAMissingSeqIsTheCauseAtBothEndsOfABuffer() {
        cluster.deploy("gap", "main(in, out) { fifo<4>(in, out) }");
        send("gap", "in", session -> session.put(3, Value.NULL, Session.NO_TIMEOUT));

        assertThat(await("gap/in", "earlier-seq in").getFirst().text()).contains("client tester", "seq 1,");
        assertThat(await("gap/out", "buffer-empty in->out", "earlier-seq in")
                        .getLast()
                        .client())
                .isEqualTo("tester");
        assertThat(cluster.admin().inspect(new Inspect("gap", 0, false)).ports())
                .flatExtracting(Inspect.PortClients::clients)
                .containsExactly(new Inspect.Client("tester", 0, 1, 1, 1, 0));
    }

    @Test
    void missingSeqsAreNamedAcrossACut() {
        cluster.deploy("gaps", "main(in, out) { sync(in, out) }", at("in", "a"), at("out", "b"));
        send("gaps", "in", session -> session.put(2, Value.NULL, Session.NO_TIMEOUT));
        send("gaps", "out", session -> session.take(2, Session.NO_TIMEOUT));

        await("gaps/in", "earlier-seq in", "earlier-seq out");
        await("gaps/out", "earlier-seq out", "earlier-seq in");
    }

    @Test
    void aMissingTakeBehindALossyIsNamedOnlyToItsReader() {
        cluster.deploy("doubt", "import reo.lossy; main(in, out) { lossy(in, out) }");
        send("doubt", "out", session -> session.take(2, Session.NO_TIMEOUT));

        await("doubt/out", "earlier-seq out", "no-put in");
        await("doubt/in");
    }

    @Test
    void costlyFiltersAreNamedAndHoldUpNoOtherRegion() {
        cluster.deploy("costly", """
    import reo.filter;
    main(in, out, a, b) {
      sync(in, x[0]) fifo<10000>(x[20], out) fifo<9>(a, b)
      { filter<"value.all(a, value.exists_one(b, b == a))">(x[i], x[i + 1]) | i : <0..19> }
    }""", at("*", "a"));
        Value list = Value.json(IntStream.range(0, 95).boxed().toList().toString());
        send(
                "costly",
                "in",
                session -> IntStream.rangeClosed(1, 10_000).forEach(seq -> session.put(seq, list, Session.NO_TIMEOUT)));

        String cause =
                "structure each step takes long to find, since the expressions are costly or many waiting items must be tried together";
        await("costly/in", cause);
        new TestClient(cluster, "costly", "a").put("1");
        await("costly/in", cause);
    }

    @Test
    void aReaderThatKeepsTooMuchIsNamedAcrossACut() {
        for (List<String> sites : List.of(List.of("a", "b"), List.of("b", "a"))) {
            String name = "kept-" + sites.getFirst();
            cluster.deploy(
                    name, "main(in, out) { sync(in, out) }", at("in", sites.getFirst()), at("out", sites.getLast()));
            long items = Limits.KEPT_BYTES / Limits.VALUE_BYTES + 2;
            send(name, "out", session -> {
                // More than there are items, since only a take that waits can be held back.
                for (long seq = 1; seq <= 2 * items; seq++) {
                    session.take(seq, Session.NO_TIMEOUT);
                }
            });
            TestClient in = new TestClient(cluster, name, "in");
            long half = items / 2;
            LongStream.rangeClosed(1, half).forEach(_ -> in.put(LARGE));
            send(
                    name,
                    "in",
                    session -> LongStream.rangeClosed(half + 1, items)
                            .forEach(seq -> session.put(seq, Value.json(LARGE), Session.NO_TIMEOUT)));

            await(name + "/in", "over-limit out");
            // One round may have carried all that waited.
            send(name, "in", session -> session.put(items + 1, Value.NULL, Session.NO_TIMEOUT));
            await(name + "/out", "over-limit out");
        }
    }

    @Test
    void aBufferAtItsConnectorsLimitIsNotCalledFull() {
        cluster.deploy("heavy", "main(in, out) { fifo<1000>(in, out) }");
        Connector queue = cluster.admin().describe(new Describe("heavy")).connector();
        var _ = cluster.admin()
                .deploy(new Deploy("heavy", queue, List.of(), Settings.DEFAULT.withMaxBytes(8), false, true));
        send(
                "heavy",
                "in",
                session ->
                        LongStream.rangeClosed(1, 3).forEach(seq -> session.put(seq, Value.NULL, Session.NO_TIMEOUT)));

        assertThat(await("heavy/in", "over-limit in->out", "no-take out")
                        .getFirst()
                        .text())
                .contains("--max-bytes");
    }

    @Test
    void traceCutsALongValueBetweenCharacters() {
        cluster.deploy("long", "main(in, out) { fifo1(in, out) }");
        Queue<Trace.Step> steps = new ConcurrentLinkedQueue<>();
        Runnable stop = cluster.admin().trace(new Trace("long"), steps::add);

        new TestClient(cluster, "long", "in").put('"' + "é".repeat(200) + '"');

        TestCluster.await(steps::size, count -> count > 0);
        stop.run();
        assertThat(steps.remove().uses())
                .contains(new Trace.Use("put", "in", '"' + "é".repeat(127) + "... (402 bytes in all)", "tester", 1L));
    }

    private static void send(String connector, String port, Consumer<Session> requests) {
        new TestClient(cluster, connector, port).leaveWaiting(requests);
    }

    private static List<Why.Cause> await(String port, String... kindsAndNames) {
        return TestCluster.await(
                () -> cluster.admin().why(new Why(port)).causes(),
                causes -> kinds(causes).equals(List.of(kindsAndNames)));
    }

    private static List<String> kinds(List<Why.Cause> causes) {
        return causes.stream().map(cause -> cause.kind() + " " + cause.name()).toList();
    }
}
