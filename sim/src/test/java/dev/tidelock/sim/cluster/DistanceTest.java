package dev.tidelock.sim.cluster;

import static dev.tidelock.sim.cluster.Service.item;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An enabled step fires beside steady rivals and expiring requests, however far apart its shards are. */
class DistanceTest {
    private static final String MERGER = "(in, other, out) { sync(in, out) sync(other, out) }";
    private static final int POLLERS = 200;
    private static final long TIMEOUT_MILLIS = 1000;

    @ParameterizedTest
    @CsvSource({"in, 20", "in, 150", "out, 20", "out, 150"})
    void requestsThatKeepExpiringLivelockNoMerger(String polled, int roundTripMillis) {
        boolean writers = polled.equals("in");
        Lockstep cluster = writers
                ? new Lockstep(MERGER, "in=1 other=0 out=0")
                : new Lockstep("(in, out) { sync(in, out) }", "in=0 out=1");
        List<Service> pollers = new ArrayList<>();
        Runnable poll = () -> {
            if (pollers.size() < POLLERS && cluster.millis() % (TIMEOUT_MILLIS / POLLERS) == 0) {
                pollers.add(cluster.open(polled, "poller " + pollers.size()));
            }
            pollers.forEach(poller -> poller.poll(TIMEOUT_MILLIS));
        };
        Service single = cluster.open(writers ? "out" : "in");
        cluster.spread(roundTripMillis);
        cluster.run(2 * TIMEOUT_MILLIS, poll);
        long startMillis = cluster.millis();

        cluster.run(6000, () -> {
            poll.run();
            if (cluster.millis() % 200 == 0) {
                single.keepOpen(1);
            }
        });

        assertThat(single.longestGapMillis(startMillis)).isLessThan(1000);
    }

    @ParameterizedTest
    @ValueSource(ints = {20, 60, 150})
    void lowTrafficLeavesTheHighInputsBufferToItsWriter(int roundTripMillis) {
        Lockstep cluster = new Lockstep(
                "(alarm, low, out) { fifo<10>(alarm, high) prioritymerger(high, low, merged) sync(merged, out) }",
                "out=1 high=2 low=2 merged=2 alarm=0");
        Runnable traffic = traffic(cluster, "low", "out");
        cluster.spread(roundTripMillis);
        cluster.run(1000, traffic);
        Service alarm = cluster.open("alarm");
        long startMillis = cluster.millis();

        cluster.run(8000, () -> {
            traffic.run();
            if (cluster.millis() % 500 == 0) {
                alarm.keepOpen(1);
            }
        });

        assertThat(alarm.longestGapMillis(startMillis)).isLessThan(2000);
    }

    @ParameterizedTest
    @CsvSource({"0, 20, 0", "0, 60, 50", "0, 150, 50", "2, 60, 5", "2, 150, 50"})
    void evenIfItsPutsAreBrief(int alarmShard, int roundTripMillis, int timeoutMillis) {
        Lockstep cluster = new Lockstep(
                "(alarm, low, out) { fifo<10>(alarm, high) prioritymerger(high, low, merged) sync(merged, out) }",
                "out=1 high=2 low=2 merged=2 alarm=" + alarmShard);
        Runnable traffic = traffic(cluster, "low", "out");
        cluster.spread(roundTripMillis);
        Service alarm = cluster.open("alarm");

        for (int count = 0; count < 5; count++) {
            cluster.run(2000 + 17 * count, traffic);
            alarm.poll(timeoutMillis);
        }
        cluster.run(500, traffic);

        assertThat(alarm.completions()).isEqualTo(5);
    }

    @Test
    void stepsThatFillABufferWhileItIsEmptyDoNotBlockThemselves() {
        Lockstep cluster = new Lockstep(
                "(in, out) { filter<\"value > 1\">(in, a) fifo<2>(a, b) sync(b, high) prioritymerger(high, in, out) }",
                "in=0 high=0 out=0 a=1 b=1");
        Service writer = cluster.open("in");
        Service reader = cluster.open("out");
        cluster.spread(10);

        reader.keepOpen(2);
        writer.put(item(1));
        writer.put(item(2));
        cluster.run(100);

        assertThat(reader.taken).containsExactly(item(1), item(2));
    }

    /** With the idle writer beside the reader, that shard decides the rounds, which so stay in doubt. */
    @ParameterizedTest
    @CsvSource({"2, 0", "1, 1"})
    void aBufferOnWhichARoundInDoubtReliesKeepsNoPutFromAnotherReader(int idleShard, int spareItems) {
        Lockstep cluster = new Lockstep("""
                (alarm, low, idle, spare, out) {
                  xrouter(alarm, kept, spare) fifo<10>(kept, high) prioritymerger(high, low, merged) sync(merged, out)
                  sync(idle, out)
                }""", "out=1 high=2 low=2 merged=2 alarm=0 kept=0 spare=0 idle=" + idleShard);
        Runnable traffic = traffic(cluster, "low", "out");
        Service spare = cluster.open("spare");
        Service alarm = cluster.open("alarm");
        cluster.spread(20);
        cluster.run(1000, traffic);
        cluster.hostOf("out").paused = true;
        cluster.run(50);

        spare.take();
        alarm.put(item(1));
        cluster.run(1000);

        assertThat(alarm.completions()).isOne();
        assertThat(spare.taken).hasSize(spareItems);
    }

    @ParameterizedTest
    @ValueSource(ints = {600, 1400})
    void aFarHighWriterNeedsOneTryAtAnyDistance(int roundTripMillis) {
        Lockstep cluster = new Lockstep(
                "(alarm, low, out) { fifo<10>(alarm, high) prioritymerger(high, low, merged) sync(merged, out) }",
                "out=1 high=2 low=2 merged=2 alarm=0");
        Runnable traffic = traffic(cluster, "low", "out");
        Service alarm = cluster.open("alarm");
        cluster.spread(roundTripMillis);

        for (int count = 1; count <= 5; count++) {
            cluster.run(4L * roundTripMillis + 130L * count, traffic);
            alarm.put(item(1));
            cluster.run(3L * roundTripMillis + 20, traffic);
            assertThat(alarm.completions()).isEqualTo(count);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {20, 60, 150})
    void aLowInputFlowsWhileThePortThatCouldFeedTheHighOneIsBusy(int roundTripMillis) {
        Lockstep cluster = new Lockstep("""
                (in, low, routine, out) {
                  filter<"value == 0">(in, routine) filter<"value > 0">(in, high) prioritymerger(high, low, out)
                }""", "in=0 high=0 low=0 out=0 routine=1");
        Runnable traffic = traffic(cluster, "in", "routine");
        Service reader = cluster.open("out");
        cluster.spread(roundTripMillis);
        cluster.run(1000, traffic);

        reader.take();
        cluster.open("low").put(item(7));
        cluster.run(1500, traffic);

        assertThat(reader.taken).containsExactly(item(7));
    }

    @ParameterizedTest
    @CsvSource({"a, b, 2", "a, b, 150", "b, a, 150", "b, c, 20", "b, c, 150"})
    void noYoungerPutPassesOneThatWaitsAtAnotherSite(String idle, String busy, int roundTripMillis) {
        Lockstep cluster = new Lockstep(
                "(pa, pb, pc, ta, tb, tc) { xrouter(pa, ta, tb, tc) xrouter(pb, ta, tb, tc) xrouter(pc, ta, tb, tc) }",
                "pa=0 ta=0 pb=1 tb=1 pc=2 tc=2");
        Service reader = cluster.open("t" + busy);
        cluster.spread(roundTripMillis);
        cluster.open("p" + idle).put(item(1));
        cluster.run(1000);
        cluster.open("p" + busy).put(item(2));
        cluster.run(1000);

        reader.take();
        cluster.run(1000);
        assertThat(reader.taken).containsExactly(item(1));

        reader.take();
        cluster.run(5);
        assertThat(reader.taken).as("the next step is local again").containsExactly(item(1), item(2));
    }

    @Test
    void theOldestWriterStaysFirstIfItsCoordinatorFallsInItsStep() {
        Lockstep cluster = new Lockstep(MERGER, "in=1 other=0 out=0");
        IntStream.rangeClosed(1, 3).forEach(number -> {
            cluster.open("in", "writer " + number).put(item(number));
            cluster.run(100);
        });
        cluster.hostOf("in").delayed = true;
        cluster.open("out").take();
        cluster.run(10);

        cluster.elect(cluster.shardOf("out"));
        cluster.hostOf("in").delayed = false;
        cluster.run(1000);
        Service reader = cluster.open("out");
        IntStream.range(0, 3).forEach(_ -> reader.take());
        cluster.run(100);

        assertThat(reader.taken).containsExactly(item(1), item(2), item(3));
    }

    /** A put every 3 ms, for a reader with takes to spare. */
    private static Runnable traffic(Lockstep cluster, String from, String to) {
        Service writer = cluster.open(from);
        Service reader = cluster.open(to);
        return () -> {
            reader.keepOpen(500);
            if (cluster.millis() % 3 == 0) {
                writer.put(item(0));
            }
        };
    }
}
