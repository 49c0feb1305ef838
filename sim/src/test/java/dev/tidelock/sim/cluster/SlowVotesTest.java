package dev.tidelock.sim.cluster;

import static dev.tidelock.sim.cluster.Service.item;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidelock.engine.Session;
import dev.tidelock.model.Value;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A round waits for as long as its votes really take, and no longer. */
class SlowVotesTest {
    private static final String FAN = "(in, x, y) { sync(in, x) sync(in, y) }";

    @ParameterizedTest
    @CsvSource({"40, 80", "11, 290", "11, 1000"})
    void aRegionStepsHoweverLongItsRoute(int hops, int roundTripMillis) {
        String chain = IntStream.range(0, hops)
                .mapToObj(hop -> "sync(h%d, h%d)".formatted(hop, hop + 1))
                .collect(joining(" ", "(h0, h" + hops + ") { ", " }"));
        String placement = IntStream.rangeClosed(0, hops)
                .mapToObj(hop -> "h" + hop + "=" + hop)
                .collect(joining(" "));
        Lockstep cluster = new Lockstep(chain, placement);
        cluster.run(200);
        cluster.spread(roundTripMillis);
        Service reader = cluster.open("h" + hops);
        Service writer = cluster.open("h0");

        reader.take();
        writer.put(item(1));

        cluster.runUntil(6L * hops * roundTripMillis, () -> writer.completions() + reader.completions() == 2);
    }

    @ParameterizedTest
    @ValueSource(ints = {4000, 10_000})
    void andHoweverSlowAParticipantsDisk(int saveMillis) {
        Lockstep cluster = new Lockstep("(in, x, out) { sync(in, x) sync(in, m) fifo1(m, out) }", "in=0 x=0 m=1 out=1");
        Service writer = cluster.open("in");
        cluster.open("x").take();
        cluster.hostOf("out").saveMillis = saveMillis;

        writer.put(item(1));

        cluster.runUntil(10L * saveMillis, () -> writer.completions() == 1);
    }

    @Test
    void aLongStallDoesNotTeachACoordinatorToWaitOutTheNext() {
        Lockstep cluster = new Lockstep(FAN, "in=0 x=1 y=2");
        Service writer = cluster.open("in");
        Service near = cluster.open("x");
        Service stalling = cluster.open("y");
        near.take();
        stalling.take();
        writer.put(item(0));
        for (int stall = 0; stall < 3; stall++) {
            cluster.run(stall == 1 ? 1000 : 120_000);
            near.take();
            stalling.take();
            cluster.run(100);
            cluster.hostOf("y").stalled = true;
            writer.put(item(stall));
            long aborted = cluster.count("aborted_rounds");

            cluster.runUntil(stall == 1 ? 9100 : 3100, () -> cluster.count("aborted_rounds") > aborted);

            cluster.run(30_000);
            cluster.hostOf("y").stalled = false;
            cluster.run(1000);
            assertThat(writer.completions()).isEqualTo(stall + 2);
        }
    }

    @Test
    void aShortRoundsHoldsAreReleasedOnceHoweverOftenItIsAcknowledged() {
        Lockstep cluster = new Lockstep("(a, b, c) { syncdrain(a, b) syncdrain(a, c) }", "a=0 b=1 c=2");
        Service near = cluster.open("a");
        Service leaver = cluster.open("b");
        Service far = cluster.open("c");
        List<Value> items = List.of(Service.item(1), Service.item(2));
        leaver.session.identify(1);
        leaver.putAll(items);
        far.putAll(items);
        cluster.host(1).distance = 5;
        cluster.run(100);
        near.putAll(items);
        leaver.session.withdraw(2);
        cluster.runUntil(50, () -> cluster.count("short_prefixes") == 1);

        // Meanwhile the decision is repeated, and both acknowledge it again.
        cluster.host(1).delayed = true;
        cluster.host(2).delayed = true;
        cluster.run(450);
        cluster.host(1).delayed = false;
        assertThatNoException().isThrownBy(() -> cluster.run(10));
        cluster.host(2).delayed = false;
        cluster.open("b").session.put(2, items.getLast(), Session.NO_TIMEOUT);
        cluster.run(1000);

        assertThat(List.of(near, far)).extracting(Service::completions).containsOnly(2);
    }

    /** Expected to fail for the longer stall, as the known issues say. */
    @Test
    void aFarWriterKeepsItsTurnWhileItsServerStalls() {
        assertThat(firstItemAfterAStallOf(20)).isEqualTo(item(1));
        Value first = firstItemAfterAStallOf(200);
        assertThatThrownBy(() -> assertThat(first).isEqualTo(item(1))).isInstanceOf(AssertionError.class);
    }

    private static Value firstItemAfterAStallOf(int millis) {
        Lockstep cluster = new Lockstep("(old, young, out) { sync(old, out) sync(young, out) }", "young=0 out=0 old=1");
        Service far = cluster.open("old");
        Service reader = cluster.open("out");
        far.putAll(List.of(item(0), item(1)));
        reader.take();
        cluster.run(200);
        cluster.open("young").put(item(2));
        cluster.run(200);
        cluster.hostOf("old").paused = true;
        reader.take();
        cluster.run(millis);
        cluster.hostOf("old").paused = false;
        cluster.run(200);
        return reader.taken.get(1);
    }
}
