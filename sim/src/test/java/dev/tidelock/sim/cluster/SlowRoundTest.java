package dev.tidelock.sim.cluster;

import static dev.tidelock.sim.cluster.Service.item;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A put before a lossy times out while a round of over a second takes the item of the buffer behind it. */
class SlowRoundTest {
    private static final String NEAR = "in=1 a=1 b=1 out=0";
    private static final String FAR = "in=1 a=2 b=2 out=0";

    private static final class Tap {
        final Lockstep cluster;
        final Service writer;

        Tap(String placement, int takeAgeMillis) {
            cluster = new Lockstep("(in, out) { lossy(in, a) fifo1(a, b) sync(b, out) }", placement);
            cluster.spread(0, placement.equals(NEAR) ? 1 : 2, 1200);
            cluster.run(5000);
            writer = cluster.open("in");
            writer.put(item(1));
            cluster.run(5000);
            cluster.open("out").take();
            cluster.run(takeAgeMillis);
            writer.poll(0, item(2));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {NEAR, FAR})
    void itIsNotRefused(String placement) {
        for (int millis = 20; millis < 2400; millis += 300) {
            Tap tap = new Tap(placement, millis);
            tap.cluster.run(3000);
            assertThat(tap.writer.hears()).endsWith("2 completed");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {NEAR, FAR})
    void itIsAnsweredIfTheReaderIsCutOff(String placement) {
        for (int millis = 20; millis < 2400; millis += 300) {
            Tap tap = new Tap(placement, millis);
            tap.cluster.host(0).paused = true;
            tap.cluster.run(5000);
            assertThat(tap.writer.hears()).containsAnyOf("2 completed", "2 refused");
        }
    }
}
