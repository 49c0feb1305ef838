package dev.tidelock.engine.link;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tidelock.engine.proto.Messages;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Five shards in a row. Messages are told apart by their deployments. */
class ParcelsTest {
    private static final List<Integer> TO_THE_END = List.of(1, 2, 3, 4);
    private static final long MILLISECOND = 1_000_000;

    private final List<Shard> shards =
            IntStream.range(0, 5).mapToObj(Shard::new).toList();
    private final List<String> heard = new ArrayList<>();
    private long nowNanos;

    private final class Shard implements Links.Listener {
        final int id;
        final Links links;

        Shard(int id) {
            this.id = id;
            links = new Links(id, 1, this, _ -> false);
            links.keep(id == 0 ? Set.of(1) : id == 4 ? Set.of(3) : Set.of(id - 1, id + 1), 0);
        }

        void flush() {
            links.flush(nowNanos, frame -> shards.get(frame.shard()).take(frame.bytes()));
        }

        void take(ByteString frame) {
            byte[] bytes = frame.toByteArray();
            int nextHop = links.pass(bytes, 0, nowNanos);
            if (nextHop == Links.NOT_PASSED) {
                assertThat(bytes).isEqualTo(frame.toByteArray());
                links.receive(frame);
                links.deliver(nowNanos);
            } else {
                shards.get(nextHop).take(ByteString.copyFrom(bytes));
            }
        }

        @Override
        public void linkUp(int peer) {}

        @Override
        public void linkDown(int peer) {
            heard.add(id + " loses " + peer);
        }

        @Override
        public void receive(int peer, Messages.Message message) {
            heard.add(id + " hears " + message.getDeployment());
        }
    }

    @BeforeEach
    void connect() {
        idle(300);
    }

    @Test
    void relaysPassAParcelUnreadAndTheirSessionsGoOn() {
        send(TO_THE_END, 7, Urgency.NOW);
        idle(1000);

        assertThat(heard).containsExactly("4 hears 7");
    }

    @Test
    void aParcelIsOpenedWhereTheWaysOfItsMessagesPart() {
        send(TO_THE_END, 7, Urgency.SOON);
        send(List.of(1, 2, 3, 9), 8, Urgency.NOW);

        assertThat(heard).containsExactly("3 hears 7", "3 hears 8");
    }

    @Test
    void aParcelOvertakesWhatCanWaitButNothingUrgent() {
        send(List.of(1), 6, Urgency.SOON);
        send(TO_THE_END, 7, Urgency.NOW);
        shards.getFirst().links.sendAlong(TO_THE_END, message(8), Urgency.NOW);
        send(List.of(1), 9, Urgency.NOW);

        assertThat(heard).containsExactly("4 hears 7", "1 hears 6", "1 hears 8", "1 hears 9");
    }

    @Test
    void aParcelAfterALostOneEndsTheSession() {
        shards.getFirst().links.sendAlong(TO_THE_END, message(7), Urgency.NOW);
        shards.getFirst().links.flush(nowNanos, _ -> {});
        send(TO_THE_END, 8, Urgency.NOW);

        assertThat(heard).containsExactly("1 loses 0");
    }

    private void send(List<Integer> way, int number, Urgency urgency) {
        shards.getFirst().links.sendAlong(way, message(number), urgency);
        shards.getFirst().flush();
    }

    private void idle(int millis) {
        for (int waited = 0; waited < millis; waited += 10) {
            nowNanos += 10 * MILLISECOND;
            shards.forEach(Shard::flush);
        }
    }

    private static Messages.Message message(int number) {
        return Messages.Message.newBuilder().setDeployment(number).build();
    }
}
