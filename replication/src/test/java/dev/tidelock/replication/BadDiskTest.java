package dev.tidelock.replication;

import static dev.tidelock.replication.Await.PATIENCE;
import static dev.tidelock.replication.Await.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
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
    @ValueSource(strings = {".log", "state", "_meta"})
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
    @ValueSource(strings = {".log", "state", "_meta"})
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
