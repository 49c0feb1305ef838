package dev.tidelock.sim.cluster;

import static dev.tidelock.sim.cluster.Service.item;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.model.Value;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A step across a cut takes effect at one instant: it never serves a request and misses one that was saved before it. */
class OneInstantTest {
    private static final String BROADCAST = "(in, x, y) { lossy(in, x) lossy(in, y) }";
    private static final String APART = "in=0 x=1 y=2";
    private static final long LONGER_THAN_THE_LEASE_MILLIS = 150;

    @ParameterizedTest
    @ValueSource(strings = {APART, "in=0 x=0 y=1"})
    void aDelayedShareServesNoNewerTakeThanOneThatItsStepMissed(String placement) {
        Lockstep cluster = new Lockstep(BROADCAST, placement);
        Service older = cluster.open("x");
        Service newer = cluster.open("y");
        putWhilePaused(cluster, "y");
        older.take();
        cluster.run(LONGER_THAN_THE_LEASE_MILLIS);
        newer.take();

        resume(cluster, "y");

        assertThat(newer.taken).containsExactly(item(1));
        assertThat(older.taken).containsExactly(item(1));
    }

    @Test
    void aLateDecisionBindsNoNewerTakeThanOneThatItsStepMissed() {
        Lockstep cluster =
                new Lockstep("(in, out, x, y) { sync(in, out) lossy(in, x) sync(in, y) }", "in=0 out=0 x=1 y=2");
        Service older = cluster.open("x");
        Service gone = cluster.open("out", "gone");
        Service newer = cluster.open("out", "newer");
        gone.take();
        cluster.open("y").take();
        putWhilePaused(cluster, "y");
        older.take();
        cluster.run(LONGER_THAN_THE_LEASE_MILLIS);
        newer.take();
        gone.session.close();

        resume(cluster, "y");

        assertThat(newer.taken).containsExactly(item(1));
        assertThat(older.taken).containsExactly(item(1));
    }

    @Test
    void aRequestThatARoundMissedIsSavedAsSoonAsTheRoundIsOver() {
        Lockstep cluster = new Lockstep(BROADCAST, APART);
        Service writer = putWhilePaused(cluster, "y");
        cluster.open("x", "reader").take();
        cluster.hostOf("y").paused = false;
        cluster.runUntil(10, () -> writer.completions() == 1);
        cluster.run(3);

        cluster.elect(cluster.shardOf("x"));
        writer.put(item(2));

        assertThat(recallFirstTake(cluster)).containsExactly(item(2));
    }

    @Test
    void aRequestIsSavedWhenTheLeaseRunsOutThoughTheCoordinatorIsSilent() {
        Lockstep cluster = new Lockstep(BROADCAST, APART);
        putWhilePaused(cluster, "y");
        cluster.hostOf("in").paused = true;
        cluster.open("x", "reader").take();
        cluster.run(LONGER_THAN_THE_LEASE_MILLIS);

        cluster.elect(cluster.shardOf("x"));
        cluster.hostOf("in").paused = false;
        resume(cluster, "y");

        assertThat(recallFirstTake(cluster)).containsExactly(item(1));
    }

    @Test
    void roundsThatAlwaysOutlastTheFirstLeaseStillCommit() {
        Lockstep cluster = new Lockstep(BROADCAST, APART);
        Service writer = cluster.open("in");

        cluster.run(4000, () -> {
            cluster.hostOf("y").stalled = cluster.millis() % 400 != 0;
            writer.keepOpen(1);
        });

        assertThat(writer.completions()).isGreaterThanOrEqualTo(8);
    }

    @Test
    void slowReadersDoNotSlowABroadcast() {
        Lockstep cluster = new Lockstep(BROADCAST, APART);
        Service writer = cluster.open("in");
        List<Service> readers = List.of(cluster.open("x"), cluster.open("y"));

        cluster.run(1000, () -> {
            writer.keepOpen(100);
            readers.forEach(reader -> reader.keepOpen(1));
        });

        assertThat(cluster.count("short_prefixes") + cluster.count("aborted_rounds"))
                .isZero();
        assertThat(writer.completions()).isGreaterThan(10_000);
        assertThat(readers).allMatch(reader -> reader.completions() > 100);
    }

    /** Starts a round, which all but that port's fragment have prepared on return. */
    private static Service putWhilePaused(Lockstep cluster, String port) {
        Service writer = cluster.open("in");
        cluster.run(50);
        cluster.hostOf(port).paused = true;
        writer.put(item(1));
        cluster.run(10);
        return writer;
    }

    private static void resume(Lockstep cluster, String port) {
        cluster.hostOf(port).paused = false;
        cluster.run(500);
    }

    private static List<Value> recallFirstTake(Lockstep cluster) {
        cluster.run(500);
        Service again = cluster.open("x", "reader");
        again.session.recall(1);
        cluster.run(5);
        return again.taken;
    }
}
