package dev.tidelock.sim.cluster;

import static dev.tidelock.sim.cluster.Service.item;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A request that lies in a leader's inbox holds back other shards' messages to its own connector, and no others. */
class ExpectedRequestsTest {
    private final Lockstep cluster = new Lockstep("(in, out) { lossy(in, out) }", "in=0 out=1");
    private final Service writer = cluster.open("in");
    private final Service reader = cluster.open("out");

    @Test
    void noItemPassesAnExpectedTakeAndNoneWaitsForALaterOne() {
        Runnable arrived = expectRequest(World.NAME);
        writer.put(item(1));
        cluster.run(200);
        assertThat(writer.completions()).isZero();

        reader.take();
        for (int request = 0; request < 50; request++) {
            Runnable next = expectRequest(World.NAME);
            arrived.run();
            arrived = next;
            cluster.run(1);
        }

        assertThat(reader.taken).containsExactly(item(1));
    }

    @Test
    void anotherConnectorsRequestDelaysNoStep() {
        var _ = expectRequest("flooded");
        reader.take();
        writer.put(item(1));
        cluster.run(30);

        assertThat(reader.taken).containsExactly(item(1));
    }

    @Test
    void heldMessagesEndWithTheirSession() {
        Runnable arrived = expectRequest(World.NAME);
        writer.put(item(1));
        cluster.run(50);
        cluster.elect(0);
        cluster.open("in", "another").put(item(2));
        cluster.run(200);

        reader.take();
        arrived.run();
        cluster.run(200);

        assertThat(reader.taken).containsExactly(item(2));
    }

    private Runnable expectRequest(String connector) {
        return cluster.hostOf("out").engine.expectRequest(connector);
    }
}
