package dev.tidelock.sim.cluster;

import static dev.tidelock.sim.cluster.Service.item;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A request that a fault has erased gets its place back, though its repeat states no age. */
class RepeatOrderTest {
    private static final String MERGER = "(old, young, out) { sync(old, out) sync(young, out) }";

    private Lockstep cluster = new Lockstep(MERGER, "");

    @ParameterizedTest
    @ValueSource(strings = {"", "old=1 young=0 out=0", "old=0 young=1 out=0", "old=1 young=2 out=0"})
    void afterFailovers(String placement) {
        cluster = new Lockstep(MERGER, placement);
        var _ = putBoth();
        for (int failover = 0; failover < 2; failover++) {
            cluster.shards().forEach(cluster::elect);
            var _ = put("young", 2);
            cluster.run(6000);
        }

        assertFirstAfterRepeat(1);
    }

    @Test
    void afterItsForwarderHasFailed() {
        putBoth().session.detach();
        cluster.run(3000);

        assertFirstAfterRepeat(1);
    }

    @Test
    void butNotAfterItsClientHasLeft() {
        settleOne();
        Service old = cluster.open("old");
        old.session.put(2, item(1), 60_000 * Clock.MILLISECOND);
        cluster.run(100);
        old.session.close();
        cluster.run(100);
        cluster.elect(0);
        var _ = put("young", 2);
        cluster.open("old").session.put(2, item(1), 60_000 * Clock.MILLISECOND);

        assertFirst(2);
    }

    @Test
    void norAfterALease() {
        putBoth().session.detach();
        cluster.run(11_000);
        cluster.elect(0);
        var _ = put("young", 2);

        assertFirstAfterRepeat(2);
    }

    @Test
    void norAfterAResume() {
        putBoth().session.detach();
        cluster.run(100);
        cluster.resume("old", "old-client").put(item(1));

        assertFirst(2);
    }

    private void settleOne() {
        cluster.open("out", "early").take();
        var _ = put("old", 0);
    }

    /** Returns the older writer. */
    private Service putBoth() {
        Service old = put("old", 1);
        var _ = put("young", 2);
        return old;
    }

    private Service put(String port, int number) {
        Service writer = cluster.open(port);
        writer.put(item(number));
        cluster.run(100);
        return writer;
    }

    private void assertFirstAfterRepeat(int number) {
        var _ = put("old", 1);
        assertFirst(number);
    }

    private void assertFirst(int number) {
        Service reader = cluster.open("out");
        reader.take();
        cluster.run(100);
        assertThat(reader.taken).containsExactly(item(number));
    }
}
