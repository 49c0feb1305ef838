package dev.tidelock.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.engine.Session;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A long route runs again within a few crossings of a failover, wherever its rounds are then. No timer is waited out. */
class CorridorTest {
    private static final int HOPS = 23;
    private static final int OUTAGE_MILLIS = 200;

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 5, 11, 12, 22, HOPS})
    void afterAFailoverAtAnyMomentOfARound(int hop) {
        long longestMillis = 0;
        for (int moment = 0; moment < 4 * HOPS; moment += 3) {
            longestMillis = Math.max(longestMillis, millisToRunAgain(hop, moment));
        }
        assertThat(longestMillis).isLessThan(8 * HOPS);
    }

    /** From the successor's start until a put that is sent then has completed. */
    private static long millisToRunAgain(int hop, int moment) {
        Map<String, Integer> placement = new TreeMap<>(Map.of("in", 0, "x", HOPS / 2, "y", HOPS));
        IntStream.rangeClosed(0, HOPS).forEach(index -> placement.put("h[" + index + "]", index));
        Lockstep cluster = new Lockstep(
                Scenario.compile("(in, x, y) { sync(in, h[0]) { sync(h[i - 1], h[i]) | i : <1..23> }"
                        + " sync(h[11], x) sync(h[23], y) }"),
                placement);
        takePlenty(cluster, "x");
        takePlenty(cluster, "y");
        Service writer = cluster.open("in");
        cluster.run(200 + moment, () -> writer.keepOpen(3));
        assertThat(writer.completions()).isPositive();

        cluster.host(hop).paused = true;
        cluster.run(OUTAGE_MILLIS);
        cluster.elect(hop);
        long startMillis = cluster.millis();
        takePlenty(cluster, "x");
        takePlenty(cluster, "y");
        Service late = cluster.open("in", "late");
        late.put(Service.item(1));
        cluster.runUntil(5000, () -> late.completions() == 1);
        return cluster.millis() - startMillis;
    }

    private static void takePlenty(Lockstep cluster, String port) {
        Session session = cluster.open(port).session;
        for (long seq = 1; seq <= 100; seq++) {
            session.take(seq, Session.NO_TIMEOUT);
        }
    }
}
