package dev.tidelock.server.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.client.proto.Completed;
import dev.tidelock.client.proto.NotCompleted;
import dev.tidelock.client.proto.Response;
import org.junit.jupiter.api.Test;

class WaitingPutsTest {
    private final WaitingPuts.Budget budget = WaitingPuts.Budget.forHeap(16 << 20);
    private final WaitingPuts greedy = new WaitingPuts(budget);
    private final WaitingPuts modest = new WaitingPuts(budget);

    @Test
    void pastTheBudgetOnlyStreamsThatHoldMuchAreHeldBackUntilTheyAreAnswered() {
        greedy.add(10, budget.limitBytes());
        assertThat(greedy.hasRoom()).isTrue();
        greedy.add(20, budget.limitBytes());
        modest.add(1, WaitingPuts.ASSURED_BYTES);
        assertThat(modest.hasRoom()).isTrue();

        greedy.answered(Response.newBuilder()
                .addCompleted(Completed.newBuilder().setFirstSeq(10).addSteps(1))
                .build());
        assertThat(greedy.hasRoom()).isFalse();
        greedy.answered(Response.newBuilder()
                .addNotCompleted(NotCompleted.newBuilder().setSeq(20).setUnknown("timeout"))
                .build());
        assertThat(greedy.hasRoom()).isTrue();
        assertThat(budget.usedBytes()).hasValue(WaitingPuts.ASSURED_BYTES);
    }
}
