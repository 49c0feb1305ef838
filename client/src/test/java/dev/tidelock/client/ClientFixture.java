package dev.tidelock.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidelock.client.fake.FakeCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;

/** A cluster with a buffer and a synchronous channel, and a connection that knows only a follower. */
@Timeout(60)
abstract class ClientFixture {
    static final Duration BRIEFLY = Duration.ofMillis(100);

    final FakeCluster cluster = new FakeCluster();
    final Tidelock connection = Tidelock.connect(cluster.addresses().get(2));

    ClientFixture() {
        cluster.buffer("queue/in", "queue/out", Deque::add);
        cluster.sync("wire/in", List.of("wire/out"), item -> false);
    }

    @AfterEach
    void stop() {
        connection.close();
        cluster.close();
    }

    static Payload item(int number) {
        return Payload.json(Integer.toString(number));
    }

    static List<Payload> items(int from, int to) {
        return IntStream.range(from, to).mapToObj(ClientFixture::item).toList();
    }

    static List<CompletableFuture<Outcome>> putAll(PortWriter writer, List<Payload> items) {
        return items.stream().map(writer::putAsync).toList();
    }

    static void assertAllComplete(List<CompletableFuture<Outcome>> puts) {
        assertThat(puts).allSatisfy(put -> assertThat(put.join()).isInstanceOf(Outcome.Completed.class));
    }

    /** Takes and acknowledges all that is in the buffer. */
    List<Payload> emptyQueue(String client) {
        List<Payload> taken = new ArrayList<>();
        try (PortReader reader = connection.reader("queue/out", client)) {
            while (reader.take(BRIEFLY) instanceof Outcome.Completed completed) {
                taken.add(completed.item());
                reader.acknowledge(completed.seq());
            }
        }
        return taken;
    }

    static void assertFails(TidelockException.Code code, ThrowingCallable call) {
        assertThatThrownBy(call)
                .isInstanceOfSatisfying(
                        TidelockException.class,
                        error -> assertThat(error.code()).isEqualTo(code));
    }
}
