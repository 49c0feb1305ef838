package dev.tidelock.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.model.Value;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Steps that serve no port run at full speed if they must come to an end, and slowly if they need not. */
class InnerStepsTest {
    @Test
    void aBatchCrossesAShardWithoutPortsWithoutResting() {
        Lockstep cluster = new Lockstep(
                "(in, out) { fifo<4096>(in, m) filter<\"value >= 0\">(m, n) fifo<4096>(n, out) }",
                "in=0 m=1 n=1 out=2");
        Service in = cluster.open("in");
        Service out = cluster.open("out");
        List<Value> items = IntStream.range(0, 4000).mapToObj(Service::item).toList();
        for (Value item : items) {
            in.put(item);
            out.take();
        }
        cluster.runUntil(50, () -> out.completions() == items.size());
        assertThat(out.taken).isEqualTo(items);
    }

    @Test
    void aRingThatTurnsForEverRests() {
        Lockstep cluster = new Lockstep(
                "(in, out) { fifofull<0>(a, b) filter<\"value >= 0\">(b, c) fifo1(c, a) sync(in, out) }", "");
        long before = cluster.count("steps");
        cluster.run(1000);
        assertThat(cluster.count("steps") - before).isBetween(1L, 10_000L);
    }
}
