package dev.tidelock.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.replication.GroupStatus.Stop;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every disk is rolled back to Monday and goes on into Wednesday. Later some get the Tuesday that was given up. */
class AbandonedHistoryTest extends ClusterTest {
    private List<Long> tuesday = List.of();

    /** 300 records of 10,000 bytes bring a snapshot about. */
    @ParameterizedTest(name = "{0} records of {1} bytes are given up, and {2} of {3} replace them")
    @CsvSource({"5,100,5,100", "300,10000,5,100", "300,10000,600,100", "900,4000,30,100000", "5,100,300,10000"})
    void oneCopiedFolderTakesTheHistoryOfTheOthers(int givenUp, int givenUpBytes, int later, int laterBytes)
            throws IOException {
        giveUpTuesday(1, givenUp, givenUpBytes);
        runAndStop(later, laterBytes);

        cluster.putBack("a", "tuesday");
        runAndStop(1, 100);
        assertThat(cluster.setAside()).containsExactly("a");
    }

    @Test
    void alsoIfItsTermsAreHigher() throws IOException {
        giveUpTuesday(4, 1, 100);
        runAndStop(5, 100);

        cluster.putBack("a", "tuesday");
        runAndStop(1, 100);
        assertThat(cluster.setAside()).containsExactly("a");
    }

    @Test
    void aServingMajoritySetsAsideACopyWhoseSealIsWhole() throws IOException {
        giveUpTuesday(4, 1, 100);
        cluster.start("a", "b", "c");
        cluster.commit(5);
        cluster.assertAllAgree();

        cluster.kill("a");
        cluster.commit(1);
        cluster.putBack("a", "tuesday");
        cluster.reseal("a");
        cluster.start("a");
        cluster.assertAllAgree();
        assertThat(cluster.setAside()).containsExactly("a");
    }

    @ParameterizedTest(name = "the operator keeps Wednesday: {0}")
    @ValueSource(booleans = {true, false})
    void twoAgainstOneStopUntilAnOperatorChooses(boolean wednesday) throws IOException {
        giveUpTuesday(1, 5, 100);
        runAndStop(5, 100);
        cluster.putBack("b", "tuesday");
        cluster.putBack("c", "tuesday");
        cluster.reseal("b", "c");

        cluster.start("a", "b", "c");
        cluster.assertStops(Stop.FORKED);
        assertThat(cluster.setAside()).isEmpty();

        if (wednesday) {
            cluster.recover("a", "b", "c");
        } else {
            cluster.acknowledged.clear();
            cluster.acknowledged.addAll(tuesday);
            cluster.recover("c", "a", "b");
        }
        cluster.commit(1);
        cluster.assertAllAgree();
        assertThat(cluster.setAside()).isEqualTo(wednesday ? List.of("b", "c") : List.of("a"));
    }

    @Test
    void aCopyOfAnotherClusterIsSetAsideThoughItsSealIsWhole() throws IOException {
        cluster.clusterId = "staging";
        runAndStop(20, 100);
        cluster.backUp("a", "staging");
        for (String id : TestCluster.ABC) {
            cluster.wipe(id);
        }
        cluster.acknowledged.clear();
        cluster.clusterId = "production";
        runAndStop(3, 100);

        cluster.putBack("a", "staging");
        cluster.reseal("a");
        runAndStop(1, 100);
        assertThat(cluster.setAside()).containsExactly("a");
    }

    private void giveUpTuesday(int starts, int count, int recordBytes) throws IOException {
        runAndStop(10, 100);
        for (String id : TestCluster.ABC) {
            cluster.backUp(id, "monday");
        }
        List<Long> monday = List.copyOf(cluster.acknowledged);
        for (int start = 0; start < starts; start++) {
            runAndStop(count, recordBytes);
        }
        tuesday = List.copyOf(cluster.acknowledged);
        for (String id : TestCluster.ABC) {
            cluster.backUp(id, "tuesday");
            cluster.putBack(id, "monday");
            cluster.reseal(id);
        }
        cluster.acknowledged.retainAll(monday);
    }

    private void runAndStop(int count, int recordBytes) throws IOException {
        cluster.start("a", "b", "c");
        cluster.commit(count, recordBytes);
        cluster.assertAllAgree();
        cluster.kill("a", "b", "c");
    }
}
