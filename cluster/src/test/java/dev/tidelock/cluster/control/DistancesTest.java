package dev.tidelock.cluster.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.cluster.Server;
import dev.tidelock.cluster.rpc.Waiting;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DistancesTest {
    private final List<Server> members = Stream.of("a", "b", "c")
            .map(site -> new Server(site, site, site, "", "", "", 0))
            .toList();
    private final Map<String, Long> roundTrips = new HashMap<>(Map.of("a", 900L, "b", 20L));
    private final Distances distances = new Distances(
            "a",
            server -> Optional.ofNullable(roundTrips.get(server)).orElseThrow(() -> Waiting.unavailable("silent")));

    @Test
    void aSiteThatWasCutOffCountsOnceItAnswers() {
        for (int round = 0; round < 10; round++) {
            distances.measure(members);
        }
        assertThat(distances.longestWayNanos()).isEqualTo(10);

        roundTrips.put("c", 140L);
        distances.measure(members);

        assertThat(distances.longestWayNanos()).isEqualTo(70);
    }

    @Test
    void aBusyMomentDoesNotMakeASiteFarther() {
        for (long nanos : List.of(500L, 20L, 500L)) {
            roundTrips.put("b", nanos);
            distances.measure(members);
        }

        assertThat(distances.longestWayNanos()).isEqualTo(10);
    }
}
