package dev.tidelock.sim.cluster;

import static dev.tidelock.engine.Session.NO_TIMEOUT;
import static dev.tidelock.sim.cluster.Service.item;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.engine.Opening;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** When a reader behind a lossy gets a receipt, and that no item is lost past a take that has one. */
class ReceiptsTest {
    private static final String TAP = "(in, out) { lossy(in, out) }";
    private static final String WIRE = "(in, out) { sync(in, out) }";
    private static final long SECOND = 1000 * Clock.MILLISECOND;

    private Lockstep cluster = new Lockstep(TAP, "in=0 out=0");

    @Test
    void aStreamAndAnOnlookerHearHowFarTheTakesAreSaved() {
        Service reader = cluster.open("out");
        reader.takeAll(3);
        assertThat(reader.receipt).isZero();
        cluster.run(5);
        assertThat(reader.receipt).isEqualTo(3);

        cluster.elect(0);
        assertThat(peek()).isEqualTo(3);
    }

    @Test
    void aRepeatGetsAReceiptOfItsOwn() {
        cluster.open("out").takeAll(3);
        cluster.run(5);
        cluster.elect(0);
        Service back = cluster.open("out");
        cluster.run(5);
        back.takeAll(2);
        cluster.run(5);

        assertThat(back.receipt).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"out=0", "out=1"})
    void aTakeBehindAGapHasNoReceiptAndHoldsNoStep(String placement) {
        cluster = new Lockstep(TAP, "in=0 " + placement);
        Service reader = cluster.open("out");
        reader.session.take(2, NO_TIMEOUT);
        cluster.run(100);
        assertThat(put(1).hears()).containsExactly("1 completed");
        assertThat(reader.receipt).isZero();

        reader.take();
        cluster.run(5);
        assertThat(reader.receipt).isEqualTo(2);
    }

    @Test
    void aPortThatSavesNothingGivesNone() {
        cluster = new Lockstep(WIRE, "in=0 out=0");
        Service reader = cluster.open("out");
        reader.take();
        cluster.run(50);

        assertThat(reader.receipt).isZero();
        assertThat(peek()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"out=0, false", "out=1, false", "out=0, true", "out=1, true"})
    void aTakeThatTimesOutBetweenTwoOthersLeavesNoGap(String placement, boolean failsOver) {
        cluster = new Lockstep(TAP, "in=0 " + placement);
        Service reader = cluster.open("out");
        reader.session.take(1, NO_TIMEOUT);
        reader.session.take(2, SECOND / 10);
        reader.session.take(3, NO_TIMEOUT);
        cluster.run(3000);
        assertThat(reader.hears()).containsExactly("2 unknown");
        if (failsOver) {
            cluster.elect(cluster.shardOf("out"));
            cluster.run(3000);
        }

        put(3).hears();

        assertThat(recall(3).taken).hasSize(1);
    }

    @Test
    void norOneThatTimesOutInAChange() {
        Service reader = cluster.open("out");
        reader.session.take(1, SECOND / 10);
        reader.session.take(2, NO_TIMEOUT);
        Change change = cluster.change(TAP, "in=1 out=1").through(Change.Step.STOCK);
        cluster.run(3000);
        assertThat(reader.hears()).containsExactly("1 unknown");
        change.finish();
        cluster.run(100);

        put(1).hears();

        assertThat(recall(2).taken).containsExactly(item(1));
    }

    @Test
    void itGoesOnceNoLaterTakeNeedsIt() {
        Service reader = cluster.open("out");
        reader.session.take(1, NO_TIMEOUT);
        reader.session.take(2, SECOND / 10);
        reader.session.take(3, 5 * SECOND);
        cluster.run(8000);

        assertThat(reader.hears()).containsExactly("2 unknown", "3 unknown");
        assertThat(peek()).isOne();
    }

    @ParameterizedTest
    @CsvSource({"25, 2", "45, 0"})
    void aLeaseOutlastsTheTimeoutsOfLaterTakes(int seconds, long saved) {
        Service reader = cluster.open("out");
        reader.session.take(1, NO_TIMEOUT);
        reader.session.take(2, 30 * SECOND);
        cluster.run(5);
        reader.session.detach();
        cluster.run(seconds * 1000L);

        assertThat(peek()).isEqualTo(saved);
    }

    /** The take comes before the change, or between two failovers within it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aChangeThatAddsALossySavesFromItsStart(boolean comesLate) throws IOException {
        cluster = new Lockstep(WIRE, "in=0 out=0");
        Service reader = cluster.open("out");
        if (!comesLate) {
            reader.take();
        }
        Change change = cluster.change(TAP, "in=1 out=2").through(Change.Step.PAUSE);
        if (comesLate) {
            cluster.restart(0);
            reader = cluster.open("out");
            reader.take();
            cluster.run(5);
        }
        assertThat(reader.receipt).isOne();
        cluster.elect(0);
        change.finish();
        cluster.run(5000);

        assertThat(put(1).hears()).containsExactly("1 completed");
        assertThat(recall(1).taken).containsExactly(item(1));
    }

    @Test
    void aNewLossyWaitsForNoTakeThatAFailoverMayHaveErased() {
        cluster = new Lockstep(WIRE, "in=0 out=0");
        cluster.elect(0);
        cluster.change(TAP, "in=1 out=1").finish();

        assertThat(put(1).hears()).containsExactly("1 completed");
    }

    @Test
    void aChangeThatIsCalledOffLeavesNothingSaved() {
        cluster = new Lockstep(WIRE, "in=0 out=0");
        cluster.open("out").take();
        cluster.change(TAP, "in=1 out=2").through(Change.Step.STOCK).callOff();
        cluster.elect(0);
        cluster.open("out").session.take(1, NO_TIMEOUT);
        cluster.run(5);
        cluster.elect(0);

        assertThat(put(1).hears()).isEmpty();
    }

    @Test
    void norTheTakeOfAClientThatAFailoverInItHasCutOff() {
        cluster = new Lockstep(WIRE, "in=0 out=0");
        cluster.open("out").take();
        Change change = cluster.change(TAP, "in=1 out=2").through(Change.Step.PAUSE);
        cluster.elect(0);
        change.callOff();

        assertThat(put(1).hears()).isEmpty();
    }

    private long peek() {
        var opening = new Opening(Opening.Kind.CALL, false, Opening.ANY_GENERATION, Opening.ANY_GENERATION, 0);
        Service onlooker = new Service(cluster, "out", "out-client", opening);
        cluster.run(5);
        return onlooker.receipt;
    }

    private Service put(int count) {
        Service writer = cluster.open("in");
        writer.putAll(List.of(item(1), item(2), item(3)).subList(0, count));
        return writer;
    }

    private Service recall(long seq) {
        Service again = cluster.open("out");
        again.session.recall(seq);
        cluster.run(50);
        return again;
    }
}
