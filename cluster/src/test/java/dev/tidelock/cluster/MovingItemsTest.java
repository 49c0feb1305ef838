package dev.tidelock.cluster;

import static dev.tidelock.cluster.TestCluster.at;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.cluster.api.Undeploy;
import dev.tidelock.engine.PartReport;
import dev.tidelock.model.PlacementRule;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a connector holds, through changes and undeploys on real members. */
class MovingItemsTest {
    private static final PlacementRule SPREAD = new PlacementRule("*", null, null, true);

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
    void itemsStayWithTheirSubscribersAndTheDifferenceSaysSo() {
        String feed = "feed(a, b) { sync(a, x) fifo<4>(x, y) sync(y, b) }";
        String after = feed + "main(in, late, early) { feed(in, late) feed(in, early) }";
        cluster.deploy("feeds", feed + "main(in, early) { feed(in, early) }");
        TestClient in = new TestClient(cluster, "feeds", "in");
        in.put(1);

        assertThat(cluster.admin()
                        .deploy(TestCluster.request("feeds", after, false))
                        .difference())
                .contains("= buffer feed#1/x->feed#1/y holds 1 item, which moves to feed#2/x->feed#2/y, for early");
        cluster.deploy("feeds", after);

        in.put(2);
        assertThat(new TestClient(cluster, "feeds", "early").take()).isEqualTo("1");
        assertThat(new TestClient(cluster, "feeds", "late").take()).isEqualTo("2");
    }

    @Test
    void aFullRowOfFifosIsFusedAndCutAgain() {
        String row = "main(in, out) { fifo<2>(in, a) fifo1(a, b) fifo<2>(b, out) }";
        cluster.deploy("row", row, SPREAD);
        TestClient in = new TestClient(cluster, "row", "in");
        TestClient out = new TestClient(cluster, "row", "out");
        List.of(1, 2, 3, 4, 5).forEach(in::put);

        cluster.deploy("row", row);
        assertThat(out.take()).isEqualTo("1");
        in.put(6);
        cluster.deploy("row", row, at("a", "b"), at("in", "c"), at("out", "a"));

        assertThat(IntStream.range(0, 5).mapToObj(_ -> out.take())).containsExactly("2", "3", "4", "5", "6");
        in.put(7);
        assertThat(out.take()).isEqualTo("7");
    }

    @Test
    void deadLettersOutliveAMove() {
        String text = "main(in, out) { fifo<4>(in, z) transformer<\"value.x\">(z, a) sync(a, out) }";
        cluster.deploy("letters", text, SPREAD);
        TestClient in = new TestClient(cluster, "letters", "in");
        List.of("1", "{\"x\": 2}").forEach(in::put);
        assertThat(new TestClient(cluster, "letters", "out").take()).isEqualTo("2");

        cluster.deploy("letters", text);

        assertThat(new TestClient(cluster, "letters", "dead-letter").take()).contains("1");
    }

    @Test
    void moreThanOneMessageHoldsIsMovedThroughAFailover() {
        String queue = "main(in, out) { fifo<200>(in, out) }";
        cluster.deploy("large", queue, at("*", "b"));
        TestClient in = new TestClient(cluster, "large", "in");
        TestClient out = new TestClient(cluster, "large", "out");
        IntStream.rangeClosed(1, 72).forEach(number -> in.put(large(number)));
        assertThat(out.take()).isEqualTo(large(1));

        var move = CompletableFuture.runAsync(
                () -> cluster.deploy("large", queue, at("*", "c")), Thread::startVirtualThread);
        int heir = cluster.shardLedBy("c1");
        TestCluster.await(() -> cluster.shardOf("large", "out").id(), shard -> shard == heir);
        cluster.crash("c1");
        cluster.start("c1");

        assertThat(out.takeAt(1)).isEqualTo(large(1));
        for (int number = 2; number <= 72; number++) {
            assertThat(out.take().equals(large(number))).as("item %d", number).isTrue();
            out.done();
        }
        // Its answer is lost if the member that crashed led the catalog.
        move.exceptionally(_ -> null).join();
        cluster.awaitWhole();
    }

    @Test
    void whatAThousandBuffersShareIsMovedAndDroppedWithoutAThousandCopies() {
        String topic = "main(in, out[1..1000]) { for i = 1..1000 fifo<10>(in, out[i]) }";
        cluster.deploy("topic", topic, at("*", "a"));
        TestClient in = new TestClient(cluster, "topic", "in");
        IntStream.rangeClosed(1, 2).forEach(number -> in.put(large(number)));

        cluster.deploy("topic", topic, at("*", "b"));

        assertThat(new TestClient(cluster, "topic", "out[777]").take().equals(large(1)))
                .isTrue();
        assertThat(cluster.admin().undeploy(new Undeploy("topic", true)).dropped())
                .isEqualTo(1999);
    }

    @Test
    void anUndeployedConnectorLeavesOnlyItsClientsOutcomes() {
        String queue = "main(in, out) { fifo<8>(in, out) }";
        cluster.deploy("unused", queue, at("*", "a"));
        cluster.deploy("used", queue, at("*", "a"));
        int shard = cluster.shardOf("used", "in").id();
        new TestClient(cluster, "used", "in").put(1);
        new TestClient(cluster, "used", "out").take();

        List.of("unused", "used").forEach(name -> cluster.admin().undeploy(new Undeploy(name, false)));

        assertThat(parts(shard))
                .filteredOn(part -> part.connector().endsWith("used"))
                .singleElement()
                .satisfies(part -> assertThat(part.ends()).isEmpty());
        cluster.deploy("used", "main(in, other) { fifo<8>(in, other) }", at("*", "b"));
        cluster.deploy("used", queue, at("*", "c"));
        assertThat(new TestClient(cluster, "used", "out").takeAt(1)).isEqualTo("1");
    }

    @Test
    void aSavedTakeOutlivesAMoveButNotItsPortOrAnUndeploy() {
        String text = "import reo.lossy; main(in, out) { lossy(in, out) }";
        cluster.deploy("waits", text, at("*", "a"));
        TestClient in = new TestClient(cluster, "waits", "in");
        TestClient out = new TestClient(cluster, "waits", "out");
        out.leaveTakeWaiting(1);
        cluster.deploy("waits", text, at("*", "b"));
        in.put(1);
        assertThat(out.take()).isEqualTo("1");
        out.done();

        out.leaveTakeWaiting(2);
        cluster.deploy("waits", text.replace("out)", "other)"), at("*", "b"));
        cluster.deploy("waits", text, at("*", "b"));
        in.put(2);
        assertThat(nextSeq("waits", "out")).isEqualTo(2);

        out.leaveTakeWaiting(2);
        cluster.admin().undeploy(new Undeploy("waits", false));
        cluster.deploy("waits", text, at("*", "b"));
        in.put(3);
        assertThat(nextSeq("waits", "out")).isEqualTo(2);
    }

    private static long nextSeq(String connector, String port) {
        return parts(cluster.shardOf(connector, port).id()).stream()
                .filter(part -> part.connector().equals(connector))
                .flatMap(part -> part.ends().stream())
                .filter(end -> end.name().equals(port))
                .findFirst()
                .orElseThrow()
                .clients()
                .getFirst()
                .nextSeq();
    }

    private static List<PartReport> parts(int shard) {
        CompletableFuture<List<PartReport>> parts = new CompletableFuture<>();
        cluster.members().stream()
                .map(member -> member.leadership(shard))
                .filter(Objects::nonNull)
                .forEach(leader ->
                        leader.submit(0, engine -> parts.complete(engine.admin().report())));
        return parts.join();
    }

    private static String large(int number) {
        return "\"" + number + "x".repeat(1_000_000) + "\"";
    }
}
