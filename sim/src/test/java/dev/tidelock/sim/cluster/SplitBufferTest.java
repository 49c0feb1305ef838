package dev.tidelock.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.engine.PartReport;
import java.io.IOException;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The writing half of a split buffer gets a new leader while the reading half is away, or a shard is put back. */
class SplitBufferTest {
    private final Lockstep cluster = new Lockstep("(in, out) { fifo<4>(in, out) }", "in=0 out=1");

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itFillsTheFreePlacesAndNoMore(boolean fromSnapshot) throws IOException {
        put("before", 1, 3);
        Service out = cluster.open("out");
        out.take();
        cluster.run(100);
        cluster.host(1).paused = true;

        if (fromSnapshot) {
            cluster.restart(0);
        } else {
            cluster.elect(0);
        }

        Service in = put("after", 4, 6);
        assertThat(in.completions()).isEqualTo(2);
        cluster.host(1).paused = false;
        out.keepOpen(6);
        cluster.run(500);
        assertThat(out.taken)
                .containsExactlyElementsOf(
                        LongStream.rangeClosed(1, 6).mapToObj(Service::item).toList());
    }

    @Test
    void oneFromABackupStopsOnceItHearsTheOtherAndThenDeliversWhatItHasAcknowledged() throws IOException {
        var backup = cluster.snapshot(0);
        put("forgotten", 1, 2);
        cluster.host(1).paused = true;
        cluster.restore(0, backup);
        assertThat(put("new", 3, 4).completions()).isEqualTo(2);
        cluster.restart(0);
        var operator = new Operator(cluster, 0);

        cluster.host(1).paused = false;
        cluster.run(500);

        assertThat(operator.called).isTrue();
        assertThat(cluster.host(0).engine.admin().report()).allMatch(PartReport::outOfStep);
        assertThat(put("late", 5, 5).completions()).isZero();
        operator.accept();
        assertTaken(1, 5);
    }

    @Test
    void soDoesAReadingHalfFromABackup() throws IOException {
        var backup = cluster.snapshot(1);
        put("forgotten", 1, 1);
        cluster.host(1).paused = true;
        assertThat(put("new", 2, 3).completions()).isEqualTo(2);
        cluster.restore(1, backup);
        cluster.host(1).paused = false;
        var operator = new Operator(cluster, 1);
        cluster.run(500);

        assertThat(operator.called).isTrue();
        assertThat(cluster.host(0).engine.admin().report()).allMatch(PartReport::outOfStep);
        assertThat(put("late", 4, 4).completions()).isZero();
        operator.accept();
        cluster.restart(0);
        cluster.restart(1);
        put("later", 5, 9);
        assertTaken(2, 9);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void andEitherSideOfACutWireThoughItsNeighbourHasRestartedToo(int shard) throws IOException {
        var wire = new Lockstep("(in, out) { sync(in, out) }", "in=0 out=1");
        var backup = wire.snapshot(shard);
        wire.open("in").put(Service.item(1));
        wire.open("out").take();
        wire.run(500);
        wire.restart(1 - shard);
        wire.restore(shard, backup);
        var operator = new Operator(wire, shard);
        wire.run(500);

        assertThat(operator.called).isTrue();
        operator.accept();
        wire.restart(shard);
        var next = new Operator(wire, shard);
        wire.run(500);
        assertThat(next.called).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"sync, 0", "sync, 1", "fifo<4>, 0", "fifo<4>, 1"})
    void aRecoveryCoversTheRollbackBeforeItAndNoLaterOne(String channel, int shard) throws IOException {
        var split = new Lockstep("(in, out) { " + channel + "(in, out) }", "in=0 out=1");
        var backup = split.snapshot(shard);
        for (int rollback = 1; rollback <= 2; rollback++) {
            split.open("in", "writer" + rollback).put(Service.item(rollback));
            split.open("out", "reader" + rollback).take();
            split.run(500);
            split.restore(shard, backup);
            var operator = new Operator(split, shard, 1);
            split.run(500);

            assertThat(operator.called).isEqualTo(rollback == 2);
        }
    }

    @Test
    void aPartThatRunsOnAloneDoesNotCountPastWhatItsNeighbourKnows() throws IOException {
        put("writer", 1, 4);
        cluster.run(1500);
        var backup = cluster.snapshot(1);
        cluster.open("out", "first").take();
        cluster.run(1500);
        cluster.host(0).paused = true;
        cluster.restore(1, backup);
        cluster.open("out", "second").take();
        cluster.run(1500);
        cluster.restart(1);
        var operator = new Operator(cluster, 1);

        cluster.host(0).paused = false;
        cluster.run(1500);

        assertThat(operator.called).isTrue();
    }

    @Test
    void aReadingHalfThatIsMadeAfreshOnALinkThatIsUpGetsTheLaterItems() {
        put("forgotten", 1, 1);
        var operator = new Operator(cluster, 1);

        cluster.installAfresh(1);
        cluster.run(500);
        operator.accept();

        put("later", 2, 4);
        assertTaken(2, 4);
    }

    @Test
    void itAcknowledgesNoPutOnceItHasHeardThatTheReadingHalfIsLost() throws IOException {
        put("before", 1, 1);
        cluster.host(1).paused = true;

        noteLost();

        assertThat(put("late", 2, 2).completions()).isZero();
        cluster.restart(0);
        assertThat(put("later", 3, 3).completions()).isZero();
    }

    @Test
    void aFalseWordOfThatCostsARoundTrip() {
        put("before", 1, 1);

        noteLost();

        assertThat(put("after", 2, 4).completions()).isEqualTo(3);
    }

    @Test
    void butItKeepsItsPlacesWhileTheReadingHalfFailsOver() {
        Service in = cluster.open("in");
        cluster.spread(200);
        cluster.run(1000);

        cluster.elect(1);
        for (int item = 1; item <= 4; item++) {
            cluster.run(50);
            in.poll(0, Service.item(item));
        }
        cluster.run(1000);

        assertThat(in.completions()).isEqualTo(4);
    }

    /** Hears from one leader that its shard must stop. */
    private static final class Operator {
        private final Lockstep cluster;
        private final Machine machine;
        private boolean called;

        Operator(Lockstep cluster, int shard) {
            this(cluster, shard, 0);
        }

        Operator(Lockstep cluster, int shard, long recovery) {
            this.cluster = cluster;
            machine = cluster.host(shard).machine;
            machine.recovery = recovery;
            machine.onStop = _ -> called = true;
        }

        void accept() {
            machine.recovery++;
            cluster.run(1500);
        }
    }

    private void noteLost() {
        var admin = cluster.host(0).engine.admin();
        admin.noteLost(1, admin.report().getFirst().connector());
    }

    private void assertTaken(long first, long last) {
        Service out = cluster.open("out");
        LongStream.rangeClosed(first, last + 1).forEach(_ -> out.take());
        cluster.run(500);
        assertThat(out.taken)
                .containsExactlyElementsOf(LongStream.rangeClosed(first, last)
                        .mapToObj(Service::item)
                        .toList());
    }

    private Service put(String client, long first, long last) {
        Service writer = cluster.open("in", client);
        LongStream.rangeClosed(first, last).mapToObj(Service::item).forEach(writer::put);
        cluster.run(100);
        return writer;
    }
}
