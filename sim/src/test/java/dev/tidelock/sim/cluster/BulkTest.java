package dev.tidelock.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.model.Value;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A backlog of puts waits at its port, and not in the log. */
class BulkTest {
    private static final List<Value> BACKLOG = IntStream.range(0, 16_000)
            .mapToObj(number -> Value.json("\"" + number + "x".repeat(500) + "\""))
            .toList();

    @Test
    void aBacklogTakesAWindowOfASlowLogAndSaysHowFarItsStepsHaveCome() {
        Lockstep cluster = new Lockstep("(in, out) { sync(in, out) }", "");
        Service writer = cluster.open("in");
        Service reader = cluster.open("out");
        reader.takeAll(3 * BACKLOG.size());
        cluster.run(20);
        cluster.hostOf("in").saveMillis = 100;
        int earlier = 2 * BACKLOG.size();
        writer.putAll(BACKLOG);
        writer.putAll(BACKLOG);
        cluster.runUntil(5000, () -> writer.completions() == earlier);

        writer.putAll(BACKLOG);
        cluster.run(50);
        assertThat(writer.session.steppedThrough() - earlier).isBetween(1000L, 5000L);

        cluster.runUntil(5000, () -> writer.completions() == earlier + BACKLOG.size());
        assertThat(reader.taken.subList(earlier, reader.taken.size())).isEqualTo(BACKLOG);
    }

    @Test
    void aBacklogAcrossACutGoesOnThoughItsRoundsAreInNoRecordYet() {
        Lockstep cluster = new Lockstep("(in, out) { sync(in, out) }", "in=0 out=1");
        Service writer = cluster.open("in");
        Service reader = cluster.open("out");
        reader.takeAll(BACKLOG.size());
        cluster.hostOf("in").machine.sliceBytes = 4 << 10;
        cluster.spread(40);

        writer.putAll(BACKLOG);
        cluster.run(30);
        assertThat(writer.session.steppedThrough()).isGreaterThan(8000);

        cluster.runUntil(500, () -> writer.completions() == BACKLOG.size() && reader.completions() == BACKLOG.size());
        assertThat(reader.taken).isEqualTo(BACKLOG);
    }
}
