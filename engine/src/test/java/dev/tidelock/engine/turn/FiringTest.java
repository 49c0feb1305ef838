package dev.tidelock.engine.turn;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.engine.Host;
import dev.tidelock.engine.PartId;
import dev.tidelock.engine.store.Store;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class FiringTest implements Host {
    private static final long STEP_NANOS = 100_000;

    private static final PartId PART = new PartId("any", 1);

    private final Firing firing = new Firing(() -> this, new Journal(new Store(1), 1, () -> 0), new Owner());
    private long nanos;

    @Test
    void aQuietPartRunsInTheNextTurnAndNoTurnOverruns() {
        for (int part = 0; part < 100; part++) {
            spin(firing.new Queue(PART), () -> {});
        }
        runTurns(100);
        int[] served = new int[1];

        firing.new Queue(PART).accept(() -> served[0]++);
        long before = nanos;
        firing.run();

        assertThat(served[0]).isOne();
        assertThat(nanos - before).isLessThanOrEqualTo(turnNanos() * 5 / 4);
        assertThat(firing.isBehind()).isTrue();
    }

    @Test
    void aPartWithManyRegionsGetsNoMoreTimeThanOneWithOne() {
        int[] steps = new int[2];
        Firing.Queue wide = firing.new Queue(PART);
        for (int region = 0; region < 1000; region++) {
            spin(wide, () -> steps[0]++);
        }
        spin(firing.new Queue(PART), () -> steps[1]++);

        runTurns(100);

        assertThat(steps[0]).as(Arrays.toString(steps)).isPositive().isBetween(steps[1] - 10, steps[1] + 10);
    }

    @Test
    void aBusyPartHasHalfOfAThreadThatOtherWorkCouldFill() {
        int[] steps = new int[1];
        spin(firing.new Queue(PART), () -> steps[0]++);

        for (int turn = 0; turn < 100; turn++) {
            nanos += 4_000_000;
            for (int part = 0; part < 40; part++) {
                firing.new Queue(PART).accept(() -> nanos += STEP_NANOS);
            }
            firing.run();
        }

        assertThat((double) steps[0] * STEP_NANOS / nanos).isBetween(0.45, 0.55);
    }

    /** Adds a region that always has another step. */
    private void spin(Firing.Queue part, Runnable onStep) {
        part.accept(() -> {
            nanos += STEP_NANOS;
            onStep.run();
            spin(part, onStep);
        });
    }

    private void runTurns(int turns) {
        for (int turn = 0; turn < turns; turn++) {
            firing.run();
        }
    }

    @Override
    public long nanos() {
        return nanos;
    }

    @Override
    public void runAside(long deployment, Job job) {
        throw new AssertionError("nothing here searches");
    }

    @Override
    public boolean suspects(int shard) {
        return false;
    }
}
