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
        return links(shard, term, false);
    }

    private static Links links(int shard, long term, boolean suspects) {
        Links.Listener deaf = new Links.Listener() {
            @Override
            public void linkUp(int peer) {}

            @Override
            public void linkDown(int peer) {}

            @Override
            public void receive(int peer, Messages.Message message) {}
        };
        Links links = new Links(shard, term, deaf, _ -> suspects);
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
    void aGreetingBeginsASessionThatItsDeafSenderEnds() {
        Links deaf = links(1, 9, true);
        deaf.beginGreetings();
        deaf.send(
                0,
                Messages.Message.newBuilder()
                        .setStanding(Messages.Standing.getDefaultInstance())
                        .build(),
                Urgency.NOW);
        deaf.flush(nowNanos, frame -> stayer.receive(frame.bytes()));
        stayer.deliver(nowNanos);
        assertThat(stayer.isUp(1)).isTrue();

        for (int beat = 0; beat < 5; beat++) {
            nowNanos += Outbox.HEARTBEAT_NANOS;
            deaf.deliver(nowNanos);
            deaf.flush(nowNanos, frame -> stayer.receive(frame.bytes()));
            stayer.deliver(nowNanos);
        }

        assertThat(stayer.isUp(1)).isFalse();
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
