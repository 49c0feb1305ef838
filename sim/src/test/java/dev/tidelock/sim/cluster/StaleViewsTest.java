package dev.tidelock.sim.cluster;

import static dev.tidelock.sim.cluster.Service.item;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A coordinator's view of another fragment may be out of date, so a round checks all that its step has read there. */
class StaleViewsTest {
    @ParameterizedTest
    @ValueSource(strings = {"fifo1", "sync"})
    void anOutdatedCellCondemnsNoItem(String entry) {
        Lockstep cluster = new Lockstep(
                "(divisor, in, out) { variable(divisor, d) %s(in, n) binop<\"a / b\">(n, d, out) }".formatted(entry),
                "divisor=1 d=1 in=0 n=0 out=0");
        Service clerk = cluster.open("divisor");
        Service reader = cluster.open("out");
        clerk.put(item(0));
        reader.take();
        cluster.run(200);
        cluster.hostOf("divisor").delayed = true;
        clerk.put(item(5));
        cluster.runUntil(20, () -> clerk.completions() == 2);

        cluster.open("in").put(item(100));
        cluster.run(10);
        cluster.hostOf("divisor").delayed = false;
        cluster.run(100);

        assertThat(reader.taken).containsExactly(item(20));
    }

    @Test
    void aPutThatHasGoneCondemnsNoItem() {
        Lockstep cluster =
                new Lockstep("(divisor, in, out) { binop<\"a / b\">(in, divisor, out) }", "divisor=1 in=0 out=0");
        Service gone = cluster.open("divisor", "gone");
        Service writer = cluster.open("in");
        Service reader = cluster.open("out");
        writer.put(item(100));
        cluster.run(5);
        gone.put(item(0));
        cluster.run(50);
        cluster.hostOf("divisor").delayed = true;
        gone.session.close();
        cluster.run(3);

        reader.take();
        cluster.run(10);
        cluster.hostOf("divisor").delayed = false;
        cluster.open("divisor").put(item(5));
        cluster.run(100);

        assertThat(reader.taken).containsExactly(item(20));
    }

    @Test
    void aLowItemPassesNoHighOneThatWaitsAtTheSamePort() {
        Lockstep cluster = new Lockstep("""
                (in, out) {
                  filter<"value > 0">(in, high) filter<"value <= 0">(in, low)
                  prioritymerger(high, low, merged) sync(merged, m) sync(m, out)
                }""", "in=1 high=0 low=0 merged=0 m=0 out=0");
        Service reader = cluster.open("out");
        cluster.open("in", "routine").put(item(0));
        cluster.run(50);
        cluster.hostOf("in").delayed = true;
        cluster.open("in", "urgent").put(item(1));
        cluster.run(10);

        reader.take();
        cluster.run(5);
        cluster.hostOf("in").delayed = false;
        cluster.run(100);

        assertThat(reader.taken).containsExactly(item(1));
    }
}
