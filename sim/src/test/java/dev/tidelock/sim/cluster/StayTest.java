package dev.tidelock.sim.cluster;

import static dev.tidelock.engine.Session.NO_TIMEOUT;
import static dev.tidelock.sim.cluster.Service.item;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.engine.Bearer;
import dev.tidelock.engine.Opening;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** What a closed connection does to a saved take, with and without the flag. journal/twin-runs.md says why only the client can tell. */
class StayTest {
    private static final String TAP = "(in, out) { lossy(in, out) }";
    private static final long TICKET = 5;

    private Lockstep cluster = new Lockstep(TAP, "in=0 out=0");

    enum Upkeep {
        NONE,
        FAILOVER,
        RESTART,
        MOVE,
        CHANGE
    }

    enum Ending {
        TIMEOUT,
        CANCEL,
        RESUME,
        REVOCATION,
        LEASE,
        LEAVE,
        WITHDRAWAL
    }

    @ParameterizedTest
    @CsvSource({"out=0, true", "out=1, true", "out=0, false", "out=1, false"})
    void aProxysResetWithdrawsUnlessTheTakeStaysAndHoldsNoStep(String placement, boolean stays) {
        cluster = new Lockstep(TAP, "in=0 " + placement);
        take(stays, NO_TIMEOUT).session.close();
        cluster.run(100);

        assertThat(takeWaits()).isEqualTo(stays);
    }

    /** The server reports neither a close that it finds as it wakes, nor a death that follows its own. */
    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void aCloseThatNoLiveServerSeesWithdrawsNothing(boolean stays, boolean serverDies) {
        Service reader = take(stays, NO_TIMEOUT);
        if (serverDies) {
            cluster.elect(0);
        } else {
            reader.session.detach();
        }

        assertThat(takeWaits()).isTrue();
    }

    @ParameterizedTest
    @EnumSource
    void aTakeStaysThroughAResetAndUpkeep(Upkeep upkeep) throws IOException {
        take(true, NO_TIMEOUT).session.close();
        perform(upkeep);
        cluster.run(9000);

        assertThat(takeWaits()).isTrue();
    }

    @ParameterizedTest
    @EnumSource
    void norDoesAForwardersWithdrawalEndItLater(Upkeep upkeep) throws IOException {
        Service forwarder = forward(true);
        forwarder.take();
        cluster.run(5);
        forwarder.session.detach();
        perform(upkeep);
        forward(false).session.withdraw(1);

        assertThat(takeWaits()).isTrue();
    }

    @ParameterizedTest
    @EnumSource
    void norTheCloseOfARepeatWithoutTheFlag(Upkeep upkeep) throws IOException {
        take(true, NO_TIMEOUT).session.close();
        perform(upkeep);
        take(false, NO_TIMEOUT).session.close();

        assertThat(takeWaits()).isTrue();
    }

    @Test
    void atLevelTwoAStreamsTakeStaysThoughTheLogDoesNotSaySo() {
        cluster.host(0).machine.level = 2;
        take(true, NO_TIMEOUT).session.close();
        cluster.run(5);
        cluster.elect(0);
        cluster.run(100);
        Service peek = cluster.open("out");
        cluster.run(5);
        assertThat(peek.receipt).isOne();

        take(false, NO_TIMEOUT).session.close();
        assertThat(takeWaits()).isFalse();
    }

    @ParameterizedTest
    @EnumSource
    void itStillEndsBy(Ending ending) {
        Service reader = take(true, ending == Ending.TIMEOUT ? 100 * Clock.MILLISECOND : NO_TIMEOUT);
        switch (ending) {
            case CANCEL -> reader.session.cancel();
            case LEAVE -> reader.session.leave();
            case TIMEOUT, RESUME, REVOCATION, LEASE, WITHDRAWAL -> {}
        }
        reader.session.close();
        switch (ending) {
            case RESUME -> cluster.resume("out", "out-client");
            case REVOCATION -> cluster.host(0).machine.revokedToken = 77;
            case LEASE -> cluster.run(10_000);
            case WITHDRAWAL -> open(Opening.Kind.WITHDRAWAL);
            case TIMEOUT, CANCEL, LEAVE -> {}
        }
        cluster.run(250);

        assertThat(takeWaits()).isFalse();
    }

    @Test
    void theCloseThatARevocationCausesEndsItAtOnce() {
        Service reader = take(true, NO_TIMEOUT);
        cluster.host(0).machine.revokedToken = 77;
        reader.session.close();

        assertThat(takeWaits()).isFalse();
    }

    @Test
    void aTakeThatIsNotSavedDoesNotStay() {
        cluster = new Lockstep("(in, out) { sync(in, out) }", "in=0 out=0");
        take(true, NO_TIMEOUT).session.close();

        Service writer = cluster.open("in");
        writer.put(item(1));
        assertThat(writer.hears()).isEmpty();
    }

    private void perform(Upkeep upkeep) throws IOException {
        cluster.run(5);
        switch (upkeep) {
            case NONE -> {}
            case FAILOVER -> cluster.elect(0);
            case RESTART -> cluster.restart(0);
            case MOVE -> {
                cluster.addShard(1);
                cluster.move(1, _ -> cluster.movePorts(1));
                cluster.runUntil(500, () -> cluster.shardOf("out") == 1);
            }
            case CHANGE -> cluster.change(TAP, "in=1 out=2").finish();
        }
        cluster.run(100);
    }

    private Service open(Opening.Kind kind) {
        var opening = new Opening(kind, false, Opening.FIRST_GENERATION, Opening.ANY_GENERATION, 1);
        return new Service(cluster, "out", "out-client", opening);
    }

    private Service take(boolean stays, long timeoutNanos) {
        Service reader = open(Opening.Kind.STREAM);
        reader.session.beginStream();
        reader.session.authorize(new Bearer(77, Long.MAX_VALUE));
        if (stays) {
            reader.session.stay();
        }
        reader.session.take(1, timeoutNanos);
        reader.session.checkIn();
        cluster.run(5);
        return reader;
    }

    private Service forward(boolean stays) {
        Service forwarder = cluster.open("out");
        forwarder.session.identify(TICKET);
        if (stays) {
            forwarder.session.stay();
        }
        return forwarder;
    }

    /** Puts an item, which must not be held, and tells whether the take got it. */
    private boolean takeWaits() {
        Service writer = cluster.open("in");
        writer.put(item(1));
        assertThat(writer.hears()).containsExactly("1 completed");
        Service again = cluster.open("out");
        again.session.recall(1);
        cluster.run(5);
        return again.taken.contains(item(1));
    }
}
