package dev.tidelock.cluster.shard.warm;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class StandbyTest {
    private final Standby standby = new Standby();

    @Test
    void aFollowerRehearsesOnceAfterEachRunOfDeploys() {
        assertThat(rehearsals(false, 0, 0, 3, 7, 7, 7, 8, 8))
                .containsExactly(false, false, false, false, true, false, false, true);
    }

    @Test
    void aLeaderHasRunItsConnectorsAlready() {
        assertThat(rehearsals(true, 2, 2)).containsOnly(false);
        assertThat(rehearsals(false, 2, 3, 3)).containsExactly(false, false, true);
    }

    private List<Boolean> rehearsals(boolean leading, long... installs) {
        return LongStream.of(installs)
                .mapToObj(count -> standby.isRehearsalDue(count, leading))
                .toList();
    }
}
