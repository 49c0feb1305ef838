package dev.tidelock.cluster.balance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.cluster.load.Usage;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SpeedsTest {
    private static final Usage WELL = new Usage(2, 0.4, 0, 0.1, 0.1, 0.02, 0, null);

    private final Speeds speeds = new Speeds();

    @Test
    void aMachineIsSlowHoweverItLosesHalfItsTime() {
        Usage crowdedOut = new Usage(2, 0.4, 0, 0.1, 0.7, 0.02, 0, null);
        Usage robbed = new Usage(2, 0.4, 0, 0.1, 0.1, 0.5, 0, null);
        Usage stopped = new Usage(2, 0.4, 0, 0.1, 0.1, 0.02, 0.5, null);
        for (Usage usage : List.of(crowdedOut, robbed, stopped)) {
            assertThat(after(10, usage, WELL)).isBetween(0.4, 0.65);
            assertThat(after(300, WELL, WELL)).isEqualTo(1);
        }
    }

    @Test
    void aMachineThatIsOnlyBusyIsNot() {
        assertThat(after(60, new Usage(2, 0.95, 0, 0.3, 0.9, 0.02, 0, null), WELL))
                .isEqualTo(1);
    }

    @Test
    void norIsOneThatIsCompilingItsCode() {
        assertThat(after(30, new Usage(2, 0.8, 0.5, 0.1, 2, 0.02, 0, null), WELL))
                .isEqualTo(1);
    }

    @Test
    void aLittleStealCountsALittle() {
        assertThat(after(60, new Usage(2, 0.4, 0, 0.1, 0.1, 0.15, 0, null), WELL))
                .isBetween(0.85, 0.95);
    }

    @Test
    void onePauseOrASlownessThatAllShareDoesNotCount() {
        assertThat(after(1, new Usage(2, 0, 0, 0, 0, 0, 1, null), WELL)).isEqualTo(1);
        Usage overloaded = new Usage(32, 1, 0, 0.3, 2, 0, 0.1, null);
        assertThat(after(60, overloaded, overloaded)).isEqualTo(1);
    }

    private double after(int seconds, Usage one, Usage others) {
        for (int second = 0; second < seconds; second++) {
            speeds.note(Map.of("one", List.of(one), "two", List.of(others), "three", List.of(others)), 1);
        }
        return speeds.of("one");
    }
}
