package dev.tidelock.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A buffer on its coordinator's shard, which rounds fill on the strength of places that its reader is about to free. */
class WholeBufferTest {
    private static final int CAPACITY = 128;
    private static final int ITEMS = 8000;

    private final Lockstep cluster = new Lockstep(
            "(in, x, out) { sync(in, a) sync(a, b) sync(b, x) fifo<" + CAPACITY + ">(in, out) }",
            "in=0 out=0 a=1 b=2 x=3");
    private final Service in = cluster.open("in");
    private final Service x = cluster.open("x");
    private final Service out = cluster.open("out");

    @Test
    void passesMoreThanItsCapacityInTheTimeOfARound() {
        offer(ITEMS);

        // A round takes six ticks or more, so its capacity in each would take 375.
        cluster.runUntil(150, () -> out.completions() == ITEMS);

        assertThat(out.taken)
                .isEqualTo(IntStream.range(0, ITEMS).mapToObj(Service::item).toList());
    }

    @Test
    void keepsItsCapacityAndOrderWhenItsReaderStops() {
        offer(ITEMS / 2);
        cluster.run(1000);
        assertThat(in.completions()).isEqualTo(ITEMS / 2 + CAPACITY);
        assertThat(x.completions()).isEqualTo(in.completions());

        IntStream.range(0, ITEMS / 2).forEach(_ -> out.take());
        cluster.run(1000);
        assertThat(out.taken).hasSize(ITEMS).isEqualTo(x.taken);
    }

    private void offer(int takes) {
        for (int item = 0; item < ITEMS; item++) {
            in.put(Service.item(item));
            x.take();
        }
        IntStream.range(0, takes).forEach(_ -> out.take());
    }
}
