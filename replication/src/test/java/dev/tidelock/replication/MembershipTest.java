package dev.tidelock.replication;

import static dev.tidelock.net.Await.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidelock.net.Await;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class MembershipTest extends ClusterTest {
    private static final List<String> ABD = List.of("a", "b", "d");

    @BeforeEach
    void startGroupWithSnapshots() throws IOException {
        cluster.start("a", "b", "c");
        for (int round = 0; round < 10; round++) {
            cluster.commit(5, 64 << 10);
        }
        cluster.assertAllAgree();
    }

    private void change(List<String> members) {
        assertThat(cluster.leader().group().changeMembers(members)).succeedsWithin(PATIENCE);
    }

    private void replaceDeadCByD() throws IOException {
        cluster.kill("c");
        cluster.commit(10);
        cluster.start("d", TestCluster.ABC);
        change(ABD);
        cluster.commit(10);
        cluster.assertAllAgree();
    }

    @Test
    void aDeadCopyIsReplacedAndNeverWaitedForAgain() throws IOException {
        replaceDeadCByD();
        cluster.kill("a", "b", "d");
        cluster.start("a", "b", "d");
        cluster.assertAllAgree();
        assertThat(cluster.status("d").members()).isEqualTo(ABD);
    }

    @Test
    void aDiskFromBeforeTheChangeFindsThePresentMembers() throws IOException {
        cluster.backUp("b");
        replaceDeadCByD();
        cluster.kill("b");
        cluster.rollBack("b");
        cluster.start("b");
        cluster.assertAllAgree();
        assertThat(cluster.status("b").members()).isEqualTo(ABD);
    }

    @Test
    void aLeaderLeavesByHandingOver() throws IOException {
        String leaving = cluster.leader().id();
        List<String> members = new ArrayList<>(cluster.others(leaving));
        members.add("d");
        cluster.start("d", members);
        assertThatThrownBy(() -> change(members)).hasMessageContaining("must hand over");
        change(List.of("a", "b", "c", "d"));
        assertThat(cluster.leader().group().transferLeadership("d")).succeedsWithin(PATIENCE);
        change(members);
        cluster.stop(leaving);
        cluster.commit(10);
        cluster.assertAllAgree();
        assertThat(cluster.status("d").members()).isEqualTo(members);
    }

    @Test
    void aCopyThatMissedTheChangeHelpsToElectTheNewMember() throws IOException {
        cluster.leader().group().transferLeadership("a").join();
        cluster.start("d", TestCluster.ABC);
        Await.eventually(() -> assertThat(cluster.status("d").role()).isEqualTo(GroupStatus.Role.CATCHING_UP));
        cluster.proxy.isolate("b");
        change(ABD);
        cluster.commit(10);
        cluster.kill("a", "c");
        cluster.proxy.heal();
        cluster.assertAllAgree();
        assertThat(cluster.leader().id()).isEqualTo("d");
    }

    @Test
    void aServerThatLeftIsWaitedForWhileOnlyOneLogHasItsLeaving() throws IOException {
        cluster.leader().group().transferLeadership("a").join();
        cluster.start("d", TestCluster.ABC);
        Await.eventually(() -> assertThat(cluster.status("d").role()).isEqualTo(GroupStatus.Role.CATCHING_UP));
        cluster.kill("b");
        change(ABD);
        cluster.kill("a", "c", "d");
        cluster.wipe("d");

        cluster.start("a", "b");
        cluster.start("d", ABD);
        Await.eventually(() -> assertThat(cluster.status("d").waitingFor()).startsWith("c to say"));
        assertThat(cluster.leaders()).isEmpty();

        cluster.start("c");
        cluster.commit(1);
        cluster.kill("c");
        cluster.assertAllAgree();
    }

    @Test
    void addingAServerThatRunsNoCopyFailsAndChangesNothing() {
        assertThat(cluster.leader().group().changeMembers(ABD))
                .failsWithin(PATIENCE)
                .withThrowableThat()
                .havingCause()
                .isInstanceOf(IOException.class);
        cluster.commit(1);
        assertThat(cluster.leader().group().status().members()).isEqualTo(TestCluster.ABC);
    }
}
