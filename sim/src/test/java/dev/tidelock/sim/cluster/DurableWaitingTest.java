package dev.tidelock.sim.cluster;

import static dev.tidelock.engine.Session.NO_TIMEOUT;
import static dev.tidelock.sim.cluster.Service.item;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.engine.Limits;
import dev.tidelock.engine.Opening;
import dev.tidelock.model.Value;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests at ports where an absence is a reason: what they outlive, and what ends them. */
class DurableWaitingTest {
    private static final String TAP = "(in, out) { lossy(in, out) }";
    private static final String PRIORITY = "(hi, lo, out) { prioritymerger(hi, lo, out) }";
    private static final long SECOND = 1000 * Clock.MILLISECOND;

    private Lockstep cluster = new Lockstep(TAP, "in=0 out=0");
    private int writers;

    /** What parts a request from its client. */
    enum Mishap {
        FORWARDER_DIES,
        FAILOVER,
        TWO_FAILOVERS,
        LONG_FREEZE
    }

    @ParameterizedTest
    @EnumSource
    void aTakeGetsTheNextItemAtOnceWhileItsClientIsAway(Mishap mishap) {
        strike(mishap, "out", takeOne(NO_TIMEOUT));
        assertThat(takeWaits()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"in=0 m=0 x=1 out=1", "in=0 m=1 x=2 out=3", "in=0 m=0 x=0 out=1"})
    void theLossyMayLieAcrossACut(String placement) {
        cluster = new Lockstep("(in, x, out) { lossy(in, m) sync(m, x) sync(m, out) }", placement);
        cluster.open("x").take();
        strike(Mishap.FAILOVER, "out", takeOne(NO_TIMEOUT));
        cluster.run(1000);
        assertThat(takeWaits()).isTrue();
    }

    @ParameterizedTest
    @EnumSource
    void aHighPutGoesFirstWhileItsClientIsAway(Mishap mishap) {
        cluster = new Lockstep(PRIORITY, "hi=0 lo=0 out=0");
        Service high = cluster.open("hi");
        high.put(item(1));
        strike(mishap, "hi", high);

        cluster.open("lo").put(item(2));
        Service reader = cluster.open("out");
        reader.take();
        reader.take();
        cluster.run(10);

        assertThat(reader.taken).containsExactly(item(1), item(2));
    }

    @ParameterizedTest
    @EnumSource
    void aLeaseLastsTenSecondsFromTheMishap(Mishap mishap) {
        Service reader = takeOne(NO_TIMEOUT);
        reader.take();
        cluster.run(15_000);
        strike(mishap, "out", reader);

        cluster.run(9900);
        assertThat(takeWaits()).isTrue();
        cluster.run(100);
        cluster.elect(0);
        assertThat(takeWaits(2)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "in=0 out=1"})
    void aRepeatThatEndsAsUnknownLeavesTheFirstRequestItsTime(String placement) {
        Lockstep cluster = new Lockstep("(in, out) { lossy(in, out) }", placement);
        Service first = cluster.open("out");
        first.session.identify(1);
        first.session.takeAll(1, 2, TimeUnit.SECONDS.toNanos(40));
        cluster.run(50);
        Service repeat = cluster.open("out");
        repeat.session.identify(2);
        repeat.session.take(2, 0);
        cluster.run(10_000);
        assertThat(repeat.hears()).containsExactly("2 unknown");

        Service in = cluster.open("in");
        for (int seq = 1; seq <= 2; seq++) {
            in.put(Service.item(seq));
            assertThat(first.hears()).containsExactly(seq + " completed");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"open", "detached", "restored"})
    void aWithdrawalEndsOnlyTheRequestsOfItsOwner(String state) {
        Service leaver = ownedBy(1, Opening.Kind.STREAM);
        leaver.takeAll(2);
        cluster.run(50);
        if (!state.equals("open")) {
            strike(state.equals("detached") ? Mishap.FORWARDER_DIES : Mishap.FAILOVER, "out", leaver);
        }
        Service sharer = ownedBy(2, Opening.Kind.STREAM);
        sharer.take();
        ownedBy(1, Opening.Kind.WITHDRAWAL);
        cluster.open("in").putAll(List.of(item(1), item(2)));
        cluster.run(50);
        sharer.take();

        assertThat(sharer.hears()).containsExactly("1 completed");
    }

    @Test
    void norThoseThatASharerHasYetToRepeatAfterAFailover() {
        assertThatASharerKeepsItsTake(2);
    }

    @Test
    void norIfTheyWereSavedWithoutTheirOwner() {
        assertThatASharerKeepsItsTake(0);
    }

    private void assertThatASharerKeepsItsTake(long owner) {
        ownedBy(1, Opening.Kind.STREAM).session.take(2, NO_TIMEOUT);
        Service sharer = ownedBy(owner, Opening.Kind.STREAM);
        sharer.take();
        strike(Mishap.TWO_FAILOVERS, "out", sharer);
        ownedBy(1, Opening.Kind.WITHDRAWAL);
        cluster.open("in").putAll(List.of(item(1), item(2)));
        cluster.run(50);

        assertThat(ownedBy(2, Opening.Kind.STREAM).hears()).containsExactly("opened at 2 after done 0");
    }

    private Service ownedBy(long owner, Opening.Kind kind) {
        var opening = new Opening(kind, false, Opening.FIRST_GENERATION, Opening.ANY_GENERATION, owner);
        return new Service(cluster, "out", "reader", opening);
    }

    @Test
    void aPeekRenewsNoLease() {
        strike(Mishap.FAILOVER, "out", takeOne(NO_TIMEOUT));
        cluster.run(9000);
        var peek = new Opening(Opening.Kind.CALL, false, Opening.ANY_GENERATION, Opening.ANY_GENERATION, 0);
        cluster.host(0)
                .engine
                .open(World.NAME, "out", "reader", peek, cluster.open("in"))
                .detach();
        cluster.run(1100);
        assertThat(takeWaits()).isFalse();
    }

    @Test
    void anySessionOfTheClientRenewsItsLease() {
        strike(Mishap.FAILOVER, "out", takeOne(NO_TIMEOUT));
        cluster.run(9000);
        Service sign = cluster.open("out", "reader");
        cluster.run(9000);
        sign.session.close();
        cluster.run(9900);
        assertThat(takeWaits()).isTrue();
    }

    @ParameterizedTest
    @EnumSource
    void aTimeoutNeedsNoLeaseAndNeverEndsEarly(Mishap mishap) {
        strike(mishap, "out", takeOne(30 * SECOND));
        cluster.run(29_900);
        assertThat(takeWaits()).isTrue();
    }

    @ParameterizedTest
    @EnumSource
    void aTimeoutRefusesWhileItsClientIsAway(Mishap mishap) {
        strike(mishap, "out", takeOne(2 * SECOND));
        cluster.run(2010);

        Service again = cluster.open("out", "reader");
        again.session.recall(1);
        assertThat(again.hears()).contains("1 refused");
    }

    @Test
    void aRepeatsTimeoutReplacesTheSavedOne() {
        strike(Mishap.FORWARDER_DIES, "out", takeOne(2 * SECOND));
        cluster.run(1500);
        strike(Mishap.FORWARDER_DIES, "out", takeOne(5 * SECOND));
        cluster.run(4000);
        cluster.elect(0);
        cluster.run(4000);
        assertThat(takeWaits()).isTrue();
    }

    @Test
    void aDoneThatGoesTooFarWithdrawsNothing() {
        Service reader = takeOne(NO_TIMEOUT);
        reader.session.done(1);
        assertThat(reader.hears()).containsExactly("CONFLICT");
        assertThat(takeWaits()).isTrue();
    }

    @Test
    void closingWithdrawsForGood() {
        strike(Mishap.FAILOVER, "out", takeOne(NO_TIMEOUT));
        takeOne(NO_TIMEOUT).session.close();
        cluster.run(10);
        cluster.elect(0);
        assertThat(takeWaits()).isFalse();
    }

    @Test
    void closingAnOldConnectionLeavesALaterRepeatWaiting() {
        Service first = takeOne(NO_TIMEOUT);
        takeOne(NO_TIMEOUT).session.detach();
        first.session.close();
        assertThat(takeWaits()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(longs = {7, 8})
    void onlyTheLastTicketWithdrawsAfterAFailover(long ticket) {
        for (long asker = 7; asker <= 8; asker++) {
            Service reader = cluster.open("out", "reader");
            reader.session.identify(asker);
            reader.take();
            strike(Mishap.FAILOVER, "out", reader);
        }
        Service forwarder = cluster.open("out", "reader");
        forwarder.session.identify(ticket);
        forwarder.session.withdraw(1);
        strike(Mishap.FAILOVER, "out", forwarder);

        assertThat(takeWaits()).isEqualTo(ticket == 7);
    }

    @Test
    void aClientThatRestartsMayUseTheSeqOfItsSavedPutAgain() {
        cluster = new Lockstep(PRIORITY, "hi=0 lo=0 out=0");
        Service high = cluster.open("hi", "crane");
        high.put(item(1));
        strike(Mishap.FAILOVER, "hi", high);

        Service changed = cluster.open("hi", "crane");
        changed.put(item(2));
        assertThat(changed.hears()).containsExactly("1 CONFLICT");
        cluster.resume("hi", "crane").put(item(2));
        Service reader = cluster.open("out");
        reader.take();
        cluster.run(10);
        assertThat(reader.taken).containsExactly(item(2));
    }

    @Test
    void aGapInAnAbsentClientsTakesHoldsNoStep() {
        Service reader = cluster.open("out", "reader");
        reader.session.take(2, 100 * SECOND);
        strike(Mishap.FAILOVER, "out", reader);
        assertThat(takeWaits()).isFalse();
    }

    @Test
    void aPortWithNoReasonLogsNothingAndForgetsADetachedRequest() {
        cluster = new Lockstep("(in, out) { sync(in, out) }", "in=0 out=0");
        Service reader = cluster.open("out", "reader");
        cluster.run(50);
        long before = cluster.loggedBytes();
        reader.take();
        cluster.run(50);
        assertThat(cluster.loggedBytes()).isEqualTo(before);

        reader.session.detach();
        Service writer = cluster.open("in");
        writer.put(item(1));
        assertThat(writer.hears()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"in=0 m=0 x=0 out=0", "in=0 m=1 x=2 out=3"})
    void aPartStoredWithoutItsListSavesRequestsToo(String placement) {
        cluster = Lockstep.withoutSavingPorts("(in, x, out) { lossy(in, m) sync(m, x) sync(m, out) }", placement);
        cluster.open("x").take();
        strike(Mishap.FAILOVER, "out", takeOne(NO_TIMEOUT));
        cluster.run(1000);
        assertThat(takeWaits()).isTrue();
    }

    @Test
    void aPartStoredWithoutItsListSavesNothingOnceItIsToldSo() {
        cluster = Lockstep.withoutSavingPorts("(in, out) { sync(in, m) sync(m, out) }", "in=0 m=1 out=2");
        var admin = cluster.host(2).engine.admin();
        admin.listSavingPorts(admin.report().getFirst().deployment(), List.of(), () -> {});
        cluster.run(50);
        cluster.elect(2);
        Service reader = cluster.open("out", "reader");
        cluster.run(1000);
        long before = cluster.loggedBytes();
        reader.take();
        cluster.run(50);
        assertThat(cluster.loggedBytes()).isEqualTo(before);
    }

    @Test
    void tenThousandTakesAreSavedAsOneEffect() {
        Service reader = cluster.open("out", "reader");
        cluster.run(50);
        long before = cluster.loggedBytes();
        for (int take = 0; take < 10_000; take++) {
            reader.take();
        }
        cluster.run(2);
        assertThat(cluster.loggedBytes() - before).isBetween(1L, 40L);
    }

    @Test
    void aReaderThatKeepsTooMuchHoldsALossyOnlyWhileItHasATakeWaiting() {
        Value large = Value.json('"' + "x".repeat(1 << 20) + '"');
        Service reader = cluster.open("out", "reader");
        Service writer = cluster.open("in");
        int fitting = (int) (Limits.KEPT_BYTES >> 20);
        for (int count = 0; count <= fitting; count++) {
            reader.take();
            writer.put(large);
            cluster.run(3);
        }
        assertThat(writer.completions()).isEqualTo(fitting);

        reader.session.close();
        cluster.run(5);
        assertThat(writer.completions()).isEqualTo(fitting + 1);
    }

    @Test
    void savedPutsOfAbsentClientsCountTowardsTheShardsMemory() {
        cluster = new Lockstep(PRIORITY, "hi=0 lo=0 out=0");
        cluster.host(0).engine.admin().limitMemory(6 << 20, 0);
        Value large = Value.json('"' + "x".repeat(1 << 20) + '"');
        for (int client = 0; client < 4; client++) {
            Service high = cluster.open("hi", "crane-" + client);
            high.put(large);
            assertThat(high.hears()).isEmpty();
            high.session.detach();
        }
        Service late = cluster.open("hi", "late");
        late.put(large);
        assertThat(late.hears()).containsExactly("1 TOO_MANY");

        cluster.open("out").take();
        cluster.run(10);
        late.session.put(1, large, NO_TIMEOUT);
        assertThat(late.hears()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOlderCopyThatFollowsTheLeaderNeitherRefusesNorWithdrawsTheRepeat(boolean repeatFollows) {
        forward(8, 0, 60 * SECOND);
        cluster.run(10);
        cluster.elect(0);
        if (repeatFollows) {
            forward(8, 2 * SECOND, 58 * SECOND);
        }
        Service older = forward(7, 3 * SECOND, 5 * SECOND);
        forward(6, 4 * SECOND, 5 * SECOND).session.withdraw(1);
        cluster.run(6000);
        assertThat(older.hears()).containsExactly("1 unknown");

        cluster.elect(0);
        cluster.run(20_000);
        assertThat(takeWaits()).isTrue();
    }

    @Test
    void aRepeatStillShortensTheTimeoutOfACopyThatFollowsIt() {
        Service repeat = forward(8, 2 * SECOND, 2 * SECOND);
        forward(7, 3 * SECOND, 60 * SECOND);
        cluster.run(2100);
        assertThat(repeat.hears()).containsExactly("1 refused");
    }

    @Test
    void aSavedTimeoutDoesNotRefuseARepeatThatTheLastLeaderFailedToSave() {
        forward(7, 0, 2 * SECOND);
        cluster.run(10);
        cluster.elect(0);
        forward(8, Clock.MILLISECOND, 60 * SECOND);
        cluster.run(5000);
        assertThat(takeWaits()).isTrue();
    }

    @Test
    void aRepeatFromAfterTheLastLeadersEndReplacesTheSavedRequest() {
        forward(7, 0, 60 * SECOND);
        cluster.run(3000);
        cluster.elect(0);
        cluster.host(0).engine.noteVacancy(cluster.host(0).nowNanos() - 2 * SECOND);
        forward(8, SECOND, 60 * SECOND).session.withdraw(1);
        assertThat(takeWaits()).isFalse();
    }

    @Test
    void atAPlainPortACopyThatEndsWithTheOutageLeavesItsSeqToTheRepeat() {
        cluster = new Lockstep("(in, out) { sync(in, out) }", "in=0 out=0");
        cluster.elect(0);
        Service older = forward(7, 3 * SECOND, 0);
        cluster.run(50);
        assertThat(older.hears()).containsExactly("1 unknown");
    }

    /** A try of a forwarder that has had the take for so long. */
    private Service forward(long ticket, long waitedNanos, long timeoutNanos) {
        Service forwarder = cluster.open("out", "reader");
        forwarder.session.identify(ticket);
        forwarder.session.sentAt(cluster.host(0).nowNanos() - waitedNanos, waitedNanos > 0);
        forwarder.session.take(1, timeoutNanos);
        return forwarder;
    }

    private Service takeOne(long timeoutNanos) {
        Service reader = cluster.open("out", "reader");
        reader.session.take(1, timeoutNanos);
        cluster.run(5);
        return reader;
    }

    private void strike(Mishap mishap, String port, Service victim) {
        cluster.run(5);
        int shard = cluster.shardOf(port);
        switch (mishap) {
            case FORWARDER_DIES -> victim.session.detach();
            case FAILOVER -> cluster.elect(shard);
            case TWO_FAILOVERS -> {
                cluster.elect(shard);
                cluster.run(1500);
                cluster.elect(shard);
            }
            case LONG_FREEZE -> {
                cluster.host(shard).engine.admin().freeze(1, true, () -> {});
                cluster.run(20_000);
                cluster.elect(shard);
                cluster.run(20_000);
                cluster.host(shard).engine.admin().freeze(1, false, () -> {});
            }
        }
    }

    private boolean takeWaits() {
        return takeWaits(1);
    }

    /** Puts an item, which must not be held, and tells whether that take got it. */
    private boolean takeWaits(long seq) {
        Service writer = cluster.open("in", "writer-" + ++writers);
        writer.put(item(99));
        cluster.runUntil(20, () -> writer.completions() == 1);
        cluster.run(10);
        Service again = cluster.open("out", "reader");
        again.session.recall(seq);
        cluster.run(5);
        again.session.close();
        return again.taken.contains(item(99));
    }
}
