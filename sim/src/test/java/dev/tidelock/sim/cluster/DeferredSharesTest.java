package dev.tidelock.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.engine.Session;
import dev.tidelock.model.Value;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A stream's items are logged by their coordinator alone, unless their reader is slow to say done. */
class DeferredSharesTest {
    private static final int COORDINATOR = 0;
    private static final int READER = 1;
    private static final int ITEM_BYTES = 1000;
    private static final int BATCH = 8;
    private static final String BROADCAST = "(in, near, out) { sync(in, near) sync(in, out) }";

    private Lockstep cluster = new Lockstep(BROADCAST, "in=0 near=0 out=1");
    private Service in = cluster.open("in");
    private Service near = cluster.open("near");
    private Service out = cluster.open("out", "reader");
    private int batch = BATCH;
    private int sent;

    @Test
    void anItemThatItsReaderConfirmsIsLoggedOnce() {
        assertThat(bytesLoggedForAnItem()).isLessThan(ITEM_BYTES * 1.1);
    }

    @Test
    void beforeTheThirdLevelBothShardsLogIt() {
        cluster.host(COORDINATOR).machine.level = 2;

        assertThat(bytesLoggedForAnItem()).isGreaterThan(ITEM_BYTES * 2);
    }

    @Test
    void soTheyDoIfTheReadersShardHasStepsOfItsOwn() {
        cluster = new Lockstep(
                "(in, near, other, out) { sync(in, near) sync(in, out) fifo1(other, out) }",
                "in=0 near=0 other=1 out=1");
        in = cluster.open("in");
        near = cluster.open("near");
        out = cluster.open("out", "reader");

        assertThat(bytesLoggedForAnItem()).isGreaterThan(ITEM_BYTES * 2);
    }

    /** The done falls inside a run, or at its end. */
    @ParameterizedTest
    @ValueSource(ints = {3, BATCH})
    void aNewLeaderRepeatsAllThatWasNotConfirmed(int confirmedOfRun) {
        stream(50, true);
        int done = sent + confirmedOfRun;
        stream(20, false);
        cluster.run(10);
        out.session.done(done);
        cluster.run(20);
        cluster.elect(READER);

        Service again = cluster.resume("out", "reader");
        assertThat(again.hears()).containsExactly("opened at " + (sent + 1) + " after done " + done);
        again.session.takeAll(done + 1, sent - done, Session.NO_TIMEOUT);
        cluster.run(50);

        assertThat(cluster.count("recovered_copies")).isPositive();
        assertThat(again.taken).isEqualTo(out.taken.subList(done, sent));
        assertThat(again.steps).isEqualTo(out.steps.subList(done, sent));
    }

    @Test
    void aDecisionThatIsSentAgainIsNotAcknowledgedEarly() {
        stream(50, true);
        int done = out.completions();
        batch = 1;
        stream(700, false);
        cluster.elect(READER);

        Service again = cluster.resume("out", "reader");
        cluster.run(500);
        again.session.takeAll(done + 1, out.completions() - done, Session.NO_TIMEOUT);
        cluster.run(50);

        assertThat(again.taken).isEqualTo(out.taken.subList(done, out.completions()));
    }

    @Test
    void aPortNeedsNoCoordinatorSoonAfterItsStreamHasEnded() {
        stream(50, true);
        stream(20, false);
        cluster.run(250);
        cluster.host(COORDINATOR).paused = true;
        cluster.elect(READER);

        Service again = cluster.open("out", "reader");
        again.session.take(sent, Session.NO_TIMEOUT);
        again.session.take(sent + 1, 0);
        cluster.run(2000);

        assertThat(again.taken).containsExactly(item(sent - 1));
        assertThat(again.refusals()).isEqualTo(1);
    }

    @Test
    void aReaderThatNeverSaysDoneHasItsItemsLogged() {
        batch = 1;
        stream(1300, false);
        long deferred = cluster.count("deferred_shares");
        stream(100, false);

        assertThat(deferred).isPositive().isEqualTo(cluster.count("late_shares"));
        assertThat(cluster.count("deferred_shares")).isEqualTo(deferred);
    }

    @Test
    void aCoordinatorKeepsOnlySoManyCopiesForAStalledLog() {
        stream(50, true);
        cluster.run(10);
        cluster.host(READER).stalled = true;
        Value large = Value.json('"' + "x".repeat(1 << 20) + '"');
        for (int put = 0; put < 40; put++) {
            near.take();
            out.take();
            in.put(large);
            cluster.run(10);
        }

        assertThat(out.taken).filteredOn(large::equals).hasSizeBetween(16, 20);

        cluster.host(READER).stalled = false;
        cluster.run(500);
        assertThat(out.taken).filteredOn(large::equals).hasSize(40);
    }

    @Test
    void aStreamThatOutrunsItsAcknowledgementsWaitsForThemAndIsStillLoggedOnce() {
        stream(50, true);
        cluster.host(READER).saveMillis = 50;
        batch = 500;
        long before = cluster.loggedBytes();

        stream(120, true);
        batch = 1;
        stream(300, true);

        assertThat(out.completions()).isGreaterThan(120 * 500);
        assertThat((double) (cluster.loggedBytes() - before) / (120 * 500)).isLessThan(ITEM_BYTES * 1.25);
    }

    @Test
    void anItemThatWaitsInABufferIsLoggedOnceToo() {
        Lockstep queue = new Lockstep("(in, out) { fifo<100>(in, out) }", "");
        List<Value> items = items(0, 100);
        queue.open("in").putAll(items);
        queue.run(50);
        long before = queue.loggedBytes();

        Service reader = queue.open("out");
        reader.takeAll(100);
        queue.run(50);

        assertThat(reader.taken).isEqualTo(items);
        assertThat(queue.loggedBytes() - before).isLessThan(100 * ITEM_BYTES / 50);
    }

    private double bytesLoggedForAnItem() {
        stream(50, true);
        long before = cluster.loggedBytes();
        stream(200, true);
        double bytes = (double) (cluster.loggedBytes() - before) / (200 * BATCH);
        cluster.run(50);
        assertThat(out.taken).isEqualTo(items(0, sent));
        return bytes;
    }

    private void stream(int millis, boolean confirms) {
        cluster.run(millis, () -> {
            near.takeAll(batch);
            out.takeAll(batch);
            in.putAll(items(sent, sent + batch));
            sent += batch;
            near.session.done(near.completions());
            if (confirms) {
                out.session.done(out.completions());
            }
        });
    }

    private static List<Value> items(int from, int to) {
        return IntStream.range(from, to).mapToObj(DeferredSharesTest::item).toList();
    }

    private static Value item(int number) {
        return Value.json('"' + "%08d".formatted(number) + "x".repeat(ITEM_BYTES - 10) + '"');
    }
}
