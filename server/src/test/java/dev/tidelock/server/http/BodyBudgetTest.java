package dev.tidelock.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class BodyBudgetTest {
    private final List<String> shed = new ArrayList<>();
    private long nowNanos;

    @Test
    void largeBodiesWaitForEachOtherAndSmallOnesNever() {
        var budget = new BodyBudget(100_000, () -> nowNanos);
        BodyBudget.Body first = body(budget, "first");
        assertThat(first.tryGrow(50_000)).isTrue();
        assertThat(first.tryGrow(104_000)).isTrue();
        assertThat(body(budget, "large").tryGrow(10_000)).isFalse();
        assertThat(body(budget, "small").tryGrow(4_000)).isTrue();
        first.release();
        assertThat(body(budget, "next").tryGrow(104_000)).isTrue();
    }

    @Test
    void onlyBodiesThatHaveStalledBeforeBeingActedOnMakeWay() {
        var budget = new BodyBudget(1_000_000, () -> nowNanos);
        BodyBudget.Body waiting = body(budget, "waiting");
        BodyBudget.Body moving = body(budget, "moving");
        BodyBudget.Body trickling = body(budget, "trickling");
        BodyBudget.Body silent = body(budget, "silent");
        assertThat(List.of(waiting, moving, trickling, silent)).allMatch(body -> body.tryGrow(200_000));
        assertThat(waiting.tryKeep()).isTrue();

        nowNanos += TimeUnit.SECONDS.toNanos(1);
        assertThat(moving.tryGrow(300_000)).isTrue();
        assertThat(trickling.tryGrow(200_001)).isTrue();
        BodyBudget.Body fresh = body(budget, "fresh");
        assertThat(fresh.tryGrow(250_000)).isTrue();
        assertThat(shed).containsExactly("trickling");
        assertThat(trickling.tryGrow(200_002)).isFalse();

        assertThat(fresh.tryGrow(600_000)).isFalse();
        assertThat(shed).containsExactly("trickling", "silent");
        assertThat(silent.tryKeep()).isFalse();
    }

    @Test
    void connectorsWhoseReadersAreAwayLeaveRoomForOthers() {
        var budget = new BodyBudget(100_000_000, () -> nowNanos);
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

    private BodyBudget.Body body(BodyBudget budget, String name) {
        return budget.body(() -> shed.add(name));
    }
}
