package dev.tidelock.engine.turn;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.Store;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JournalTest {
    private static final int UNSAVED_STEPS = 100_000;

    /** `recover` may go on from the disk of a leader that was cut off, and so commit steps which its successor never saw. */
    @ParameterizedTest
    @ValueSource(longs = {1, 1022, 1023, 1024, 10_001})
    void aLeaderDrawsNoIdThatOneBeforeItDrewInVain(long term) {
        Store saved = new Store(1);
        var _ = new Journal(saved, term, () -> 0).newStepId(false);
        Journal cutOff = leaderAfter(saved, term + 1);
        var _ = cutOff.newStepIds(UNSAVED_STEPS, false);

        assertThat(leaderAfter(saved, term + 2).newStepId(false)).isGreaterThan(cutOff.newStepId(false));
    }

    private static Journal leaderAfter(Store saved, long term) {
        Store copy = new Store(1);
        copy.apply(new Effect.ReserveSteps(saved.stepLimit()));
        return new Journal(copy, term, () -> 0);
    }
}
