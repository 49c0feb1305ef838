package dev.tidelock.replication;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Both histories are of a release that dates no terms, so their logs seem to match. Tuesday returns after the upgrade. */
class UndatedBackupTest extends ClusterTest {
    /** With such a clock a copy counts its terms up from 1, as releases 0.1.0 and 0.2.0 do. */
    private static final int BEFORE_ANY_DATE = -100_000;

    @ParameterizedTest(name = "{0} records of {1} bytes are given up, and the others run on: {2}")
    @CsvSource({"5,100,true", "5,100,false", "300,10000,true"})
    void theCopyTakesTheHistoryOfTheOthers(int givenUp, int givenUpBytes, boolean running) throws IOException {
        cluster.day = BEFORE_ANY_DATE;
        run(10, 100);
        cluster.kill("a", "b", "c");
        for (String id : TestCluster.ABC) {
            cluster.backUp(id);
        }
        List<Long> monday = List.copyOf(cluster.acknowledged);
        run(givenUp, givenUpBytes);
        cluster.kill("a", "b", "c");
        for (String id : TestCluster.ABC) {
            cluster.swapWithBackup(id);
        }
        cluster.acknowledged.retainAll(monday);
        run(givenUp + 3, 100);
        cluster.kill("a", "b", "c");

        cluster.day = 0;
        run(5, 100);
        String[] restarted = running ? new String[] {"c"} : new String[] {"a", "b", "c"};
        cluster.kill(restarted);
        cluster.rollBack("c");
        cluster.start(restarted);
        cluster.commit(1);
        cluster.assertAllAgree();
    }

    private void run(int count, int recordBytes) throws IOException {
        cluster.start("a", "b", "c");
        cluster.commit(count, recordBytes);
        cluster.assertAllAgree();
    }
}
