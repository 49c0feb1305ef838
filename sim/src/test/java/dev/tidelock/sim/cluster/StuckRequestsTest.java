package dev.tidelock.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.model.Value;
import java.io.IOException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    /** The index does not cover {@code !=}. No resource fits any of 300 requests. */
    private static Lockstep withTestedPairs(boolean resourcesFirst) {
        Lockstep cluster = new Lockstep(QUAY.formatted("b.at != a.at"), "");
        putAll(cluster, "add", resourcesFirst ? 300 : 1, "{\"id\":%d,\"at\":1}");
        putAll(cluster, "ask", 300, "{\"id\":%d,\"at\":1}");
        putAll(cluster, "add", resourcesFirst ? 0 : 300, "{\"id\":\"%d\",\"at\":1}");
        cluster.run(100);
        return cluster;
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aNewLeaderTestsNoPairAgainAndMissesNoNewResource(boolean resourcesFirst) throws IOException {
        Lockstep cluster = withTestedPairs(resourcesFirst);
        assertThat(cluster.count("misfits")).isPositive();
        var _ = cluster.restart(0);
        cluster.run(100);
        assertThat(cluster.count("sleeps")).isEqualTo(300);
        assertThat(cluster.count("misfits")).isLessThan(resourcesFirst ? 1 : 45_000);

        cluster.addShard(1);
        cluster.move(1, _ -> {});
        cluster.run(200);
        cluster.movePorts(1);
        assertThat(cluster.host(1).count("sleeps")).isEqualTo(300);
        assertThat(cluster.host(1).count("misfits")).isLessThan(resourcesFirst ? 1 : 45_000);

        Service booked = cluster.open("booked");
        booked.takeAll(2);
        putAll(cluster, "add", 1, "{\"id\":\"new%d\",\"at\":2}");
        cluster.run(100);
        assertThat(booked.taken).containsExactly(Value.json("{\"id\":\"new0\",\"at\":2}"));
    }

    @Test
    void whatWasSavedSaysNothingOfAnotherTest() {
        Lockstep cluster = withTestedPairs(true);
        cluster.change(QUAY.formatted("b.at == a.at"), "").finish();
        Service booked = cluster.open("booked");
        booked.takeAll(300);
        cluster.run(500);

        assertThat(booked.taken).hasSize(300);
    }
}
