package dev.tidelock.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Collections2;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A far put gets its turn among near clients that ask again at once, whichever shard coordinates. */
class FarStepsTest {
    private record Shape(String definition, String placement, List<String> nearPorts) {}

    private static final List<Shape> SHAPES = List.of(
            new Shape(
                    "(far, in1, in2, out1, out2) { sync(far, out1) sync(far, out2) sync(in1, out1) sync(in2, out2) }",
                    "in1=A out1=A far=B in2=C out2=C",
                    List.of("in1", "in2", "out1", "out2")),
            new Shape(
                    "(far, in, out) { sync(far, m) sync(m, n) sync(in, n) fifo1(n, out) }",
                    "far=A m=B in=C n=C out=C",
                    List.of("in", "out")),
            new Shape(
                    "(far, in, out) { variable(in, v) sync(v, m) sync(m, out) syncdrain(out, far) }",
                    "in=A v=A m=B far=C out=C",
                    List.of("in", "out")));

    @ParameterizedTest
    @ValueSource(ints = {150, 250, 600})
    void aFarPutWaitsForAFewRoundTrips(int roundTripMillis) {
        assertThat(SHAPES.parallelStream()
                        .flatMap(shape -> Collections2.permutations(List.of("0", "1", "2")).stream()
                                .flatMap(shards -> Stream.of(0, roundTripMillis)
                                        .flatMap(save -> starved(shape, shards, roundTripMillis, save).stream())))
                        .toList())
                .isEmpty();
    }

    private static Optional<String> starved(Shape shape, List<String> shards, int roundTripMillis, int saveMillis) {
        String placement = shape.placement()
                .replace("A", shards.get(0))
                .replace("B", shards.get(1))
                .replace("C", shards.get(2));
        Lockstep cluster = new Lockstep(shape.definition(), placement);
        cluster.spread(roundTripMillis);
        Stream.of(0, 1, 2).forEach(shard -> cluster.host(shard).saveMillis = saveMillis);
        List<Service> near = shape.nearPorts().stream().map(cluster::open).toList();
        Service far = cluster.open("far");
        long boundMillis = 1000 + 25L * roundTripMillis;

        cluster.run(3 * boundMillis, () -> {
            for (int client = 0; client < near.size(); client++) {
                if (cluster.millis() % (10 + client) == 0) {
                    near.get(client).keepOpen(1, Service.item(cluster.millis()));
                }
            }
            if (cluster.millis() % 500 == 0) {
                far.keepOpen(1);
            }
        });

        long farMillis = far.longestGapMillis(0);
        long nearMillis = near.stream()
                .mapToLong(client -> client.longestGapMillis(0))
                .max()
                .orElseThrow();
        return Math.max(farMillis, nearMillis) <= boundMillis
                ? Optional.empty()
                : Optional.of("%s, saves of %d ms: the far put waits %d ms, a near client %d ms"
                        .formatted(placement, saveMillis, farMillis, nearMillis));
    }
}
