package dev.tidelock.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.engine.Session;
import dev.tidelock.model.Value;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Timeouts, the order of seqs, repeats and done, at a port that votes across a cut and at one that does not. */
class OutcomesTest {
    private static final String PIPE = "(in, out) { sync(in, m) sync(m, out) }";
    private static final String CUT = "in=1 m=0 out=0";
    private static final long TIMEOUT_NANOS = 10 * Clock.MILLISECOND;
    private static final Value ONE = Service.item(1);
    private static final Value TWO = Service.item(2);

    @ParameterizedTest
    @ValueSource(strings = {"", CUT})
    void aRefusedPutNeverFiresEvenIfRepeatedAfterAFailover(String placement) {
        Lockstep cluster = new Lockstep(PIPE, placement);
        Service in = cluster.open("in");
        in.session.put(1, ONE, TIMEOUT_NANOS);
        assertThat(in.hears()).containsExactly("1 refused");

        cluster.elect(cluster.shardOf("in"));
        Service out = cluster.open("out");
        out.take();
        Service again = cluster.open("in");
        again.put(ONE);
        again.put(TWO);
        cluster.run(200);
        assertThat(again.hears()).containsExactly("opened at 2 after done 0", "1 refused", "2 completed");
        assertThat(out.taken).containsExactly(TWO);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aTimeoutRunsFromTheLastArrival(boolean onSameSession) {
        Lockstep cluster = new Lockstep("(in, out) { lossy(in, out) }", "");
        Service first = cluster.open("out", "reader");
        Service repeat = onSameSession ? first : cluster.open("out", "reader");
        first.session.take(1, 100 * Clock.MILLISECOND);
        cluster.run(50);
        repeat.session.take(1, 30_000 * Clock.MILLISECOND);
        cluster.run(1000);

        cluster.open("in").put(ONE);

        assertThat(repeat.hears()).containsExactly("1 completed");
        assertThat(first.hears()).isEqualTo(onSameSession ? List.of() : List.of("1 unknown"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", CUT})
    void anEarlySeqIsHeldAndItsTimeoutAnswersUnknown(String placement) {
        Lockstep cluster = new Lockstep(PIPE, placement);
        Service in = cluster.open("in");
        Service out = cluster.open("out");
        out.take();
        out.take();
        in.session.put(2, TWO, TIMEOUT_NANOS);
        assertThat(in.hears()).containsExactly("2 unknown");

        in.session.put(2, TWO, Session.NO_TIMEOUT);
        assertThat(in.hears()).isEmpty();
        in.put(ONE);
        assertThat(in.hears()).containsExactly("1 completed", "2 completed");
        assertThat(out.taken).containsExactly(ONE, TWO);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", CUT})
    void aCancelledRequestIsRefusedInItsTurnUnlessItHasFired(String placement) {
        Lockstep cluster = new Lockstep(PIPE, placement);
        Service in = cluster.open("in");
        Service out = cluster.open("out");
        out.take();
        out.take();
        in.put(ONE);
        assertThat(in.hears()).containsExactly("1 completed");

        in.session.put(1, ONE, Session.CANCELLED);
        in.session.put(2, ONE, Session.CANCELLED);
        in.session.put(3, TWO, Session.NO_TIMEOUT);
        assertThat(in.hears()).containsExactly("1 completed", "2 refused", "3 completed");
        assertThat(out.taken).containsExactly(ONE, TWO);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "in=0 out=1"})
    void aCancelledRepeatEndsASavedTakeAndLossyWaitsForTheNext(String placement) {
        Lockstep cluster = new Lockstep("(in, out) { lossy(in, out) }", placement);
        cluster.open("out").take();
        cluster.run(50);
        cluster.elect(cluster.shardOf("out"));
        Service in = cluster.open("in");
        Service out = cluster.open("out");
        cluster.run(500);

        out.session.take(1, Session.CANCELLED);
        out.session.take(2, Session.NO_TIMEOUT);
        in.put(ONE);
        cluster.run(200);
        assertThat(out.hears()).containsExactly("1 refused", "2 completed");
    }

    @Test
    void aCancelledRequestThatIsGivenUpLeavesAnotherSessionsToFire() {
        Lockstep cluster = new Lockstep(PIPE, "");
        Service patient = cluster.open("in");
        Service other = cluster.open("in");
        Service out = cluster.open("out");
        patient.session.put(1, ONE, Session.NO_TIMEOUT);
        other.session.put(1, ONE, Session.CANCELLED);
        other.session.close();
        out.take();
        assertThat(patient.hears()).containsExactly("1 completed");
    }

    @ParameterizedTest
    @ValueSource(longs = {Session.CANCELLED, Session.NO_TIMEOUT})
    void aRequestStaysCancelledWhenALaterAskerHasGone(long laterTimeout) {
        Lockstep cluster = new Lockstep(PIPE, "");
        Service in = cluster.open("in");
        Service later = cluster.open("in");
        Service out = cluster.open("out");
        in.session.put(1, ONE, Session.NO_TIMEOUT);
        in.session.put(2, TWO, Session.CANCELLED);
        cluster.run(10);
        later.session.put(2, TWO, laterTimeout);
        cluster.run(10);
        later.session.close();
        cluster.run(10);

        out.take();
        out.take();
        cluster.run(1000);

        assertThat(out.hears()).containsExactly("1 completed");
    }

    @Test
    void aTimeoutRunsFromEachArrivalAndAClosedSessionStopsWaiting() {
        Lockstep cluster = new Lockstep(PIPE, "");
        Service first = cluster.open("in");
        first.session.put(1, ONE, 80 * Clock.MILLISECOND);
        cluster.run(50);
        first.session.close();

        Service second = cluster.open("in");
        second.session.put(1, ONE, 80 * Clock.MILLISECOND);
        assertThat(second.hears()).isEmpty();
        assertThat(second.hears()).containsExactly("1 refused");

        second.session.put(2, TWO, Session.NO_TIMEOUT);
        second.session.close();
        Service out = cluster.open("out");
        out.take();
        assertThat(out.hears()).isEmpty();
    }

    @Test
    void aPutInDoubtIsNotRefusedAndResumingWaitsForItsStep() {
        Lockstep cluster = new Lockstep(PIPE, CUT);
        Service in = cluster.open("in");
        cluster.open("out").take();
        in.session.put(1, ONE, TIMEOUT_NANOS);
        cluster.runUntil(50, () -> cluster.count("rounds") == 1);
        cluster.hostOf("out").paused = true;
        cluster.run(350);
        assertThat(in.hears()).isEmpty();

        Service resumed = cluster.resume("in", "in-client");
        assertThat(resumed.hears()).isEmpty();
        assertThat(in.hears()).containsExactly("SUPERSEDED");
        cluster.hostOf("out").paused = false;
        assertThat(resumed.hears()).containsExactly("opened at 2 after done 0");
        resumed.put(ONE);
        assertThat(resumed.hears()).containsExactly("1 completed");
    }

    @Test
    void aTakeInDoubtEndsAsUnknownOnceItsCoordinatorIsSuspected() {
        Lockstep cluster = new Lockstep(PIPE, CUT);
        Service out = cluster.open("out");
        cluster.open("in").put(ONE);
        out.session.take(1, TIMEOUT_NANOS);
        cluster.runUntil(50, () -> cluster.count("prepares") == 1);

        cluster.hostOf("in").paused = true;
        cluster.run(650);

        assertThat(out.hears()).containsExactly("1 unknown");
    }

    /** A coordinator gives its round up instead, and so can refuse. */
    @ParameterizedTest
    @CsvSource({"in=0 other=2 out=1, 1 unknown", "in=0 other=0 out=1, 1 refused"})
    void aPutInARoundIsAnsweredOnceTheOtherSideIsSuspected(String placement, String answer) {
        Lockstep cluster = new Lockstep("(in, other, out) { sync(in, out) sync(other, out) }", placement);
        Service in = cluster.open("in");
        cluster.open("out").take();
        in.session.put(1, ONE, TIMEOUT_NANOS);
        cluster.runUntil(50, () -> cluster.count("prepares") == 1);

        cluster.hostOf("out").paused = true;
        cluster.run(650);

        assertThat(in.hears()).containsExactly(answer);
    }

    @Test
    void anotherValueConflictsWhileTheFirstWaitsOrIsKept() {
        Lockstep cluster = new Lockstep(PIPE, "");
        Service in = cluster.open("in");
        in.put(ONE);
        in.session.put(1, TWO, Session.NO_TIMEOUT);
        assertThat(in.hears()).containsExactly("1 CONFLICT");

        Service out = cluster.open("out");
        out.take();
        assertThat(in.hears()).containsExactly("1 completed");
        in.session.put(1, TWO, Session.NO_TIMEOUT);
        in.session.take(2, Session.NO_TIMEOUT);
        assertThat(in.hears()).containsExactly("1 CONFLICT", "2 WRONG_DIRECTION");
        assertThat(out.taken).containsExactly(ONE);
    }

    @Test
    void doneOnlyRisesNeverPassesAnOpenOperationAndOutlivesItsLeader() {
        Lockstep cluster = new Lockstep("(in, out) { fifo<2>(in, out) }", "");
        Service in = cluster.open("in");
        LongStream.rangeClosed(1, 3).mapToObj(Service::item).forEach(in::put);
        assertThat(in.hears()).containsExactly("1 completed", "2 completed");
        in.session.done(2);
        in.session.done(1);
        in.session.put(2, TWO, Session.NO_TIMEOUT);
        assertThat(in.hears()).containsExactly("2 GONE");
        in.session.done(3);
        assertThat(in.hears()).containsExactly("CONFLICT");

        cluster.elect(cluster.shardOf("in"));
        Service again = cluster.open("in");
        again.put(ONE);
        assertThat(again.hears()).containsExactly("opened at 3 after done 2", "1 GONE");
    }

    @Test
    void cancelRefusesWhatWaitsAndForgetErasesTheClient() {
        Lockstep cluster = new Lockstep(PIPE, CUT);
        Service in = cluster.open("in");
        in.put(ONE);
        in.put(TWO);
        in.session.cancel();
        assertThat(in.hears()).containsExactly("1 refused", "2 refused");
        in.session.forget();
        assertThat(in.hears()).containsExactly("FORGOTTEN");
        assertThat(cluster.hostOf("in").engine.admin().report().getFirst().ends())
                .allSatisfy(end -> assertThat(end.clients()).isEmpty());
    }
}
