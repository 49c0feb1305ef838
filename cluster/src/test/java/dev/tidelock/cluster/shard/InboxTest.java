package dev.tidelock.cluster.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.engine.Engine;
import dev.tidelock.engine.shard.CommittedState;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class InboxTest {
    private final Engine engine = CommittedState.empty(1).lead(1, 0);
    private final Inbox inbox = new Inbox();

    @Test
    void streamsAreHeldBackLongBeforeRequestsAreRefusedAndUntilTheShardHasCaughtUp() {
        for (int task = 0; task < 5; task++) {
            inbox.add(1 << 20, _ -> {});
        }
        assertThat(inbox.behind()).isTrue();
        assertThat(inbox.full()).isFalse();

        AtomicBoolean readAgain = new AtomicBoolean();
        inbox.whenRoom(() -> readAgain.set(true));
        assertThat(inbox.runBatch(engine)).isEqualTo(2);
        assertThat(readAgain).isFalse();
        assertThat(inbox.runBatch(engine)).isEqualTo(2);
        assertThat(readAgain).isTrue();
    }
}
