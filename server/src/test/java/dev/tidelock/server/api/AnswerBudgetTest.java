package dev.tidelock.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class AnswerBudgetTest {
    private static final int LARGE = 2_000_000;

    private long nowNanos = System.nanoTime();
    private final AnswerBudget budget = new AnswerBudget(50 * LARGE, () -> nowNanos);
    private final List<Outlet> shed = new ArrayList<>();

    @Test
    void oneConnectionLeavesRoomForAnotherAtTheSameConnector() {
        var frozen = new Outlet();
        assertThat(hoard("topic", () -> frozen)).hasSize(17);
        assertThat(claim(frozen).tryHold("orders", LARGE)).isFalse();
        assertThat(claim(new Outlet()).tryHold("topic", LARGE)).isTrue();
    }

    @Test
    void oneConnectorLeavesRoomForAnother() {
        List<AnswerBudget.Claim> held = hoard("topic", Outlet::new);
        assertThat(held).hasSize(25);
        assertThat(claim(new Outlet()).tryHold("orders", LARGE)).isTrue();
        held.forEach(AnswerBudget.Claim::release);
        assertThat(hoard("topic", Outlet::new)).hasSize(24);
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
            assertThat(claim(new Outlet()).tryHold("orders", 20 * LARGE)).isFalse();
        }
        assertThat(shed).containsExactly(frozen, slow);
    }

    @Test
    void anAnswerThatWaitsOnlyForItsConnectionIsShedOnlyIfThatStopsAndAnotherNeedsTheRoom() {
        var slow = new Outlet();
        budget.claim(slow, () -> false, () -> shed.add(slow)).startWriting(40 * LARGE);
        for (int seconds = 1; seconds <= 600; seconds++) {
            nowNanos += TimeUnit.SECONDS.toNanos(1);
            slow.movedAtNanos = nowNanos;
            assertThat(claim(new Outlet()).tryHold("orders", 20 * LARGE)).isFalse();
        }
        nowNanos += TimeUnit.SECONDS.toNanos(2);
        assertThat(claim(slow).tryHold("orders", 20 * LARGE)).isFalse();
        assertThat(shed).isEmpty();

        nowNanos += TimeUnit.SECONDS.toNanos(1);
        assertThat(claim(new Outlet()).tryHold("orders", 20 * LARGE)).isFalse();
        assertThat(shed).containsExactly(slow);
    }

    private AnswerBudget.Claim claim(Outlet outlet) {
        return budget.claim(outlet, () -> true, () -> shed.add(outlet));
    }

    private List<AnswerBudget.Claim> hoard(String connector, Supplier<Outlet> outlets) {
        List<AnswerBudget.Claim> held = new ArrayList<>();
        for (var claim = claim(outlets.get()); claim.tryHold(connector, LARGE); claim = claim(outlets.get())) {
            held.add(claim);
        }
        return held;
    }
}
