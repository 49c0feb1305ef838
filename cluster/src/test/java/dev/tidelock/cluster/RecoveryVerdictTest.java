package dev.tidelock.cluster;

import static dev.tidelock.cluster.Backups.QUEUE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidelock.cluster.api.Membership;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What `status` and `recover` say after all three servers have stopped at once, and c1 stays away. */
class RecoveryVerdictTest {
    private final TestCluster cluster;

    RecoveryVerdictTest(@TempDir Path directory) {
        cluster = TestCluster.start(directory, "a1", "b1", "c1");
        cluster.deploy("queue", QUEUE);
        Backups.put(cluster, "queue", 1);
        cluster.awaitWhole();
        cluster.crash("a1", "b1", "c1");
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void twoIntactCopiesLoseNothingOnTheConditionThatIsStated() {
        startTwo();
        assertThatThrownBy(() -> cluster.admin().recover(new Membership.Recover(null, null, true, false, null)))
                .hasMessageContaining("nothing is lost, unless the disk of a1 or b1 was rolled back")
                .hasMessageNotContaining("may vanish");

        Membership.Recovered recovered = Backups.recoverAll(cluster);

        assertThat(recovered.connectors()).isEmpty();
        assertThat(recovered.message()).contains("It has lost nothing, unless").doesNotContain("may have");
        assertThat(Backups.recoverAll(cluster).message()).doesNotContain("may have");
        assertThat(Backups.take(cluster, "queue", 1)).isEqualTo("1");
    }

    @Test
    void anEmptiedCopyIsNotIntact() throws IOException {
        cluster.wipe("b1");

        assertMayHaveLost();
    }

    @Test
    void norIsOneThatWasPutBack() throws IOException {
        Backups.save(cluster, "backup", "groups", "b1");
        Backups.putBack(cluster, "backup", "groups", "b1");

        assertMayHaveLost();
    }

    @Test
    void aServerWhosePortIsOpenIsToBeRestartedAndNotGivenUp() throws IOException {
        InetSocketAddress peer = cluster.config("c1", cluster.folder("c1")).listen();
        startTwo();

        try (var _ = new ServerSocket(peer.getPort(), 50, peer.getAddress())) {
            Backups.awaitStop(cluster, 1, "a restart of c1, whose process is there but stands still");
            assertThat(cluster.awaitStatus(status -> !status.toString().contains("recover"))
                            .unavailable())
                    .isPositive();
        }
    }

    private void assertMayHaveLost() {
        startTwo();

        Membership.Recovered recovered = Backups.recoverAll(cluster);

        assertThat(recovered.connectors()).containsExactly("queue");
        assertThat(recovered.message()).doesNotContain("lost nothing");
        assertThat(Backups.recoverAll(cluster).connectors()).containsExactly("queue");
    }

    /** Returns once every copy of the two has read its files, and asks for the third. */
    private void startTwo() {
        cluster.start("a1", "b1");
        cluster.awaitStatus(status -> status.toString().contains("`recover")
                && !status.toString().matches("(?s).*(to start|to be read|[ab]1, which does not).*"));
    }
}
