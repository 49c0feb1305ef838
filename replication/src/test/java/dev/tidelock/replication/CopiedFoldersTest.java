package dev.tidelock.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.net.Await;
import dev.tidelock.replication.GroupStatus.Stop;
import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CopiedFoldersTest extends ClusterTest {
    @BeforeEach
    void commitSome() throws IOException {
        cluster.start("a", "b", "c");
        cluster.commit(5);
        cluster.assertAllAgree();
    }

    @Test
    void foldersThatMoveOneAtATimeNeedNoOperator() throws IOException {
        for (String id : TestCluster.ABC) {
            cluster.stop(id);
            cluster.backUp(id);
            cluster.rollBack(id);
            cluster.commit(1);
            cluster.start(id);
            Await.eventually(
                    () -> assertThat(cluster.server(id).group().hasCaughtUp()).isTrue());
        }
        cluster.kill("a", "b", "c");

        cluster.start("a", "b", "c");
        cluster.assertAllAgree();
        assertThat(cluster.setAside()).isEmpty();
    }

    /** The third is newer than the backups, and nothing but the seals shows that it missed a record. */
    @Test
    void twoThatArePutBackStopTheGroup() throws IOException {
        cluster.kill("a", "b", "c");
        cluster.backUp("a");
        cluster.backUp("b");
        cluster.start("a", "b", "c");
        cluster.commit(5);
        cluster.assertAllAgree();
        cluster.kill("c");
        cluster.commit(1);
        cluster.kill("a", "b");
        cluster.rollBack("a");
        cluster.rollBack("b");

        cluster.start("a", "b", "c");
        cluster.assertStops(Stop.PUT_BACK);

        cluster.acknowledged.removeLast();
        cluster.recover("a", "b", "c");
        cluster.assertAllAgree();
    }
}
