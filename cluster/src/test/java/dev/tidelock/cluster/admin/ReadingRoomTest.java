package dev.tidelock.cluster.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class ReadingRoomTest {
    private final ReadingRoom room = new ReadingRoom(256 << 20, Duration.ZERO);

    @Test
    void largeQuestionsTakeTurnsAndSmallOnesPass() {
        assertThatThrownBy(() -> room.run(10 << 20, () -> room.run(10 << 20, () -> true)))
                .hasMessageContaining("limit");
        assertThat(room.run(1 << 30, () -> room.run(1000, () -> true))).isTrue();
    }
}
