package dev.tidelock.engine.link;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.engine.proto.Messages;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class LinksTest {
    private final Links stayer = links(0, 1);
    private long nowNanos;

    private static Links links(int shard, long term) {
        Links.Listener deaf = new Links.Listener() {
            @Override
            public void linkUp(int peer) {}

            @Override
            public void linkDown(int peer) {}

            @Override
            public void receive(int peer, Messages.Message message) {}
        };
        Links links = new Links(shard, term, deaf, _ -> false);
        links.keep(Set.of(1 - shard), 0);
        return links;
    }

    /** The stayer's frames go to the first of the peers. */
    private void talk(int seconds, Links... peers) {
        for (int round = 0; round < 100 * seconds; round++) {
            nowNanos += TimeUnit.MILLISECONDS.toNanos(10);
            stayer.flush(nowNanos, frame -> peers[0].receive(frame.bytes()));
            for (Links peer : peers) {
                peer.deliver(nowNanos);
                peer.flush(nowNanos, frame -> stayer.receive(frame.bytes()));
            }
            stayer.deliver(nowNanos);
        }
    }

    @Test
    void aShardThatHasGoneBackToAnEarlierTermIsLinkedAgain() {
        talk(1, links(1, 9));
        Links restored = links(1, 3);

        talk(10, restored);

        assertThat(restored.isUp(0)).isTrue();
        assertThat(stayer.isUp(1)).isTrue();
    }

    @Test
    void aDeposedLeaderDoesNotDisturbItsSuccessorsLink() {
        Links successor = links(1, 9);
        Links deposed = links(1, 3);
        talk(1, successor);

        for (int second = 0; second < 20; second++) {
            talk(1, successor, deposed);
            assertThat(stayer.isUp(1)).isTrue();
        }
        assertThat(stayer.newEpoch().getNumber()).isEqualTo(2);
    }
}
