package dev.tidelock.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.replication.raft.History;
import dev.tidelock.replication.raft.LogReport;
import dev.tidelock.replication.storage.Disk;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whether a group holds all that the files of a copy do. 300 records of 10,000 bytes bring a snapshot about. */
class ClosedCopyTest extends ClusterTest {
    @ParameterizedTest
    @ValueSource(ints = {3, 300})
    void aGroupCoversACopyThatItLeftBehindButNotOneThatWasAheadOfItsSurvivor(int records) throws IOException {
        cluster.start("a", "b", "c");
        cluster.commit(records, 10_000);
        cluster.assertAllAgree();
        cluster.kill("a");
        History early = stored("a");
        cluster.commit(1);
        LogReport whole = cluster.leader().group().reportLog().join();
        cluster.kill("b", "c");

        cluster.start("a");
        cluster.recover("a");
        cluster.commit(5);
        LogReport recovered = cluster.leader().group().reportLog().join();

        assertThat(whole.covers(early)).isTrue();
        assertThat(whole.covers(stored("b"))).isTrue();
        assertThat(recovered.covers(early)).isTrue();
        assertThat(recovered.covers(stored("b"))).isFalse();
    }

    private History stored(String server) throws IOException {
        return ClosedCopy.read(Disk.LOCAL, cluster.folder(server)).history().allCommitted();
    }
}
