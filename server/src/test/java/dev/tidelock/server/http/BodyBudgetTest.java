package dev.tidelock.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BodyBudgetTest {
    @Test
    void largeBodiesWaitForEachOtherAndSmallOnesNever() {
        var budget = new BodyBudget(100_000);
        assertThat(budget.tryGrow(0, 50_000)).isTrue();
        assertThat(budget.tryGrow(50_000, 104_000)).isTrue();
        assertThat(budget.tryGrow(0, 10_000)).isFalse();
        assertThat(budget.tryGrow(0, 4_000)).isTrue();
        budget.release(104_000);
        assertThat(budget.tryGrow(0, 104_000)).isTrue();
    }

    @Test
    void connectorsWhoseReadersAreAwayLeaveRoomForOthers() {
        var budget = new BodyBudget(100_000_000);
        int[] waiting = new int[4];
        for (int stuck = 0; stuck < waiting.length; stuck++) {
            while (budget.tryWait("stuck-" + stuck, 1_000_000)) {
                waiting[stuck]++;
            }
        }
        assertThat(waiting).containsExactly(50, 25, 12, 6);
        assertThat(budget.tryWait("other", 3_000_000)).isTrue();
        assertThat(budget.tryWait("stuck-0", 4_000)).isTrue();

        for (int left = waiting[0]; left > 0; left--) {
            budget.endWait("stuck-0", 1_000_000);
        }
        assertThat(budget.tryWait("stuck-0", 1_000_000)).isTrue();
    }
}
