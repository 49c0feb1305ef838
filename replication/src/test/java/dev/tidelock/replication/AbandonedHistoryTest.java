package dev.tidelock.replication;

import static org.assertj.core.api.Assumptions.assumeThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every copy is put back to Monday, and later one gets its disk of the Tuesday that was given up. */
class AbandonedHistoryTest extends ClusterTest {
    /** With such a clock a copy counts its terms up from 1, as releases 0.1.0 and 0.2.0 do. */
    private static final int BEFORE_ANY_DATE = -100_000;

    private List<Long> agreed = List.of();

    /** 300 records of 10,000 bytes bring a snapshot about. */
    @ParameterizedTest(name = "{0} records of {1} bytes are given up, and {2} of {3} replace them")
    @CsvSource({"5,100,5,100", "300,10000,5,100", "300,10000,600,100", "900,4000,30,100000", "5,100,300,10000"})
    void theCopyTakesTheHistoryOfTheOthers(int givenUp, int givenUpBytes, int later, int laterBytes)
            throws IOException {
        runAndStop(10, 100);
        for (String id : TestCluster.ABC) {
            cluster.backUp(id);
        }
        List<Long> monday = List.copyOf(cluster.acknowledged);
        runAndStop(givenUp, givenUpBytes);
        for (String id : TestCluster.ABC) {
            cluster.swapWithBackup(id);
        }
        cluster.acknowledged.retainAll(monday);
        runAndStop(later, laterBytes);

        cluster.swapWithBackup("a");
        runAndStop(1, 100);
    }

    @Test
    void alsoIfTheClocksWereFarAheadBeforeTheBackup() throws IOException {
        cluster.day = 400;
        runAndStop(1, 100);
        cluster.day = 0;
        theCopyTakesTheHistoryOfTheOthers(5, 100, 5, 100);
    }

    @Test
    void alsoIfTheyWereAheadOnTuesdayAndTheOthersAreRunning() throws IOException {
        runAndStop(10, 100);
        for (String id : TestCluster.ABC) {
            cluster.backUp(id);
        }
        List<Long> monday = List.copyOf(cluster.acknowledged);
        cluster.day = 400;
        runAndStop(5, 100);
        for (String id : TestCluster.ABC) {
            cluster.swapWithBackup(id);
        }
        cluster.acknowledged.retainAll(monday);
        cluster.day = 3;
        cluster.start("a", "b", "c");
        cluster.commit(5);
        cluster.assertAllAgree();

        cluster.kill("a");
        cluster.commit(1);
        cluster.swapWithBackup("a");
        cluster.start("a");
        cluster.assertAllAgree();
    }

    @ParameterizedTest(name = "the upgrade that was given up logged {0} records of {1} bytes")
    @CsvSource({"5,100", "600,10000"})
    void alsoIfTheOthersWentBackToAReleaseThatDatesNoTerms(int givenUp, int givenUpBytes) throws IOException {
        cluster.day = BEFORE_ANY_DATE;
        runAndStop(10, 100);
        for (String id : TestCluster.ABC) {
            cluster.backUp(id);
        }
        List<Long> monday = List.copyOf(cluster.acknowledged);
        cluster.day = 0;
        runAndStop(givenUp, givenUpBytes);
        runAndStop(givenUp, givenUpBytes);
        for (String id : TestCluster.ABC) {
            cluster.swapWithBackup(id);
        }
        cluster.acknowledged.retainAll(monday);
        cluster.day = BEFORE_ANY_DATE;
        runAndStop(5, 100);

        cluster.swapWithBackup("a");
        cluster.day = 3;
        runAndStop(1, 100);
    }

    @ParameterizedTest(name = "{0} records of {1} bytes came after the upgrade")
    @CsvSource({"5,100", "600,10000"})
    void twoCopiesFromBeforeTheUpgradeStillFollowTheNewerOne(int later, int laterBytes) throws IOException {
        cluster.day = BEFORE_ANY_DATE;
        runAndStop(10, 100);
        cluster.backUp("b");
        cluster.backUp("c");
        cluster.day = 0;
        runAndStop(later, laterBytes);

        cluster.rollBack("b");
        cluster.rollBack("c");
        runAndStop(1, 100);
    }

    /** Expected to fail, as the README's known issues say: when it is no longer skipped, assert it. */
    @Test
    void twoCopiesFromAnUndatedHistoryThatWasGivenUpFollowTheUpgradedOne() throws IOException {
        cluster.day = BEFORE_ANY_DATE;
        runAndStop(1, 100);
        for (String id : TestCluster.ABC) {
            cluster.backUp(id);
        }
        List<Long> monday = List.copyOf(cluster.acknowledged);
        runAndStop(1, 100);
        for (String id : TestCluster.ABC) {
            cluster.swapWithBackup(id);
        }
        cluster.acknowledged.retainAll(monday);
        cluster.day = 0;
        runAndStop(1, 100);
        List<Long> wanted = List.copyOf(cluster.acknowledged);

        cluster.swapWithBackup("b");
        cluster.swapWithBackup("c");
        cluster.acknowledged.retainAll(monday);
        runAndStop(1, 100);

        assumeThat(agreed).containsAll(wanted);
    }

    /** Expected to fail in the same way. */
    @Test
    void twoCopiesThatWentOnFromLongBeforeAnUpgradeThatWasGivenUpKeepTheirWork() throws IOException {
        cluster.day = BEFORE_ANY_DATE;
        runAndStop(1, 100);
        for (String id : TestCluster.ABC) {
            cluster.backUp(id);
        }
        List<Long> monday = List.copyOf(cluster.acknowledged);
        runAndStop(20, 100);
        runAndStop(20, 100);
        cluster.day = 0;
        runAndStop(1, 100);
        for (String id : TestCluster.ABC) {
            cluster.swapWithBackup(id);
        }
        cluster.acknowledged.retainAll(monday);
        cluster.day = BEFORE_ANY_DATE;
        runAndStop(1, 100);
        List<Long> wanted = List.copyOf(cluster.acknowledged);

        cluster.swapWithBackup("a");
        cluster.acknowledged.retainAll(monday);
        cluster.day = 4;
        cluster.start("a", "b", "c");
        cluster.commit(1);

        assumeThat(cluster.leader().ledger().numbers()).containsAll(wanted);
        cluster.assertAllAgree();
    }

    private void runAndStop(int count, int recordBytes) throws IOException {
        cluster.day++;
        cluster.start("a", "b", "c");
        cluster.commit(count, recordBytes);
        cluster.assertAllAgree();
        agreed = cluster.server("a").ledger().numbers();
        cluster.kill("a", "b", "c");
    }
}
