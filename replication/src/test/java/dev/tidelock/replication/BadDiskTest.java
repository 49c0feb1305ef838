package dev.tidelock.replication;

import static dev.tidelock.net.Await.PATIENCE;
import static dev.tidelock.net.Await.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.replication.storage.Disk;
import dev.tidelock.replication.storage.FakeDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BadDiskTest extends ClusterTest {
    private void commitSlowly(int records) {
        for (int i = 0; i < records; i++) {
            cluster.commit(1, 64 << 10);
        }
    }

    private void damage(String server, String ending) throws IOException {
        List<Path> files = cluster.files(server, ending);
        assertThat(files).isNotEmpty();
        for (Path file : files) {
            byte[] bytes = Files.readAllBytes(file);
            bytes[bytes.length / 2] ^= 1;
            Files.write(file, bytes, StandardOpenOption.WRITE);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {".log", "state", "label"})
    void aCopyWithDamagedFilesCatchesUp(String ending) throws IOException {
        cluster.start("a", "b", "c");
        commitSlowly(40);
        cluster.assertAllAgree();
        cluster.kill("b");
        damage("b", ending);
        cluster.start("b");
        cluster.commit(10);
        cluster.assertAllAgree();
    }

    @ParameterizedTest
    @ValueSource(strings = {".log", "state", "label"})
    void aCopyWithMissingFilesCatchesUp(String ending) throws IOException {
        cluster.start("a", "b", "c");
        commitSlowly(60);
        cluster.assertAllAgree();
        cluster.kill("b");
        for (Path file : cluster.files("b", ending)) {
            Files.delete(file);
        }
        cluster.start("b");
        cluster.commit(10);
        cluster.assertAllAgree();
    }

    @ParameterizedTest
    @ValueSource(strings = {".log", "state"})
    void aLeaderThatFindsDamageWhileFeedingAFollowerRepairsItself(String ending) throws IOException {
        cluster.start("a", "b", "c");
        cluster.assertAllAgree();
        String leader = cluster.leader().id();
        String behind = cluster.others(leader).getFirst();
        cluster.kill(behind);
        if (ending.equals("state")) {
            commitSlowly(60);
        } else {
            cluster.commit(1, 64 << 10);
            cluster.commit(300, 8);
        }
        cluster.assertAllAgree();
        damage(leader, ending);
        cluster.start(behind);
        cluster.assertAllAgree();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void theOnlyCopyNoticesDamageToItsLastWriteAfterAPowerCut(int seed) throws IOException {
        var disk = new FakeDisk(seed, 4096);
        cluster.disks.put("a", disk);
        cluster.start("a", List.of("a"));
        cluster.commit(1, 100);
        cluster.commit(1, 100);
        disk.inject(_ -> FakeDisk.Fault.DEAD);
        cluster.kill("a");
        disk.losePower();
        Path segment = disk.list(cluster.folder("a").resolve("data/log")).getFirst();
        try (Disk.File file = disk.openToRead(segment)) {
            disk.flipBit(segment, (int) file.size() - 1);
        }

        Group group = cluster.start("a", List.of("a")).group();

        eventually(() -> assertThat(group.status().waitingFor()).startsWith("an operator"));
    }

    @Test
    void theOnlyCopyDiscardsNothingUntilAnOperatorSaysSo() throws IOException {
        cluster.start("a", List.of("a"));
        commitSlowly(3);
        cluster.kill("a");
        damage("a", ".log");
        Group group = cluster.start("a", List.of("a")).group();
        eventually(() -> assertThat(group.status().waitingFor()).startsWith("an operator"));
        assertThat(group.forceMembers(List.of("a"))).succeedsWithin(PATIENCE);
        assertThat(cluster.leader().ledger().numbers()).containsExactly(0L);
    }

    private void assertStranded() {
        eventually(() -> assertThat(cluster.servers())
                .allMatch(server -> server.group().status().role() == GroupStatus.Role.STRANDED));
        assertThat(cluster.leaders()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"state", "label"})
    void copiesThatAreAllDamagedWaitThroughRestartsUntilOneHasItsFilesBack(String ending) throws IOException {
        cluster.start("a", "b", "c");
        commitSlowly(60);
        cluster.assertAllAgree();
        cluster.kill("a", "b", "c");
        cluster.backUp("b");
        for (String server : TestCluster.ABC) {
            damage(server, ending);
        }
        for (int start = 0; start < 2; start++) {
            cluster.start("a", "b", "c");
            assertStranded();
            cluster.kill("a", "b", "c");
        }
        cluster.rollBack("b");
        cluster.start("a", "b", "c");
        // A backup may be of any age. Only the very files that the copy wrote end the wait.
        cluster.assertStops(GroupStatus.Stop.PUT_BACK);
        cluster.kill("a", "b", "c");
        cluster.reseal("b");
        cluster.start("a", "b", "c");
        cluster.assertAllAgree();
        eventually(() -> assertThat(cluster.folder("a").resolve("incomplete")).doesNotExist());
    }

    @Test
    void aGroupThatHadRecordsIsFoundedAgainOnlyByAnOperator() throws IOException {
        cluster.knownToHaveHadRecords = true;
        cluster.start("a", "b", "c");
        assertStranded();
        cluster.servers().stream()
                .map(server -> server.group().forceMembers(TestCluster.ABC))
                .toList()
                .forEach(forced -> assertThat(forced).succeedsWithin(PATIENCE));
        cluster.commit(1);
        cluster.assertAllAgree();
    }

    @Test
    void emptyCopiesThatWereStartedAmidMovesStopUntilAnOperatorActs() throws IOException {
        cluster.knownToHaveHadRecords = true;
        cluster.start("a", "c");
        var _ = cluster.start("b", List.of("a", "b"));
        cluster.assertStops(GroupStatus.Stop.DAMAGED);
        cluster.servers().stream()
                .map(server -> server.group().forceMembers(TestCluster.ABC))
                .toList()
                .forEach(forced -> assertThat(forced).succeedsWithin(PATIENCE));
        cluster.commit(1);
        cluster.assertAllAgree();
    }

    @Test
    void strayFilesOnEveryServerAreLeftAlone() throws IOException {
        cluster.start("a", "b", "c");
        commitSlowly(60);
        cluster.assertAllAgree();
        cluster.kill("a", "b", "c");
        List<Path> strays = TestCluster.ABC.stream()
                .flatMap(server -> Stream.of(
                                "snapshots/snapshot_40.bak", "snapshots/snapshot_999", "log/segment-1 (copy).log")
                        .map(cluster.folder(server).resolve("data")::resolve))
                .toList();
        for (Path stray : strays) {
            Files.writeString(stray, "x".repeat(100));
        }
        cluster.start("a", "b", "c");
        commitSlowly(20);
        cluster.assertAllAgree();
        assertThat(strays).allMatch(Files::exists);
    }

    @Test
    void aLeaderThatCannotWriteStepsAsideAndReturnsOnceItCan() throws IOException {
        cluster.start("a", "b", "c");
        cluster.assertAllAgree();
        String failing = cluster.leader().id();
        // The log cannot grow past its first file while a folder has the second one's name.
        Path obstacle = Files.createDirectory(cluster.folder(failing).resolve("data/log/segment-2.log"));
        commitSlowly(8);
        eventually(() -> assertThat(cluster.status(failing).waitingFor()).startsWith("the disk of " + failing));
        assertThat(cluster.leader().id()).isNotEqualTo(failing);
        Files.delete(obstacle);
        cluster.assertAllAgree();
    }
}
