package dev.tidelock.replication;

import static dev.tidelock.net.Await.eventually;
import static dev.tidelock.replication.TestCluster.ABC;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.replication.storage.Disk;
import dev.tidelock.replication.storage.FakeDisk;
import dev.tidelock.replication.storage.FakeDisk.Fault;
import dev.tidelock.replication.storage.FakeDisk.Operation;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whole groups on disks that fail, and then lose power. */
class FailingDiskTest extends ClusterTest {
    private final Map<String, FakeDisk> disks = new HashMap<>();

    @BeforeEach
    void start() throws IOException {
        ABC.forEach(id -> disks.put(id, new FakeDisk(id.hashCode(), 4096)));
        cluster.disks.putAll(disks);
        cluster.start("a", "b", "c");
        cluster.commit(10);
    }

    private void losePowerEverywhere() throws IOException {
        disks.values().forEach(disk -> disk.inject(_ -> Fault.DEAD));
        cluster.kill("a", "b", "c");
        disks.values().forEach(FakeDisk::losePower);
        cluster.start("a", "b", "c");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recordsThatFollowAFailedFsyncSurviveAPowerCutOnEveryServer(boolean leaderFailsToo) throws IOException {
        cluster.assertAllAgree();
        String spared = leaderFailsToo ? "" : cluster.leader().id();
        disks.forEach((id, disk) -> disk.inject(
                call -> call.operation() == Operation.SYNC && !id.equals(spared) ? Fault.ERROR : Fault.NONE));
        int acknowledged = cluster.acknowledged.size();
        cluster.offer(cluster.leader(), 1, 64 << 10);
        assertThat(cluster.acknowledged).hasSize(acknowledged);
        disks.values().forEach(FakeDisk::heal);
        cluster.commit(10);
        cluster.assertAllAgree();
        losePowerEverywhere();
        cluster.assertAllAgree();
        for (var disk : disks.entrySet()) {
            assertThat(disk.getValue().kind(cluster.folder(disk.getKey()).resolve("damaged")))
                    .isEqualTo(Disk.Kind.NOTHING);
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"WRITE", "SYNC", "RENAME", "SYNC_DIRECTORY"})
    void aFetchedSnapshotCountsOnlyOnceItIsSaved(Operation failing) throws IOException {
        cluster.kill("c");
        for (int i = 0; i < 60; i++) {
            cluster.commit(1, 64 << 10);
        }
        var failures = new AtomicInteger();
        FakeDisk disk = disks.computeIfAbsent("c", _ -> new FakeDisk(0, 4096));
        disk.inject(call -> call.operation() == failing
                        && call.path().toString().contains("snapshots/temp")
                        && failures.getAndIncrement() == 0
                ? Fault.ERROR
                : Fault.NONE);
        cluster.start("c");
        eventually(() -> assertThat(failures).hasPositiveValue());
        cluster.assertAllAgree();

        // A copy may apply what the others have saved. A commit that needs c makes it vouch for all before that.
        cluster.kill("a");
        cluster.commit(1);

        // The others lose everything, so only what c has saved can bring the records back.
        disk.inject(_ -> Fault.DEAD);
        cluster.kill("b", "c");
        disk.losePower();
        cluster.disks.putAll(Map.of("a", new FakeDisk(1, 4096), "b", new FakeDisk(2, 4096)));
        cluster.start("a", "b", "c");
        cluster.assertAllAgree();
    }
}
