package dev.tidelock.sim.cluster;

import static dev.tidelock.sim.cluster.Service.item;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.engine.Bearer;
import dev.tidelock.engine.Opening;
import dev.tidelock.engine.Session;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A reader behind a lossy that is redirected, or whose token ends. */
class SentAwayTest {
    private static final String TAP = "(in, out) { lossy(in, out) }";
    private static final long TOKEN = 77;

    private final Lockstep cluster = new Lockstep(TAP, "in=0 out=0");

    enum Upkeep {
        CHANGE,
        CHANGE_AND_RESTART,
        MOVE,
        HANDOVER,
        OPENING_IN_HANDOVER,
        RETURN_IN_SECOND_HANDOVER,
        FAILOVER_WHILE_PARKED
    }

    enum Parting {
        BROKEN_CONNECTION,
        SILENT_FORWARDER,
        RESTART,
        CHANGE
    }

    @ParameterizedTest
    @EnumSource
    void aLossyWaitsForTheTakeOfARedirectedStream(Upkeep upkeep) throws IOException {
        redirect(upkeep);
        Service writer = put();
        cluster.run(9000);
        assertThat(writer.hears()).isEmpty();
        assertThatATakeGetsTheItem();
    }

    @ParameterizedTest
    @EnumSource
    void butOnlyForItsLease(Upkeep upkeep) throws IOException {
        redirect(upkeep);
        Service writer = put();
        cluster.run(10_100);
        assertThat(writer.hears()).containsExactly("1 completed");
    }

    @ParameterizedTest
    @EnumSource
    void aPutIsNotRefusedMeanwhile(Upkeep upkeep) throws IOException {
        redirect(upkeep);
        Service writer = cluster.open("in");
        writer.session.put(1, item(1), 0);
        cluster.run(2000);
        assertThat(writer.hears()).doesNotContain("1 refused");
        writer.session.put(1, item(1), 0);
        cluster.run(100);
        assertThatATakeGetsTheItem();
    }

    @Test
    void aParkedTakeIsNotAwaitedOnceItIsRepeated() throws IOException {
        redirect(Upkeep.FAILOVER_WHILE_PARKED);
        Service writer = put();
        writer.put(item(2));
        Service reader = forwardTake(1, Session.NO_TIMEOUT);
        cluster.run(200);
        assertThat(reader.taken).containsExactly(item(1));
        assertThat(writer.completions()).isEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource({"1, 0", "2, 1000"})
    void norIfItHadItsOutcomeOrHasTimedOut(long seq, int parkedMillis) {
        forwardTake(1, Session.NO_TIMEOUT);
        assertThat(put().hears()).containsExactly("1 completed");
        Change change = cluster.change(TAP, "in=1 out=2").through(Change.Step.FREEZE);
        forwardTake(seq, 100 * Clock.MILLISECOND);
        cluster.run(parkedMillis);
        change.finish();
        Service writer = cluster.open("in", "second");
        writer.put(item(2));
        cluster.run(200);
        assertThat(writer.completions()).isOne();
    }

    @ParameterizedTest
    @CsvSource({"2, 3", "3, 2"})
    void ofParkedTakesOnlyThoseAreAwaitedThatTheOldPartHasNotSaved(int parked, int completions) throws IOException {
        cluster.open("out").takeAll(2);
        Change change = cluster.change(TAP, "in=1 out=2").through(Change.Step.FREEZE);
        cluster.open("out").takeAll(parked);
        cluster.run(5);
        cluster.restart(2);
        change.finish();
        Service writer = cluster.open("in");
        writer.putAll(List.of(item(1), item(2), item(3)));
        cluster.run(2000);
        assertThat(writer.completions()).isEqualTo(completions);
    }

    @Test
    void aStreamIsNotNamedAfterAHandoverWasCalledOff() {
        cluster.host(0).engine.beginHandover(() -> {});
        cluster.host(0).engine.endHandover();
        stream().session.checkIn();
        cluster.run(5);
        cluster.elect(0);
        assertThat(put().hears()).containsExactly("1 completed");
    }

    @Test
    void andNotOnceItIsBackWithoutOne() throws IOException {
        redirect(Upkeep.CHANGE);
        stream().session.checkIn();
        cluster.run(5);
        cluster.restart(cluster.shardOf("out"));
        cluster.run(1000);
        assertThat(put().hears()).containsExactly("1 completed");
    }

    @ParameterizedTest
    @EnumSource
    void aRevokedTokensSavedTakeGetsNothing(Parting parting) throws IOException {
        saveTake(new Bearer(TOKEN, Long.MAX_VALUE), parting);
        cluster.hostOf("out").machine.revokedToken = TOKEN;
        cluster.run(250);
        assertThat(put().hears()).containsExactly("1 completed");
        assertThatNothingIsKept();
    }

    @Test
    void aRepeatWithANewTokenOutlivesTheOldOne() throws IOException {
        saveTake(new Bearer(TOKEN, Long.MAX_VALUE), Parting.BROKEN_CONNECTION);
        saveTake(new Bearer(TOKEN + 1, Long.MAX_VALUE), Parting.RESTART);
        cluster.hostOf("out").machine.revokedToken = TOKEN;
        cluster.run(250);
        assertThat(put().hears()).containsExactly("1 completed");
        assertThatATakeGetsTheItem();
    }

    @Test
    void norInANewLeadersFirstTurn() throws IOException {
        saveTake(new Bearer(TOKEN, Long.MAX_VALUE), Parting.RESTART);
        cluster.hostOf("out").machine.revokedToken = TOKEN;
        assertThat(put().hears()).containsExactly("1 completed");
        assertThatNothingIsKept();
    }

    @ParameterizedTest
    @EnumSource
    void anExpiredTokensSavedTakeLeavesTheItemToItsRepeat(Parting parting) throws IOException {
        saveTake(new Bearer(TOKEN, cluster.millis() + 3000), parting);
        cluster.run(3250);
        assertThat(put().hears()).isEmpty();
        assertThatNothingIsKept();
        assertThatATakeGetsTheItem();
    }

    @Test
    void andSoDoesEachOfSeveralThatAreRepeatedOneByOne() {
        Service reader = cluster.open("out");
        reader.session.authorize(new Bearer(TOKEN, cluster.millis() + 1000));
        reader.take();
        reader.take();
        cluster.run(1250);
        Service writer = put();
        writer.put(item(2));

        for (int seq = 1; seq <= 2; seq++) {
            Service repeat = cluster.open("out");
            repeat.session.identify(seq);
            repeat.session.take(seq, Session.NO_TIMEOUT);
            cluster.run(200);
            assertThat(repeat.taken).containsExactly(item(seq));
        }
        writer.put(item(3));
        assertThat(writer.hears()).hasSize(3);
    }

    @ParameterizedTest
    @ValueSource(strings = {"reset", "late reset", "two resets", "expiry", "expiry amid the repeats"})
    void aStreamIsBackOnlyWithTheLastOfItsRepeats(String cause) {
        Service reader = stream();
        reader.session.stay();
        reader.session.authorize(new Bearer(TOKEN, cluster.millis() + (cause.equals("expiry") ? 100 : 1000)));
        reader.takeAll(2);
        reader.session.checkIn();
        cluster.run(5);
        if (cause.startsWith("expiry")) {
            reader.session.detach();
        } else if (!cause.equals("late reset")) {
            reader.session.close();
        }
        cluster.run(500);
        Service back = reconnectWithOneTake();
        if (cause.equals("late reset")) {
            reader.session.close();
        }
        if (cause.equals("two resets")) {
            back.session.close();
            back = reconnectWithOneTake();
        }
        cluster.run(3000);
        Service writer = cluster.open("in");
        writer.putAll(List.of(item(1), item(2), item(3)));
        cluster.run(100);
        back.take();

        assertThat(writer.hears()).hasSize(3);
        assertThat(back.taken).containsExactly(item(1), item(2));
    }

    private Service reconnectWithOneTake() {
        Service back = new Service(cluster, "out", "out-client", new Opening(false, Opening.FIRST_GENERATION));
        back.session.beginStream();
        back.session.stay();
        back.take();
        back.session.checkIn();
        return back;
    }

    @Test
    void aStreamThatEndedBeforeTheHandoverIsNotAwaited() {
        Service reader = stream();
        reader.session.checkIn();
        reader.session.expectRedirect();
        cluster.run(5);
        reader.session.detach();
        cluster.run(5);
        cluster.elect(0);
        assertThat(put().hears()).containsExactly("1 completed");
    }

    @ParameterizedTest
    @CsvSource({"0, 1 CONFLICT", "1, 1 completed"})
    void eachOfANamesSavedTakesEndsWithItsOwnToken(int revoked, String first) throws IOException {
        for (int index = 0; index < 2; index++) {
            Session reader = cluster.open("out").session;
            reader.authorize(new Bearer(TOKEN + index, Long.MAX_VALUE));
            reader.take(index + 1, Session.NO_TIMEOUT);
            cluster.run(5);
        }
        cluster.change(TAP, "in=1 out=2").finish();
        cluster.restart(2);
        cluster.hostOf("out").machine.revokedToken = TOKEN + revoked;
        cluster.run(1000);
        assertThat(put().hears()).containsExactly("1 completed");
        Service again = cluster.open("out");
        again.session.recall(1);
        assertThat(again.hears()).endsWith(first);
    }

    @Test
    void noLeaseRunsWhileTheServerTurnsClientsAway() throws IOException {
        saveTake(new Bearer(TOKEN, Long.MAX_VALUE), Parting.BROKEN_CONNECTION);
        cluster.hostOf("out").machine.openNanos = 0;
        cluster.run(25_000);
        assertThat(put().hears()).containsExactly("1 completed");
        assertThatATakeGetsTheItem();
    }

    @Test
    void aStreamThatIsTurnedAwayBetweenTwoTakesIsAwaited() {
        Service reader = stream();
        reader.session.checkIn();
        cluster.hostOf("out").machine.openNanos = 0;
        reader.session.detach();
        cluster.run(25_000);
        assertThat(put().hears()).isEmpty();
        assertThatATakeGetsTheItem();
    }

    private void redirect(Upkeep upkeep) throws IOException {
        if (upkeep != Upkeep.OPENING_IN_HANDOVER && upkeep != Upkeep.FAILOVER_WHILE_PARKED) {
            stream();
            cluster.run(5);
        }
        switch (upkeep) {
            case CHANGE, CHANGE_AND_RESTART -> cluster.change(TAP, "in=1 out=2").finish();
            case MOVE -> {
                cluster.addShard(1);
                cluster.move(1, _ -> cluster.movePorts(1));
                cluster.runUntil(500, () -> cluster.shardOf("out") == 1);
            }
            case HANDOVER -> handOver(() -> {});
            case OPENING_IN_HANDOVER -> handOver(() -> cluster.open("out"));
            case RETURN_IN_SECOND_HANDOVER -> {
                handOver(() -> {});
                Service back = stream();
                handOver(back.session::checkIn);
            }
            case FAILOVER_WHILE_PARKED -> {
                Change change = cluster.change(TAP, "in=1 out=2").through(Change.Step.FREEZE);
                forwardTake(1, Session.NO_TIMEOUT);
                cluster.restart(2);
                change.finish();
            }
        }
        if (upkeep == Upkeep.CHANGE_AND_RESTART) {
            cluster.restart(2);
        }
    }

    private void handOver(Runnable meanwhile) {
        cluster.host(0).engine.beginHandover(() -> {});
        cluster.run(5);
        meanwhile.run();
        cluster.run(5);
        cluster.elect(0);
    }

    private Service forwardTake(long seq, long timeoutNanos) {
        Service forwarder = cluster.open("out");
        forwarder.session.identify(seq);
        forwarder.session.take(seq, timeoutNanos);
        cluster.run(2);
        return forwarder;
    }

    private void saveTake(Bearer bearer, Parting parting) throws IOException {
        Service reader = cluster.open("out");
        reader.session.authorize(bearer);
        reader.take();
        cluster.run(5);
        switch (parting) {
            case BROKEN_CONNECTION -> reader.session.detach();
            case SILENT_FORWARDER -> {}
            case RESTART -> cluster.restart(0);
            case CHANGE -> cluster.change(TAP, "in=1 out=2").finish();
        }
    }

    private Service stream() {
        Service reader = cluster.open("out");
        reader.session.beginStream();
        return reader;
    }

    private Service put() {
        Service writer = cluster.open("in");
        writer.put(item(1));
        return writer;
    }

    private void assertThatATakeGetsTheItem() {
        Service back = stream();
        back.take();
        back.session.checkIn();
        cluster.run(200);
        assertThat(back.taken).containsExactly(item(1));
    }

    private void assertThatNothingIsKept() {
        Service again = cluster.open("out");
        again.session.recall(1);
        assertThat(again.hears()).containsExactly("1 CONFLICT");
    }
}
