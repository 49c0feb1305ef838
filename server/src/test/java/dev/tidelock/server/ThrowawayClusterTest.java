package dev.tidelock.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidelock.client.Outcome;
import dev.tidelock.client.Payload;
import dev.tidelock.client.PortReader;
import dev.tidelock.client.PortWriter;
import dev.tidelock.client.SessionOptions;
import dev.tidelock.client.Tidelock;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The Java client against real servers, as a service's own test would use them. */
@Timeout(90)
class ThrowawayClusterTest {
    private static final String ORDERS = "import reo.fifo; orders(in, out) { fifo<10000>(in, out) }";

    @Test
    void aTestNeedsOnlyAFewLines() {
        try (var cluster = ThrowawayCluster.start();
                var tidelock = Tidelock.connect(cluster.address())) {
            cluster.deploy("orders", ORDERS);
            tidelock.writer("orders/in").put(Payload.json("{\"teu\": 2}"));
            assertThat(item(tidelock.reader("orders/out").take())).isEqualTo("{\"teu\": 2}");
        }
    }

    @Test
    void pipelinedItemsArriveOnceAndInOrderThoughTheLeaderStops() {
        try (var cluster = ThrowawayCluster.start(3);
                var tidelock = Tidelock.connect(cluster.address())) {
            cluster.deploy("orders", ORDERS);
            PortWriter writer = tidelock.writer("orders/in", "crane");
            PortReader reader = tidelock.reader("orders/out", "yard");
            var taken =
                    IntStream.range(0, 4000).mapToObj(_ -> reader.takeAsync()).toList();
            for (int i = 0; i < taken.size(); i++) {
                var _ = writer.putAsync(Payload.json(Integer.toString(i)));
                if (i == taken.size() / 2) {
                    cluster.stop(cluster.leaderOf("orders", "in"));
                }
            }
            for (int i = 0; i < taken.size(); i++) {
                assertThat(item(taken.get(i).join())).isEqualTo(Integer.toString(i));
            }
        }
    }

    @Test
    void aRestartedWriterListsItsKeptOutcomesWithoutTheirValues() {
        try (var cluster = ThrowawayCluster.start();
                var tidelock = Tidelock.connect(cluster.address())) {
            cluster.deploy("orders", ORDERS.replace("10000", "2"));
            List<Outcome> heard;
            // A shared session never says done, like one that crashes.
            try (PortWriter crashed =
                    tidelock.writer("orders/in", SessionOptions.named("crane").keepingOutcomes())) {
                assertThat(crashed.keptOutcomes()).isEmpty();
                heard = List.of(
                        crashed.put(Payload.json("1")),
                        crashed.put(Payload.json("2")),
                        crashed.put(Payload.json("3"), Duration.ZERO));
            }

            assertThat(heard.getLast()).isInstanceOf(Outcome.Refused.class);
            assertThat(tidelock.writer("orders/in", "crane").keptOutcomes()).isEqualTo(heard);
        }
    }

    @Test
    void adminAndTraceWorkOverGrpc() {
        try (var cluster = ThrowawayCluster.start();
                var tidelock = Tidelock.connect(cluster.address())) {
            cluster.deploy("orders", ORDERS);
            assertThat(tidelock.admin().call("status", "")).contains("\"name\":\"orders\"");
            assertThatThrownBy(() -> tidelock.admin().call("stauts", "{}"))
                    .hasMessageContaining("did you mean 'status'?");
            assertThatThrownBy(() -> tidelock.admin().call("status", "{\"" + "港".repeat(3000) + "\": 1}"))
                    .hasMessageContaining("港港港");

            var step = new CompletableFuture<String>();
            Thread.startVirtualThread(() -> tidelock.admin().trace("orders", json -> !step.complete(json)));
            PortWriter writer = tidelock.writer("orders/in");
            while (!step.isDone()) {
                writer.put(Payload.json("4711"));
            }
            assertThat(step.join()).contains("4711");
        }
    }

    private static String item(Outcome outcome) {
        return ((Outcome.Completed) outcome).item().text();
    }
}
