package dev.tidelock.replication.jraft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.net.ServerLoop;
import dev.tidelock.net.Transport;
import dev.tidelock.net.TransportOptions;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class GateTest {
    @AutoClose
    private final ServerLoop loop = ServerLoop.start();

    private static final List<String> MEMBERS = List.of("a", "b");

    private Transport start(String id) throws IOException {
        return Transport.start(
                loop, new TransportOptions("test", id, new InetSocketAddress(InetAddress.getLoopbackAddress(), 0)));
    }

    private static Answer answer(long term, long index) {
        return new Answer(
                term,
                new Position(1, index),
                false,
                Members.of(MEMBERS),
                Answer.Change.none(Members.of(MEMBERS)),
                false);
    }

    @Test
    void theSecondPassSetsTheFloorAndTheVoteInItsTermIsSpent() throws Exception {
        try (Transport a = start("a");
                Transport b = start("b")) {
            var questions = new AtomicInteger();
            b.onRequest(Wire.CONTROL_CHANNEL, (_, _) -> {
                Answer answer = questions.incrementAndGet() == 1 ? answer(4, 10) : answer(5, 11);
                return CompletableFuture.completedFuture(answer.encode());
            });
            a.setAddress("b", b.address());
            var gate = new Gate(new Wire(a, "group", 0), MEMBERS, false, () -> answer(1, 3));
            while (!gate.ask()) {
                assertThat(gate.waitingFor()).startsWith("b");
            }
            assertThat(gate.mayElect(6, new Position(1, 11))).as("shut").isFalse();
            gate.open();
            assertThat(gate.mayElect(6, new Position(1, 11))).isTrue();
            assertThat(gate.mayElect(6, new Position(1, 10)))
                    .as("below the floor")
                    .isFalse();
            assertThat(gate.mayElect(5, new Position(1, 11))).as("vote spent").isFalse();
        }
    }
}
