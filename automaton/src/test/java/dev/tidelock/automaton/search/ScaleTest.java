package dev.tidelock.automaton.search;

import static dev.tidelock.automaton.search.AutomatonTest.DRAIN;
import static dev.tidelock.automaton.search.AutomatonTest.LOSSY;
import static dev.tidelock.automaton.search.AutomatonTest.ROUTER;
import static dev.tidelock.automaton.search.AutomatonTest.SYNC;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.model.Primitive;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

/** Wide and deep regions. Effort is counted in looks at ends, not in time. */
class ScaleTest {
    private static final int WIDTH = 1000;
    private static final int FEW_LOOKS = 30;

    /** Serves every end of the row once, after a first step that may set things up. */
    private static void assertCheapSteps(Rig rig, IntFunction<String> request) {
        for (int i = 0; i < WIDTH; i++) {
            rig.looks = 0;
            assertThat(rig.request(request.apply(i)).advance()).isTrue();
            assertThat(rig.advance()).isFalse();
            assertThat(i == 0 ? 0 : rig.looks).isLessThan(FEW_LOOKS);
        }
    }

    @Test
    void oneTakeWakesOneOfManyWriters() {
        assertCheapSteps(Shapes.funnel(WIDTH).request(Shapes.row("in", WIDTH)), _ -> "out");
    }

    @Test
    void writersThatWaitForAPriorityCostNothing() {
        Rig rig = Shapes.lanes(WIDTH).request(Shapes.row("in", WIDTH));
        assertCheapSteps(rig, _ -> "high out");
        assertCheapSteps(rig, _ -> "out");
    }

    @Test
    void aRouterDoesNotLookAtAllItsOutputs() {
        assertCheapSteps(Shapes.bays(WIDTH).request(Shapes.row("out", WIDTH)), _ -> "in");
        assertCheapSteps(Shapes.bays(WIDTH).request("in ".repeat(WIDTH + 1)), i -> "out" + (i * 7 % WIDTH));
    }

    @Test
    void oneUncertainReaderDoesNotMakeEverySubsetOfTheOthersBeTried() {
        Rig rig = Shapes.broadcast(WIDTH).request(Shapes.row("out", WIDTH)).withdraw("out0");
        assertThat(rig.setCertain("out0", false).request("in").advance()).isFalse();
        assertThat(rig.looks).isLessThan(FEW_LOOKS * WIDTH);
        assertThat(rig.setCertain("out0", true).advance()).isTrue();
        assertThat(rig.step.uses()).isEqualTo(WIDTH);
    }

    @Test
    void aBlockedRouterDoesNotMakeTheChoicesOfOthersBeTried() {
        Rig rig = new Rig();
        for (int i = 0; i < WIDTH; i++) {
            rig.add(ROUTER, "in", "left" + i + " right" + i);
        }
        rig.ports("in", Shapes.row("left", WIDTH) + " " + Shapes.row("right", WIDTH));
        rig.request(Shapes.row("left", WIDTH - 1)).request(Shapes.row("right", WIDTH - 1));
        assertThat(rig.request("in").advance()).isFalse();
        assertThat(rig.looks).isLessThan(FEW_LOOKS * WIDTH);
        assertThat(rig.request("right" + (WIDTH - 1)).advance()).isTrue();
    }

    @Test
    void aNeedPassesOverWritersWhoseItemsAreDropped() {
        Rig rig = new Rig().add(DRAIN, "token hub", "");
        for (int i = 0; i < 100; i++) {
            rig.add(new Primitive.Filter("value == 'in99'"), "in" + i, "hub");
        }
        rig.ports("token " + Shapes.row("in", 100), "").request("token " + Shapes.row("in", 100));
        assertThat(rig.fire()).isEqualTo("in99 token");
    }

    @Test
    void aBarrierFillsInOrderAtModestCost() {
        Rig rig = Shapes.barrier(WIDTH).request("out");
        for (int i = 0; i < WIDTH; i++) {
            assertThat(rig.request("in" + i).advance()).isEqualTo(i == WIDTH - 1);
        }
        assertThat(rig.looks).isLessThan((long) FEW_LOOKS * WIDTH * WIDTH);
    }

    @Test
    void aRegionThirtyThousandChannelsDeepNeedsNoStack() {
        Rig rig = new Rig();
        for (int i = 0; i < 30_000; i++) {
            rig.add(i % 2 == 0 ? LOSSY : SYNC, "n" + i, "n" + (i + 1));
        }
        assertThat(rig.ports("n0", "n30000").request("n0 n30000").fire()).isEqualTo("n0 n30000=n0");
        assertThat(rig.request("n0").fire()).isEqualTo("n0 because n30000");
    }
}
