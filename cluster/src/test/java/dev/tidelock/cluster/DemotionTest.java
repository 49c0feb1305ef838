package dev.tidelock.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidelock.cluster.api.Membership;
import dev.tidelock.cluster.api.Status;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DemotionTest {
    private static final String QUEUE = "main(in, out) { fifo<100000>(in, out) }";

    @TempDir
    Path directory;

    private static boolean leads(Status.Reply status, String server) {
        return Stream.concat(Stream.of(status.catalog()), status.shards().stream())
                .anyMatch(shard -> server.equals(shard.leader()));
    }

    @Test
    void aDemotedServerLeadsOnlyAsALastResortUntilThatIsUndone() {
        try (TestCluster cluster = TestCluster.start(directory, "a1", "b1", "c1")) {
            cluster.admin().demote(new Membership.Demote("a1", false));
            assertThat(leads(cluster.status(), "a1")).isFalse();
            assertThat(cluster.awaitWhole().servers().getFirst().state()).isEqualTo("demoted");
            cluster.deploy("queue", QUEUE, TestCluster.at("*", "a"));
            assertThatThrownBy(() -> cluster.admin().demote(new Membership.Demote("x", false)))
                    .hasMessageContaining("no server 'x'");

            cluster.admin().demote(new Membership.Demote("b1", false));
            cluster.crash("c1");
            assertThat(new TestClient(cluster, "queue", "in").put(1)).isEqualTo(TestClient.COMPLETED);

            cluster.admin().demote(new Membership.Demote("a1", true));
            cluster.awaitStatus(status -> status.shards().stream().allMatch(shard -> "a1".equals(shard.leader())));
        }
    }

    @Test
    void aDemotionThatIsRepeatedAfterItsUndoGetsItsFirstAnswer() {
        try (TestCluster cluster = TestCluster.start(directory, "a1", "b1", "c1")) {
            var call =
                    new AdminCall("first", cluster.status().servers().getFirst().ifVersion());
            var demotion = new Membership.Demote("a1", false);
            cluster.admin().during(call).demote(demotion);
            cluster.admin().demote(new Membership.Demote("a1", true));
            cluster.awaitStatus(status -> leads(status, "a1"));

            assertThat(cluster.admin().during(call).demote(demotion).message()).doesNotContain("no other copy");
        }
    }

    @Test
    void streamsHearOfTheHandoverOfADrain() {
        try (TestCluster cluster = TestCluster.start(directory, "a1", "b1", "c1", "a2")) {
            int shard = cluster.shardLedBy("a1");
            var heard = new AtomicBoolean();
            var _ = Objects.requireNonNull(cluster.member("a1").leadership(shard))
                    .onSuccessor("any", _ -> heard.set(true));

            cluster.admin().drain(new Membership.Drain("a1", false));

            cluster.awaitStatus(status -> !leads(status, "a1"));
            assertThat(heard).isTrue();
        }
    }

    @Test
    void aServerWhoseDiskHangsGivesUpItsLeadsThoughItsStewardHangsToo() {
        var hanging = new AtomicBoolean();
        var mended = new CompletableFuture<Boolean>();
        try (TestCluster cluster = new TestCluster(directory, Duration.ofHours(1), "a1", "b1", "c1")) {
            cluster.disks.put("c1", InterceptedDisk.before("write", () -> hanging.get() && mended.get()));
            cluster.start("a1", "b1", "c1");
            cluster.awaitWhole();
            try {
                hanging.set(true);
                cluster.deploy("queue", QUEUE, TestCluster.at("*", "c"));
                cluster.awaitStatus(found -> found.servers().getLast().state().equals("slow") && !leads(found, "c1"));
            } finally {
                mended.complete(true);
            }
        }
    }

    @Test
    void aServerWithASlowDiskIsNamedAndGivesUpItsLeads() {
        var syncMillis = new AtomicInteger();
        try (TestCluster cluster = new TestCluster(directory, Duration.ofHours(1), "a1", "b1", "c1")) {
            cluster.disks.put("a1", InterceptedDisk.before("sync", () -> {
                Thread.sleep(syncMillis.get());
                return true;
            }));
            cluster.start("a1", "b1", "c1");
            cluster.awaitWhole();
            cluster.deploy("queue", QUEUE, TestCluster.at("*", "a"));
            var writer = new TestClient(cluster, "queue", "in");
            var seq = new AtomicInteger();

            syncMillis.set(300);
            Status.Reply status = TestCluster.await(
                    () -> {
                        assertThat(writer.put(seq.incrementAndGet())).isEqualTo(TestClient.COMPLETED);
                        return cluster.status();
                    },
                    found -> found.servers().getFirst().state().equals("slow") && !leads(found, "a1"));
            syncMillis.set(0);
            assertThat(status.servers().getFirst().reason()).contains("its disk took");
        }
    }
}
