package dev.tidelock.cluster;

import static dev.tidelock.cluster.TestCluster.at;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.cluster.api.Inspect;
import dev.tidelock.cluster.api.Status;
import dev.tidelock.cluster.api.Undeploy;
import dev.tidelock.cluster.api.Why;
import dev.tidelock.model.Value;
import dev.tidelock.net.Bugs;
import dev.tidelock.net.NoBugs;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HaltsTest {
    private static final String QUEUE = "main(in, out) { fifo<%d>(in, out) }";

    @Test
    @Tag(NoBugs.PLANTS_ONE)
    void aConnectorThatKeepsBreakingItsShardStopsAloneUntilItIsChangedOrUndeployed(@TempDir Path directory) {
        try (TestCluster cluster = TestCluster.start(directory, "a1", "b1", "c1")) {
            cluster.deploy("faulty", QUEUE.formatted(1), at("in", "a"), at("out", "b"));
            cluster.deploy("sound", QUEUE.formatted(9), at("in", "a"), at("out", "a"));
            int shard = cluster.shardOf("faulty", "in").id();
            assertThat(cluster.shardOf("sound", "in").id()).isEqualTo(shard);
            TestClient writer = new TestClient(cluster, "faulty", "in");
            TestClient neighbour = new TestClient(cluster, "sound", "in");
            assertThat(writer.put(1)).isEqualTo(TestClient.COMPLETED);
            long bugs = Bugs.count();

            breakUntilHalted(cluster, shard);

            assertThat(writer.putAt(2, 2)).isEqualTo("HALTED");
            assertThat(neighbour.put(1)).isEqualTo(TestClient.COMPLETED);
            assertThat(cluster.admin()
                            .inspect(new Inspect("faulty", 0, true, null, null))
                            .unreachable())
                    .singleElement()
                    .asString()
                    .contains("faulty is halted");
            assertThat(cluster.admin().why(new Why("faulty/in")).causes())
                    .allMatch(cause -> cause.text().startsWith("faulty is halted"));
            String leader =
                    Objects.requireNonNull(cluster.shardOf("sound", "in").leader());
            cluster.crash(leader);
            assertThat(writer.putAt(2, 2)).isEqualTo("HALTED");
            assertThat(neighbour.put(2)).isEqualTo(TestClient.COMPLETED);
            assertThat(Bugs.count()).isEqualTo(bugs + 2);
            cluster.start(leader);
            cluster.awaitWhole();

            cluster.deploy("faulty", QUEUE.formatted(2), at("in", "a"), at("out", "b"));

            assertThat(problems(cluster.status())).isEmpty();
            assertThat(writer.putAt(2, 2)).isEqualTo(TestClient.COMPLETED);
            assertThat(new TestClient(cluster, "faulty", "out").take()).isEqualTo("1");
            assertThat(writer.putAt(3, 3)).isEqualTo(TestClient.COMPLETED);

            breakUntilHalted(cluster, shard);

            assertThat(cluster.admin().undeploy(new Undeploy("faulty", true)).dropped())
                    .isEqualTo(2);
            assertThat(problems(cluster.status())).isEmpty();
        }
    }

    @Test
    @Tag(NoBugs.PLANTS_ONE)
    void whyNamesAHaltBeyondACut(@TempDir Path directory) {
        try (TestCluster cluster = TestCluster.start(directory, "a1", "b1", "c1")) {
            cluster.deploy("faulty", "main(in, out) { sync(in, out) }", at("in", "a"), at("out", "b"));

            breakUntilHalted(cluster, cluster.shardOf("faulty", "in").id());

            assertThat(cluster.admin().why(new Why("faulty/out")).causes())
                    .anyMatch(cause -> cause.text().startsWith("faulty is halted"))
                    .noneMatch(cause -> cause.kind().equals("unreachable"));
        }
    }

    /** The bug strikes when a put at the full buffer is refused, which takes a timer, a sweep and a commit. */
    private static void breakUntilHalted(TestCluster cluster, int shard) {
        List<String> problems = TestCluster.await(
                () -> {
                    cluster.members().stream()
                            .map(member -> member.leadership(shard))
                            .filter(Objects::nonNull)
                            .forEach(HaltsTest::plantBug);
                    return problems(cluster.status());
                },
                found -> !found.isEmpty());
        assertThat(problems).singleElement().asString().startsWith("faulty is halted");
    }

    private static void plantBug(Leadership leader) {
        var caller = new TestClient.Listener() {
            @Override
            public void refused(long seq, String reason) {
                throw new IllegalStateException("planted by the test");
            }
        };
        leader.submit(
                new PortName("faulty", "in"),
                0,
                engine -> engine.open("faulty", "in", UUID.randomUUID().toString(), false, caller)
                        .put(1, Value.json("0"), 1_000_000));
    }

    private static List<String> problems(Status.Reply status) {
        return status.connectors().stream()
                .flatMap(connector -> connector.problems().stream())
                .toList();
    }
}
