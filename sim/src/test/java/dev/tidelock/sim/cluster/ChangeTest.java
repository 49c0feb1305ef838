package dev.tidelock.sim.cluster;

import static dev.tidelock.engine.Session.NO_TIMEOUT;
import static dev.tidelock.sim.cluster.Service.item;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.model.Value;
import dev.tidelock.sim.cluster.Change.Step;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What a client does at any stage of a change counts as it would without one. No client here repeats unless it says so. */
class ChangeTest {
    private static final String SYNC = "(in, out) { sync(in, out) }";
    private static final String QUEUE = "(in, out) { fifo<9>(in, out) }";
    private static final String TAP = "(in, out) { lossy(in, out) }";
    private static final String PRIORITY = "(hi, lo, out) { prioritymerger(hi, lo, out) }";
    private static final String HERE = "in=0 out=0";
    private static final String ELSEWHERE = "in=1 out=2";

    private Lockstep cluster = new Lockstep(TAP, HERE);

    @ParameterizedTest
    @EnumSource
    void aLossySparesATake(Step step) {
        for (String placement : List.of(HERE, ELSEWHERE)) {
            cluster = new Lockstep(TAP, HERE);
            Change change = cluster.change(TAP, placement).through(step);
            cluster.open("out").take();
            cluster.run(3000);
            change.finish();

            cluster.open("in").put(item(1));

            assertThat(keptAtOut(1)).containsExactly(item(1));
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"PAUSE", "STOCK", "CLIENTS"})
    void aTakeIsSavedWithTheNextCommit(Step step) throws IOException {
        Change change = cluster.change(TAP, ELSEWHERE).through(step);
        cluster.open("out").take();
        cluster.run(2);
        cluster.restart(cluster.shardOf("out"));
        change.finish();

        cluster.open("in").put(item(1));

        assertThat(keptAtOut(1)).containsExactly(item(1));
    }

    @ParameterizedTest
    @EnumSource
    void aLowPutPassesNoHighOne(Step step) {
        cluster = new Lockstep(PRIORITY, "hi=0 lo=0 out=0");
        Change change = cluster.change(PRIORITY, "hi=1 lo=0 out=0").through(step);
        cluster.open("hi").put(item(1));
        cluster.run(5);
        forwarderTo("lo").put(item(2));
        forwarderTo("out").take();
        change.finish();

        assertThat(keptAtOut(1)).containsExactly(item(1));
    }

    @ParameterizedTest
    @EnumSource
    void aWithdrawalBeatsTheSavedCopy(Step step) {
        cluster = new Lockstep(PRIORITY, "hi=0 lo=0 out=0");
        forwarderTo("hi").put(item(1));
        Change change = cluster.change(PRIORITY, "hi=1 lo=0 out=0").through(step);
        forwarderTo("hi").session.withdraw(1);
        cluster.run(5);
        forwarderTo("lo").put(item(2));
        forwarderTo("out").take();
        change.finish();

        assertThat(keptAtOut(1)).containsExactly(item(2));
    }

    @ParameterizedTest
    @EnumSource
    void aDoneHolds(Step step) {
        cluster.open("out").take();
        cluster.open("in").put(item(1));
        cluster.run(5);
        Change change = cluster.change(TAP, ELSEWHERE).through(step);
        cluster.open("out").session.done(1);
        change.finish();

        Service again = cluster.open("out");
        again.take();

        assertThat(again.hears()).containsExactly("opened at 2 after done 1", "1 GONE");
    }

    @Test
    void theNewConnectorFiresAtOnce() {
        cluster.change(TAP, HERE).finish();
        Service writer = cluster.open("in");

        writer.put(item(1));

        cluster.runUntil(3, () -> writer.completions() == 1);
    }

    @ParameterizedTest
    @EnumSource(names = {"PAUSE", "STOCK", "CLIENTS"})
    void aTakeIsNotRefusedBesideItemsThatOnlyTheChangeHoldsUp(Step step) {
        cluster = new Lockstep(QUEUE, HERE);
        cluster.open("in").put(item(1));
        cluster.run(5);
        Change change = cluster.change(QUEUE, ELSEWHERE).through(step);
        Service reader = cluster.open("out");
        reader.session.take(1, 0);
        cluster.run(300);
        assertThat(reader.hears()).containsExactly("1 unknown");

        change.finish();

        assertThat(keptAtOut(1)).as("it was withdrawn").isEmpty();
    }

    @Test
    void aChangeThatIsCalledOffEndsNoSession() {
        Service reader = cluster.open("out");
        Service passerBy = cluster.open("in", "passer-by");
        Change change = cluster.change(TAP, ELSEWHERE).through(Step.PAUSE);
        reader.take();
        cluster.open("in").put(item(1));
        passerBy.session.forget();
        assertThat(reader.hears()).isEmpty();
        assertThat(passerBy.hears()).isEmpty();

        change.callOff();

        assertThat(reader.hears()).containsExactly("1 completed");
        assertThat(passerBy.hears()).containsExactly("FORGOTTEN");
    }

    @Test
    void theClientsCanBeSentAgainAfterARestart() throws IOException {
        cluster.open("out").take();
        Change change = cluster.change(TAP, ELSEWHERE).through(Step.FREEZE);
        change.sendClientsInPart();
        cluster.restart(2);
        change.finish();

        cluster.open("in").put(item(1));

        assertThat(keptAtOut(1)).containsExactly(item(1));
    }

    @Test
    void aParkedSessionIsTurnedAwayAfterItsTimeoutOrForItsSize() {
        cluster.change(TAP, ELSEWHERE).through(Step.FREEZE);
        Service brief = cluster.open("out", "brief");
        Service heavy = cluster.open("in");
        brief.session.take(1, 100 * Clock.MILLISECOND);
        IntStream.range(0, 8).forEach(number -> heavy.put(large(number)));
        Service patient = cluster.open("out");
        patient.take();

        assertThat(heavy.hears()).containsExactly("NO_SUCH_PORT");
        assertThat(brief.hears()).isEmpty();
        cluster.run(300);
        assertThat(brief.hears()).containsExactly("NO_SUCH_PORT");
        assertThat(patient.hears()).isEmpty();
    }

    @Test
    void aPortThatSavesOnlyForItsSuccessorDoesSoInInstalments() {
        cluster = new Lockstep("(hi, lo, out) { sync(hi, out) sync(lo, out) }", "hi=0 lo=0 out=0");
        Service high = cluster.open("hi");
        forwarderTo("lo").put(item(0));
        IntStream.rangeClosed(1, 9).forEach(number -> high.put(large(number)));
        Change change = cluster.change(PRIORITY, "hi=0 lo=0 out=0").through(Step.FREEZE);
        assertThat(cluster.largestRecordBytes()).isLessThan(6 << 20);
        change.finish();

        Service reader = cluster.open("out");
        IntStream.range(0, 10).forEach(_ -> reader.take());

        assertThat(keptAtOut(10)).containsExactly(item(0));
    }

    @ParameterizedTest
    @EnumSource
    void aClosedStreamsTakeAtAPlainPortGetsNoItem(Step step) {
        cluster = new Lockstep(QUEUE, HERE);
        Service dying = cluster.open("out", "dying");
        dying.take();
        Change change = cluster.change(QUEUE, ELSEWHERE).through(step);
        dying.session.close();
        change.finish();

        cluster.open("in").put(item(1));
        cluster.open("out").take();

        assertThat(keptAtOut(1)).containsExactly(item(1));
    }

    @ParameterizedTest
    @EnumSource
    void norDoesItsPutFire(Step step) {
        cluster = new Lockstep(SYNC, HERE);
        Service dying = cluster.open("in");
        dying.put(item(1));
        Change change = cluster.change(SYNC, ELSEWHERE).through(step);
        dying.session.close();
        change.finish();

        cluster.open("out").take();

        assertThat(keptAtOut(1)).isEmpty();
    }

    @ParameterizedTest
    @EnumSource
    void aForwarderWithdrawsAtAPlainPortToo(Step step) {
        cluster = new Lockstep(SYNC, HERE);
        forwarderTo("in").put(item(1));
        Change change = cluster.change(SYNC, ELSEWHERE).through(step);
        forwarderTo("in").session.withdraw(1);
        change.finish();

        cluster.open("out").take();

        assertThat(keptAtOut(1)).isEmpty();
    }

    @Test
    void aRequestThatHeldItsPlaceAtAPlainPortIsUnsavedOnceItsClientIsBack() {
        cluster = new Lockstep(SYNC, HERE);
        forwarderTo("out").take();
        cluster.change(SYNC, HERE).finish();
        cluster.open("out").session.take(1, NO_TIMEOUT);
        cluster.run(5);
        cluster.elect(0);

        cluster.open("in").put(item(1));

        assertThat(keptAtOut(1)).isEmpty();
    }

    @Test
    void andWaitsNoLongerThanItsTimeout() {
        cluster = new Lockstep(SYNC, HERE);
        forwarderTo("out").session.take(1, 5000 * Clock.MILLISECOND);
        cluster.run(4000);
        cluster.change(SYNC, HERE).finish();
        cluster.run(1100);

        Service again = cluster.open("out");
        again.session.recall(1);

        assertThat(again.hears()).contains("1 refused");
    }

    private static Value large(int digit) {
        return Value.json('"' + Integer.toString(digit).repeat(1 << 20) + '"');
    }

    private Service forwarderTo(String port) {
        Service forwarder = cluster.open(port);
        forwarder.session.identify(7);
        return forwarder;
    }

    private List<Value> keptAtOut(long seq) {
        cluster.run(500);
        Service again = cluster.open("out");
        again.session.recall(seq);
        cluster.run(5);
        return again.taken;
    }
}
