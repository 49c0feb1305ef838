package dev.tidelock.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.cluster.api.Membership;
import dev.tidelock.cluster.api.Status;
import dev.tidelock.net.Bugs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UnfitDiskTest {
    private static final Duration REPLACE_AFTER = Duration.ofSeconds(4);

    @TempDir
    Path directory;

    private static void awaitRunningWithout(TestCluster cluster, String server) {
        Status.Reply status = cluster.awaitStatus(found -> found.shards().size() == 4
                && found.shards().stream()
                        .allMatch(shard -> shard.leader() != null
                                && shard.copies().size() == 3
                                && !shard.copies().contains(server)));
        assertThat(isAway(status, server)).isTrue();
    }

    private static boolean isAway(Status.Reply status, String server) {
        return status.servers().stream()
                .anyMatch(each -> each.id().equals(server) && each.state().equals("away"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"rename", "remove"})
    void aMovedCopyThatCannotBeDeletedIsTriedAgainAndIsNoBug(String failingCall) {
        var failures = new AtomicInteger();
        try (TestCluster cluster = new TestCluster(directory, Duration.ofHours(1), "a1", "b1", "c1", "c2")) {
            cluster.disks.put("c1", InterceptedDisk.before(failingCall, ".deleted]", () -> {
                if (failures.incrementAndGet() < 3) {
                    throw new IOException("the folder is in use");
                }
                return true;
            }));
            cluster.start("a1", "b1", "c1", "c2");
            cluster.awaitWhole();
            long bugs = Bugs.count();

            cluster.admin().drain(new Membership.Drain("c1", false));

            Path copy = cluster.folder("c1").resolve(Backups.CATALOG);
            TestCluster.await(
                    () -> Files.exists(copy) || Files.exists(copy.resolveSibling(".deleted")), there -> !there);
            assertThat(failures).hasValueGreaterThanOrEqualTo(3);
            assertThat(Bugs.count()).isEqualTo(bugs);
        }
    }

    @Test
    void aDiskThatHangsIsReplaced() {
        var hanging = new AtomicBoolean();
        var mended = new CompletableFuture<Boolean>();
        try (TestCluster cluster = new TestCluster(directory, REPLACE_AFTER, "a1", "b1", "c1", "c2")) {
            cluster.disks.put("c2", InterceptedDisk.before("write", () -> hanging.get() && mended.get()));
            cluster.start("a1", "b1", "c1", "c2");
            cluster.awaitWhole();
            try {
                hanging.set(true);
                // Every server saves the catalog that has it.
                cluster.deploy("queue", "main(in, out) { fifo<8>(in, out) }", TestCluster.at("*", "a"));
                awaitRunningWithout(cluster, "c2");
            } finally {
                mended.complete(true);
            }
        }
    }

    @Test
    void aServerWhoseDiskHangsStillNoticesThatItsShardsHaveNoLeader() {
        var hanging = new AtomicBoolean();
        var stuck = new AtomicBoolean();
        var mended = new CompletableFuture<Boolean>();
        try (TestCluster cluster = new TestCluster(directory, Duration.ofHours(1), "a1", "b1", "c1")) {
            cluster.disks.put("c1", InterceptedDisk.before("write", () -> {
                boolean hangs =
                        hanging.get() && Thread.currentThread().getName().equals("steward");
                stuck.compareAndSet(false, hangs);
                return hangs && mended.get();
            }));
            cluster.start("a1", "b1", "c1");
            cluster.awaitWhole();
            TestCluster.await(cluster.member("c1")::health, Health::ready);
            try {
                hanging.set(true);
                cluster.deploy("queue", "main(in, out) { fifo<8>(in, out) }", TestCluster.at("*", "a"));
                TestCluster.await(stuck::get, Boolean::booleanValue);
                cluster.crash("a1", "b1");
                TestCluster.await(cluster.member("c1")::health, health -> !health.ready());
            } finally {
                mended.complete(true);
            }
        }
    }

    @Test
    void aShardFormsWithoutAServerThatJoinsWithAFullDisk() {
        try (TestCluster cluster = TestCluster.start(directory, REPLACE_AFTER, "a1", "b1", "c1")) {
            cluster.disks.put("c2", InterceptedDisk.before("write", () -> {
                throw new IOException("No space left on device");
            }));
            cluster.start("c2");
            awaitRunningWithout(cluster, "c2");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void evenIfAConnectorIsPlacedOnItBeforeTheDiskFails(boolean byAChange) {
        var placed = new CompletableFuture<Boolean>();
        try (TestCluster cluster = TestCluster.start(directory, Duration.ofSeconds(2), "a1", "b1", "c1")) {
            if (byAChange) {
                cluster.deploy("queue", "main(in, out) { fifo<8>(in, out) }", TestCluster.at("*", "a"));
            }
            cluster.disks.put("d1", InterceptedDisk.before("write", () -> {
                placed.get();
                throw new IOException("No space left on device");
            }));
            CompletableFuture<Void> deploy;
            try {
                cluster.start("d1");
                cluster.awaitStatus(status -> status.shards().size() == 4 || isAway(status, "d1"));
                deploy = CompletableFuture.runAsync(
                        () -> cluster.deploy("queue", "main(in, out) { fifo<8>(in, out) }", TestCluster.at("*", "d")));
                cluster.awaitStatus(status -> status.connectors().stream()
                                .anyMatch(connector -> !connector.state().equals("running"))
                        || deploy.isDone());
            } finally {
                placed.complete(true);
            }
            cluster.awaitStatus(status -> isAway(status, "d1"));

            cluster.awaitStatus(status -> status.unavailable() == 0
                    && status.connectors().stream()
                            .allMatch(connector -> connector.state().equals("running")));
            assertThat(deploy.handle((_, failure) -> String.valueOf(failure)).join())
                    .doesNotContain("cannot be stopped");
        }
    }
}
