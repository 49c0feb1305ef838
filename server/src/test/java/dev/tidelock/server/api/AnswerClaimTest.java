package dev.tidelock.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.cluster.memory.SharedPool;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class AnswerClaimTest {
    private static final int LARGE = 2_000_000;

    private long nowNanos = System.nanoTime();
    private final SharedPool budget = new SharedPool(() -> 50 * LARGE, () -> nowNanos);
    private final List<Outlet> shed = new ArrayList<>();

    @Test
    void oneConnectionLeavesRoomForAnotherAtTheSameConnector() {
        var frozen = new Outlet();
        assertThat(hoard("topic", () -> frozen)).hasSize(37);
        assertThat(claim(frozen).tryHold("orders", LARGE)).isFalse();
        assertThat(claim(new Outlet()).tryHold("topic", LARGE)).isTrue();
    }

    @Test
    void oneConnectorLeavesRoomForAnother() {
        List<AnswerClaim> held = hoard("topic", Outlet::new);
        assertThat(held).hasSize(43);
        assertThat(claim(new Outlet()).tryHold("orders", LARGE)).isTrue();
        held.forEach(AnswerClaim::release);
        assertThat(hoard("topic", Outlet::new)).hasSize(42);
    }

    @Test
    void largeAnswersOfAnyNumberOfConnectorsLeaveRoomForSmallerOnes() {
        for (int connector = 0; connector < 100; connector++) {
            var _ = hoard("topic-" + connector, Outlet::new);
        }
        assertThat(claim(new Outlet()).tryHold("orders", LARGE)).isFalse();
        assertThat(claim(new Outlet()).tryHold("orders", LARGE / 4)).isTrue();
    }

    @Test
    void anAnswerThatIsLargerThanTheBudgetGoesAlone() {
        assertThat(claim(new Outlet()).tryHold("orders", 100 * LARGE)).isTrue();
        assertThat(claim(new Outlet()).tryHold("topic", 1)).isFalse();
    }

    @Test
    void aClientThatHasStoppedIsShedLongBeforeOneThatIsSlow() {
        var frozen = new Outlet();
        var slow = new Outlet();
        frozen.movedAtNanos = nowNanos;
        claim(frozen).startWriting(20 * LARGE);
        claim(slow).startWriting(20 * LARGE);
        for (int seconds = 1; seconds <= 60; seconds++) {
            assertThat(shed).isEqualTo(seconds == 1 ? List.of() : List.of(frozen));
            nowNanos += TimeUnit.SECONDS.toNanos(1);
            slow.movedAtNanos = nowNanos;
            assertThat(claim(new Outlet()).tryHold("orders", 40 * LARGE)).isEqualTo(seconds == 60);
        }
        assertThat(shed).containsExactly(frozen, slow);
    }

    @Test
    void anAnswerThatWaitsOnlyForItsConnectionIsShedOnlyIfThatStopsAndAnotherNeedsTheRoom() {
        var slow = new Outlet();
        new AnswerClaim(budget, slow, () -> false, () -> shed.add(slow)).startWriting(40 * LARGE);
        for (int seconds = 1; seconds <= 600; seconds++) {
            nowNanos += TimeUnit.SECONDS.toNanos(1);
            slow.movedAtNanos = nowNanos;
            assertThat(claim(new Outlet()).tryHold("orders", 20 * LARGE)).isFalse();
        }
        nowNanos += TimeUnit.SECONDS.toNanos(2);
        assertThat(claim(slow).tryHold("orders", 20 * LARGE)).isFalse();
        assertThat(shed).isEmpty();

        nowNanos += TimeUnit.SECONDS.toNanos(1);
        assertThat(claim(new Outlet()).tryHold("orders", 20 * LARGE)).isTrue();
        assertThat(shed).containsExactly(slow);
    }

    private AnswerClaim claim(Outlet outlet) {
        return new AnswerClaim(budget, outlet, () -> true, () -> shed.add(outlet));
    }

    private List<AnswerClaim> hoard(String connector, Supplier<Outlet> outlets) {
        List<AnswerClaim> held = new ArrayList<>();
        for (var claim = claim(outlets.get()); claim.tryHold(connector, LARGE); claim = claim(outlets.get())) {
            held.add(claim);
        }
        return held;
    }
}
