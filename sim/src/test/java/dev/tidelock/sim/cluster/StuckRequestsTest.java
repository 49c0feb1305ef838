package dev.tidelock.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.model.Value;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A bag with very many requests that nothing fits. */
class StuckRequestsTest {
    private static final String QUAY = """
            (ask, add, remove, booked) {
              bag<1000000>(ask, request)
              pool<"value.id", "%s", 1000000>(add, remove, request, got)
              fifo<1000>(got, booked)
            }""";

    private static void putAll(Lockstep cluster, String port, int count, String json) {
        for (int first = 0; first < count; first += 10_000) {
            Service writer = cluster.open(port, json.hashCode() + "-" + first);
            int size = Math.min(10_000, count - first);
            writer.putAll(IntStream.range(first, first + size)
                    .mapToObj(id -> Value.json(json.formatted(id)))
                    .toList());
            cluster.runUntil(10_000, () -> writer.completions() == size);
        }
    }

    @Test
    void aRequestBehindMoreThanTheSearchesLimitIsBooked() {
        Lockstep cluster = new Lockstep(QUAY.formatted("b.at == a.at"), "");
        putAll(cluster, "ask", 260_000, "{\"id\":%d,\"at\":1}");
        putAll(cluster, "ask", 1, "{\"id\":%d,\"at\":2}");
        Service booked = cluster.open("booked");
        booked.take();
        putAll(cluster, "add", 1, "{\"id\":%d,\"at\":2}");
        cluster.run(100);

        assertThat(booked.taken).hasSize(1);
    }
}
