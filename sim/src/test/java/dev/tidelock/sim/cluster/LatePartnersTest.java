package dev.tidelock.sim.cluster;

import static dev.tidelock.sim.cluster.FairTurnsTest.COSTLY;
import static dev.tidelock.sim.cluster.FairTurnsTest.LONG_LIST;
import static dev.tidelock.sim.cluster.Service.item;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.model.Value;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Across a cut, a request that has timed out waits for its verdict. It meets the partners that come before that, and no others. */
class LatePartnersTest {
    private static final String MERGER = "(near, far, out) { sync(near, out) sync(far, out) }";
    private static final String PRIORITY = "(high, low, out) { prioritymerger(high, low, out) }";

    @ParameterizedTest
    @CsvSource({
        "sync, out=0 near=0 far=1, 500, 0",
        "sync, out=0 near=0 far=1, 500, 50",
        "fifo<4>, out=0 near=0 far=1, 500, 0",
        "fifo<4>, out=1 near=1 far=0, 300, 0",
        "variable, out=0 near=0 far=1, 500, 0",
        "variable, out=1 near=1 far=0, 900, 0"
    })
    void aTakeIsNotRefusedWhileAFarWriterWaits(String way, String placement, int roundTripMillis, int timeoutMillis) {
        Lockstep cluster = new Lockstep(MERGER.replace("sync(near", way + "(near"), placement);
        Service reader = cluster.open("out");
        cluster.spread(roundTripMillis);
        cluster.open("far").put(item(1));
        cluster.run(2000);

        reader.poll(timeoutMillis);
        cluster.run(3000);

        assertThat(reader.hears()).containsExactly("1 completed");
        assertThat(reader.taken).containsExactly(item(1));
    }

    @ParameterizedTest
    @CsvSource({"sync, in=0 m=0 out=1", "sync, in=1 m=1 out=0", "lossy, in=0 m=0 out=1", "lossy, in=1 m=1 out=0"})
    void norWhileAFarCellHasAValue(String channel, String placement) {
        Lockstep cluster = new Lockstep("(in, out) { variable(in, m) %s(m, out) }".formatted(channel), placement);
        Service reader = cluster.open("out");
        Service writer = cluster.open("in");
        cluster.spread(40);

        for (int value = 1; value <= 3; value++) {
            writer.put(item(value));
            cluster.run(500);
            reader.poll(0);
            cluster.run(500);
        }

        assertThat(reader.taken).containsExactly(item(1), item(2), item(3));
    }

    @ParameterizedTest
    @CsvSource({"sync, in=0 m=0 out=1", "sync, in=1 m=1 out=0", "lossy, in=0 m=0 out=1", "lossy, in=1 m=1 out=0"})
    void norWhileItsStepIsSoughtOnAnotherThread(String channel, String placement) {
        Lockstep cluster =
                new Lockstep("(in, out) { variable(in, k) %s(k, m) %s(m, out) }".formatted(COSTLY, channel), placement);
        Service reader = cluster.open("out");
        cluster.open("in").put(LONG_LIST);
        cluster.run(100);
        List<Lockstep.Host> hosts = cluster.shards().stream().map(cluster::host).toList();
        for (Lockstep.Host host : hosts) {
            host.nanosPerReading = 50_000;
            host.jobsHeld = true;
        }

        reader.poll(0);
        cluster.run(200);
        hosts.forEach(host -> host.jobsHeld = false);
        cluster.run(500);

        assertThat(cluster.count("searches_aside")).isPositive();
        assertThat(reader.taken).containsExactly(LONG_LIST);
    }

    @ParameterizedTest
    @CsvSource({"0, 100", "30, 100", "30, 240"})
    void twoFarClientsThatPollMeet(int timeoutMillis, int roundTripMillis) {
        Lockstep cluster =
                new Lockstep("(in, out, spare) { sync(in, m) sync(spare, m) sync(m, out) }", "m=0 in=1 out=2 spare=3");
        Service writer = cluster.open("in");
        Service reader = cluster.open("out");
        cluster.spread(roundTripMillis);
        cluster.run(roundTripMillis / 2, () -> writer.poll(timeoutMillis));
        long startMillis = cluster.millis();

        cluster.run(10_000, () -> Stream.of(writer, reader).forEach(client -> client.poll(timeoutMillis)));

        assertThat(reader.longestGapMillis(startMillis)).isLessThan(6L * roundTripMillis);
    }

    @Test
    void norDoesATakeBehindItsClientsEarlierOne() {
        Lockstep cluster = new Lockstep("(in, out) { fifo<4>(in, out) }", "in=0 out=0");
        Service reader = cluster.open("out");
        Service writer = cluster.open("in");
        reader.take();
        reader.session.take(2, 0);
        cluster.run(250);

        writer.put(item(1));
        writer.put(item(2));
        cluster.run(1000);

        assertThat(reader.hears()).containsExactly("1 completed", "2 unknown");
    }

    @Test
    void whichIsRefusedIfThatOneSoonIs() {
        Lockstep cluster = new Lockstep("(in, out) { fifo<4>(in, out) }", "in=0 out=0");
        Service reader = cluster.open("out");
        reader.session.take(1, 100 * Clock.MILLISECOND);
        reader.session.take(2, 0);
        reader.session.take(3, 0);
        cluster.run(150);

        assertThat(reader.hears()).containsExactly("1 refused", "2 refused", "3 refused");
    }

    @Test
    void aPutIsNotRefusedBecauseTheOneBeforeItHasNoPartner() {
        Lockstep cluster = new Lockstep(
                "(in, odd, even) { filter<\"value == 1\">(in, odd) filter<\"value == 2\">(in, even) }", "");
        cluster.open("even").take();
        Service writer = cluster.open("in");
        writer.session.put(1, Value.json("1"), 0);
        writer.session.put(2, Value.json("2"), 0);
        writer.session.put(3, Value.json("1"), 0);

        assertThat(writer.hears()).containsExactly("1 refused", "2 completed", "3 refused");
    }

    @Test
    void butItGetsOneThatWasInTime() {
        Lockstep cluster = new Lockstep(MERGER, "out=0 near=0 far=1");
        Service reader = cluster.open("out");
        cluster.spread(500);
        cluster.open("far").put(item(1));
        cluster.run(1000);

        reader.poll(50);
        cluster.run(40);
        cluster.open("near").put(item(2));
        cluster.run(1000);

        assertThat(reader.taken).containsExactly(item(2));
    }

    @Test
    void aLaterWriterDoesNotEndItsStay() {
        Lockstep cluster = new Lockstep(MERGER, "out=0 near=0 far=1");
        Service reader = cluster.open("out");
        cluster.spread(200);
        cluster.open("far").put(item(1));
        cluster.run(1000);

        reader.poll(0);
        cluster.run(20);
        cluster.open("near").put(item(2));
        cluster.run(1000);

        assertThat(reader.taken).containsExactly(item(1));
    }

    @Test
    void aSecondReaderBringsItNoLaterItem() {
        Lockstep cluster = new Lockstep(MERGER, "out=0 near=0 far=1");
        Service reader = cluster.open("out");
        Service patient = cluster.open("out", "patient");
        cluster.spread(200);
        cluster.open("far").put(item(1));
        cluster.run(1000);

        reader.poll(0);
        cluster.run(20);
        cluster.open("near").put(item(2));
        patient.take();
        cluster.run(1000);

        assertThat(reader.taken).doesNotContain(item(2));
        assertThat(patient.taken).hasSize(1);
    }

    @Test
    void aLaterReaderDoesNotEndItsStay() {
        assertThat(takenBesideALaterReader(false)).containsExactly(item(1));
    }

    @Test
    void norDoALaterReaderAndWriterTogether() {
        assertThat(takenBesideALaterReader(true)).containsExactly(item(1));
    }

    private static List<Value> takenBesideALaterReader(boolean andWriter) {
        Lockstep cluster = new Lockstep(MERGER, "out=0 near=0 far=1");
        Service reader = cluster.open("out");
        cluster.spread(200);
        cluster.open("far").put(item(1));
        cluster.run(1000);

        reader.poll(0);
        cluster.run(20);
        cluster.open("out", "patient").take();
        if (andWriter) {
            cluster.open("near").put(item(2));
        }
        cluster.run(1000);
        return reader.taken;
    }

    @ParameterizedTest
    @CsvSource({
        "high=1 low=0 out=0, 20, 5, 30",
        "high=1 low=0 out=0, 100, 30, 0",
        "high=0 low=1 out=1, 100, 30, 30",
        "high=1 low=2 out=0, 100, 30, 150"
    })
    void aHighWriterAndAReaderThatBothPollStopNoPriorityMerger(
            String placement, int roundTripMillis, int putMillis, int takeMillis) {
        assertThat(longestGapMillis(placement, roundTripMillis, putMillis, takeMillis))
                .isLessThan(2000);
    }

    @ParameterizedTest
    @CsvSource({"high=0 low=0 out=1, 30, 0", "high=0 low=0 out=1, 30, 30", "high=1 low=0 out=0, 0, 5000"})
    void howeverBriefAndWhereverTheyAre(String placement, int putMillis, int takeMillis) {
        assertThat(longestGapMillis(placement, 100, putMillis, takeMillis)).isLessThan(2000);
    }

    private static long longestGapMillis(String placement, int roundTripMillis, int putMillis, int takeMillis) {
        Lockstep cluster = new Lockstep(PRIORITY, placement);
        Service urgent = cluster.open("high");
        Service routine = cluster.open("low");
        Service reader = cluster.open("out");
        cluster.spread(roundTripMillis);
        cluster.run(500);
        long startMillis = cluster.millis();

        cluster.run(4000, () -> {
            urgent.poll(putMillis);
            routine.keepOpen(1);
            reader.poll(takeMillis);
        });
        return reader.longestGapMillis(startMillis);
    }

    /** The port is lent for a put that has just gone. The verdict is given after half a round trip. */
    @ParameterizedTest
    @ValueSource(ints = {45, 60})
    void aHigherFragmentBringsItNoLaterItem(int delayMillis) {
        Lockstep cluster = new Lockstep(MERGER, "near=0 far=0 out=1");
        Service reader = cluster.open("out");
        Service first = cluster.open("far");
        Service second = cluster.open("near");
        cluster.spread(80);
        first.put(item(1));
        cluster.run(1000);

        reader.poll(0);
        first.session.close();
        cluster.run(delayMillis);
        second.put(item(2));
        cluster.run(1000);

        assertThat(reader.hears()).containsExactly("1 refused");
    }

    @Test
    void aPutWhoseRoundFallsShortGoesToNoLaterReader() {
        Lockstep cluster =
                new Lockstep("(in, near, far) { xrouter(in, near, o) sync(o, far) }", "in=0 near=0 o=0 far=1");
        Service writer = cluster.open("in");
        Service far = cluster.open("far");
        Service near = cluster.open("near");
        cluster.spread(100);
        far.take();
        cluster.run(1000);

        far.session.close();
        writer.poll(0);
        // The round takes one round trip to fall short, and one to let go.
        cluster.run(220);
        near.take();
        cluster.run(1000);

        assertThat(writer.hears()).containsExactly("1 refused");
    }
}
