package dev.tidelock.cluster;

import static dev.tidelock.cluster.TestCluster.at;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidelock.cluster.api.Move;
import dev.tidelock.cluster.api.Status;
import dev.tidelock.cluster.api.Undeploy;
import dev.tidelock.cluster.api.Why;
import dev.tidelock.engine.Session;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Running connectors move between real members. */
class LiveMoveTest {
    private static final String QUEUE = "main(in, out) { fifo<200>(in, out) }";

    @SuppressWarnings("NullAway.Init")
    private static TestCluster cluster;

    @BeforeAll
    static void start(@TempDir Path directory) {
        cluster = TestCluster.start(directory, "a1", "b1", "c1", "a2", "b2", "c2");
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void itemsAndOutcomesGoThereAndBackAndOutliveAChange() {
        cluster.deploy("queue", QUEUE);
        TestClient in = new TestClient(cluster, "queue", "in");
        TestClient out = new TestClient(cluster, "queue", "out");
        List.of(1, 2, 3).forEach(in::put);
        assertThat(out.take()).isEqualTo("1");

        for (String server : List.of("b2", "c1", "b2")) {
            assertThat(move("queue", server).keptAt()).isEqualTo(server);
            assertThat(servers("queue")).containsExactly(server);
            assertThat(out.takeAt(1)).isEqualTo("1");
            assertThat(in.putAt(2, 7)).isEqualTo("CONFLICT");
        }
        assertThat(move("queue", "b2").moved()).isFalse();
        cluster.deploy("queue", QUEUE.replace("200", "300"));

        assertThat(servers("queue")).containsExactly("b2");
        assertThat(List.of(out.take(), out.take())).containsExactly("2", "3");
        assertThat(cluster.admin().move(new Move("queue", null, true)).keptAt()).isNull();
    }

    @Test
    void aSavedTakeStillWaitsAfterAMove() {
        cluster.deploy("feed", "import reo.lossy; main(in, out) { lossy(in, out) }");
        TestClient out = new TestClient(cluster, "feed", "out");
        out.leaveWaiting(session -> session.take(1, Session.NO_TIMEOUT));

        move("feed", servers("feed").contains("c2") ? "b2" : "c2");
        new TestClient(cluster, "feed", "in").put(5);

        assertThat(out.takeAt(1)).isEqualTo("5");
    }

    @Test
    void eachPartOfACutConnectorMovesWithinItsSiteUnderTraffic() {
        try (Traffic traffic = Traffic.acrossSites(cluster)) {
            for (String server : List.of("a1", "b1", "c1", "a2", "b2", "c2", "b1")) {
                move("flow", server);
                traffic.awaitProgress();
            }
            assertThat(servers("flow")).containsExactlyInAnyOrder("a2", "b1", "c2");
        }
        assertThat(cluster.admin().why(new Why("flow/in")).toString()).doesNotContain("reach");
        cluster.admin().undeploy(new Undeploy("flow", true));
    }

    @Test
    void whatRulesTieDownStaysAndTheRestGoes() {
        cluster.deploy("half", QUEUE, at("in", "a"));
        new TestClient(cluster, "half", "in").put(1);
        String tied = leader("half", "in");

        move("half", "c2");

        assertThat(List.of(leader("half", "in"), leader("half", "out"))).containsExactly(tied, "c2");
        move("half", "b1");
        assertThat(List.of(leader("half", "in"), leader("half", "out"))).containsExactly(tied, "b1");
        assertThat(new TestClient(cluster, "half", "out").take()).isEqualTo("1");

        cluster.deploy("tied", QUEUE, at("*", "a"));
        assertThat(move("tied", "b1")).matches(reply -> !reply.moved() && reply.keptAt() == null);
    }

    @Test
    void badRequestsChangeNothing() {
        cluster.deploy("still", QUEUE);

        assertThatThrownBy(() -> move("still", "nobody")).hasMessageContaining("no server 'nobody'");
        assertThatThrownBy(() -> move("nothing", "a1")).hasMessageContaining("no connector named 'nothing'");
        assertThatThrownBy(() -> cluster.admin().move(new Move("still", "a1", true)))
                .hasMessageContaining("either 'to' or 'release'");
    }

    @ParameterizedTest
    @ValueSource(strings = {"source", "target", "catalog"})
    void aCrashWhileItemsAreOnTheirWayLeavesOneOwner(String victim) {
        String name = "large-" + victim;
        cluster.deploy(name, QUEUE);
        move(name, "b2");
        TestClient in = new TestClient(cluster, name, "in");
        TestClient out = new TestClient(cluster, name, "out");
        IntStream.rangeClosed(1, 40).forEach(number -> in.put(large(number)));
        Leadership source = Objects.requireNonNull(cluster.member("b2").leadership(cluster.shardLedBy("b2")));
        long copies = copiesBegun(source);
        String crashed = switch (victim) {
            case "source" -> "b2";
            case "target" -> "c2";
            default -> Objects.requireNonNull(cluster.status().catalog().leader());
        };

        var moving = CompletableFuture.runAsync(() -> move(name, "c2"), Thread::startVirtualThread);
        TestCluster.await(() -> copiesBegun(source), begun -> begun > copies);
        cluster.crash(crashed);
        cluster.start(crashed);
        // Its answer is lost if it was asked of the member that crashed.
        moving.exceptionally(_ -> null).join();
        cluster.awaitWhole();
        TestCluster.await(() -> move(name, "c2"), _ -> true);

        assertThat(servers(name)).containsExactly("c2");
        for (int number = 1; number <= 40; number++) {
            assertThat(out.take().equals(large(number))).as("item %d", number).isTrue();
            out.done();
        }
        assertThat(cluster.admin().undeploy(new Undeploy(name, false)).dropped())
                .isZero();
    }

    private static long copiesBegun(Leadership shard) {
        CompletableFuture<Long> begun = new CompletableFuture<>();
        shard.submit(0, engine -> begun.complete(engine.admin().counters().get("copies_begun")));
        return begun.join();
    }

    private static Move.Reply move(String connector, String server) {
        return cluster.admin().move(new Move(connector, server, false));
    }

    private static String leader(String connector, String port) {
        return Objects.requireNonNull(cluster.shardOf(connector, port).leader());
    }

    private static List<String> servers(String connector) {
        return cluster.admin().status(new Status(connector)).connectors().getFirst().fragments().stream()
                .map(Status.FragmentStatus::server)
                .distinct()
                .toList();
    }

    private static String large(int number) {
        return "\"" + number + "x".repeat(1_000_000) + "\"";
    }
}
