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
}
