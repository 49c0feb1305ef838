package dev.tidelock.sim.cluster;

import static dev.tidelock.sim.cluster.Service.item;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.model.Value;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Steps that begin at a memory cell. */
class CellsTest {
    private static final Value BAD = Value.json("\"bad\"");

    @ParameterizedTest
    @ValueSource(strings = {"rate, order", "order, rate"})
    void theCellThatAStepWouldEmptyIsSetAsideBeforeOneThatItOnlyReads(String arguments) {
        Lockstep cluster = new Lockstep(
                "(rates, orders, out) { variable(rates, rate) syncfifo1(orders, order) binop<\"a * b\">(%s, out) }"
                        .formatted(arguments),
                "");
        Service shipper = cluster.open("orders");
        Service reader = cluster.open("out");
        Service deadLetters = cluster.open("dead-letter");
        cluster.open("rates").put(item(3));
        cluster.run(5);
        shipper.put(BAD);
        cluster.run(5);

        reader.take();
        deadLetters.take();
        cluster.run(5);
        shipper.put(item(2));
        cluster.run(10);

        assertThat(deadLetters.taken).containsExactly(BAD);
        assertThat(reader.taken).containsExactly(item(6));
    }

    @Test
    void ofTwoCellsThatAStepWouldEmptyTheOlderIsSetAside() {
        Lockstep cluster =
                new Lockstep("(l, r, out) { syncfifo1(l, a) syncfifo1(r, b) binop<\"a * b\">(a, b, out) }", "");
        Service right = cluster.open("r");
        Service reader = cluster.open("out");
        right.put(BAD);
        cluster.run(5);
        cluster.open("l").put(item(3));
        cluster.run(5);

        reader.take();
        cluster.run(5);
        right.put(item(2));
        cluster.run(10);

        assertThat(reader.taken).containsExactly(item(6));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "in=0 v=0 out=1", "in=1 v=1 out=0", "in=0 v=1 out=2"})
    void aVariableBeforeALossyStepsOnlyForAReader(String placement) {
        Lockstep cluster = new Lockstep("(in, out) { variable(in, v) lossy(v, out) }", placement);
        Service reader = cluster.open("out");
        cluster.open("in").put(item(7));
        cluster.run(200);
        assertThat(cluster.count("steps")).isEqualTo(1);

        reader.take();
        reader.take();
        cluster.run(200);
        long steps = cluster.count("steps");
        cluster.run(200);

        assertThat(reader.taken).containsExactly(item(7), item(7));
        assertThat(cluster.count("steps")).isEqualTo(steps);
    }
}
