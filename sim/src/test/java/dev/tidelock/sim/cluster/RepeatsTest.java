package dev.tidelock.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tidelock.engine.Session;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How long a new leader waits for a reader to repeat its take, before a {@code lossy} may lose an item. */
class RepeatsTest {
    private static final int SHARD = 0;

    private final Lockstep cluster = new Lockstep("(in, out) { lossy(in, out) }", "in=0 out=0");
    private final Service reader = cluster.open("out", "reader");

    @BeforeEach
    void takeOnceAndRest() {
        reader.take();
        cluster.run(10);
        cluster.open("in", "first").put(Service.item(1));
        cluster.run(2500);
        assertThat(reader.taken).containsExactly(Service.item(1));
    }

    @ParameterizedTest
    @CsvSource({"0, 1000", "600, 1000", "900, 800", "1450, 400", "2000, 1000"})
    void aSlowTakeoverShortensTheWaitUnlessClientsHaveSlowedTheirSearch(long outageMillis, long waitMillis) {
        cluster.elect(SHARD, outageMillis);
        assertLosesAnItemAfter(waitMillis);
    }

    @ParameterizedTest
    @CsvSource({"100, 1050", "600, 1550", "1000, 1650", "1450, 1800"})
    void aTakeThatIsRepeatedLateStillGetsTheItem(long outageMillis, long repeatedMillis) {
        reader.take();
        cluster.run(10);
        cluster.elect(SHARD, outageMillis);
        cluster.open("in").put(Service.item(2));
        cluster.run(repeatedMillis - outageMillis);

        Service again = cluster.open("out", "reader");
        again.session.take(2, Session.NO_TIMEOUT);
        cluster.run(10);

        assertThat(again.taken).containsExactly(Service.item(2));
    }

    @Test
    void aPortThatWasIdleAtAHandoverWaitsOnlyForRequestsOnTheirWay() {
        handOver();
        assertLosesAnItemAfter(400);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aClientThatWasWaitingIsExpectedForLong(boolean termIsOver) {
        reader.take();
        cluster.run(2500);
        changeLeader(termIsOver);
        assertLosesAnItemAfter(10_000);
    }

    @Test
    void theNextLeaderExpectsAClientForTheRestOfItsTime() {
        reader.take();
        cluster.run(10);
        changeLeader(false);
        cluster.run(2500);
        // An idle engine reads its clock only when something happens.
        cluster.open("in", "second");
        cluster.run(1);
        changeLeader(false);
        assertLosesAnItemAfter(7500);
    }

    @ParameterizedTest
    @CsvSource({"1, 1000", "2, 10000"})
    void aClientThatWasServedSinceItWasNamedIsExpectedOnlyIfItWentOn(int items, long waitMillis) {
        reader.take();
        cluster.run(10);
        ByteString farewell = cluster.host(SHARD).engine.admin().farewell(false);
        Service writer = cluster.open("in", "second");
        for (int item = 0; item < items; item++) {
            if (item > 0) {
                reader.take();
                cluster.run(10);
            }
            writer.put(Service.item(10 + item));
            cluster.run(10);
        }
        cluster.elect(SHARD);
        cluster.host(SHARD).engine.admin().hearFarewell(farewell);
        assertLosesAnItemAfter(waitMillis);
    }

    @Test
    void repeatingASettledTakeDoesNotEndTheWait() {
        reader.take();
        cluster.run(10);
        changeLeader(false);
        cluster.open("out", "reader").session.take(1, Session.NO_TIMEOUT);
        assertLosesAnItemAfter(10_000);
    }

    @Test
    void aClientThatWasWaitingGetsTheItemLateAndIsThenExpectedOnlyBriefly() {
        reader.take();
        cluster.run(10);
        changeLeader(false);
        cluster.open("in", "second").put(Service.item(2));
        cluster.run(5000);

        Service again = cluster.open("out", "reader");
        again.session.take(2, Session.NO_TIMEOUT);
        cluster.run(10);

        assertThat(again.taken).containsExactly(Service.item(2));
        assertLosesAnItemAfter(390);
    }

    @Test
    void aLateFarewellDoesNotRecallAClientThatHasComeAndGone() {
        reader.take();
        cluster.run(10);
        ByteString farewell = cluster.host(SHARD).engine.admin().farewell(true);
        cluster.elect(SHARD);
        Service again = cluster.open("out", "reader");
        again.session.take(2, Session.NO_TIMEOUT);
        again.session.close();
        cluster.host(SHARD).engine.admin().hearFarewell(farewell);
        assertLosesAnItemAfter(1000);
    }

    @Test
    void aLeaderThatStillServesCallsNoPortIdle() {
        changeLeader(false);
        assertLosesAnItemAfter(1000);
    }

    @Test
    void aPortWhoseTakeHasJustBeenWithdrawnIsNotIdle() {
        reader.take();
        cluster.run(2500);
        reader.session.close();
        cluster.run(900);
        handOver();
        assertLosesAnItemAfter(1000);
    }

    @Test
    void aClientWhoseLastStepIsNotSavedIsExpected() {
        fireAStepThatStaysUnsaved();
        handOver();
        assertLosesAnItemAfter(10_000);
    }

    @Test
    void aPortWhoseLastStepIsNotSavedIsNotIdle() {
        fireAStepThatStaysUnsaved();
        reader.session.close();
        handOver();
        assertLosesAnItemAfter(1000);
    }

    @Test
    void aPortThatStillAwaitsRepeatsIsNotIdle() {
        cluster.elect(SHARD);
        cluster.run(500);
        handOver();
        assertLosesAnItemAfter(1000);
    }

    @Test
    void aFarewellFromAnEarlierTermIsIgnored() {
        ByteString farewell = cluster.host(SHARD).engine.admin().farewell(true);
        cluster.elect(SHARD);
        cluster.elect(SHARD);
        cluster.host(SHARD).engine.admin().hearFarewell(farewell);
        assertLosesAnItemAfter(1000);
    }

    private void fireAStepThatStaysUnsaved() {
        cluster.host(SHARD).stalled = true;
        reader.take();
        cluster.run(10);
        cluster.open("in", "second").put(Service.item(2));
        cluster.run(2500);
    }

    private void handOver() {
        changeLeader(true);
    }

    private void changeLeader(boolean termIsOver) {
        ByteString farewell = cluster.host(SHARD).engine.admin().farewell(termIsOver);
        cluster.elect(SHARD);
        cluster.host(SHARD).engine.admin().hearFarewell(farewell);
    }

    private void assertLosesAnItemAfter(long millis) {
        Service writer = cluster.open("in");
        writer.put(Service.item(3));
        cluster.run(millis);
        assertThat(writer.completions()).isZero();
        cluster.run(10);
        assertThat(writer.completions()).isOne();
    }
}
