package dev.tidelock.sim.cluster;

import static dev.tidelock.sim.cluster.Service.item;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidelock.engine.Session;
import java.io.IOException;
import java.util.Collections;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A worker that has takes waiting lets a lease end. */
class SilentWorkerTest {
    private static final String DIRECT = "sync(w, work)";
    private static final String FAR = "sync(w, m) sync(m, work)";

    @ParameterizedTest
    @ValueSource(strings = {DIRECT, "transformer<\"[value]\">(w, work)"})
    void itGetsNoSecondAttemptUntilItAsksAgain(String way) {
        Lockstep cluster = jobs(way);
        Service worker = cluster.open("work");
        worker.takeAll(3);
        cluster.run(5);
        cluster.open("in").put(item(1));
        cluster.run(5000);
        assertThat(worker.hears()).containsExactly("1 completed", "2 unknown", "3 unknown");
        worker.session.take(2, Session.NO_TIMEOUT);
        assertThat(worker.hears()).containsExactly("2 completed");
        assertThat(worker.taken.getLast().bytes().toStringUtf8()).contains("\"attempt\":2");
    }

    @ParameterizedTest
    @CsvSource({"m=0 work=1, 3", "m=1 work=2, 3", "m=0 work=1, 100"})
    void alsoAtAPortOnAnotherShard(String placement, int takes) {
        Lockstep cluster = jobs(FAR, placement);
        Service worker = cluster.open("work");
        worker.takeAll(takes);
        cluster.run(50);
        cluster.open("in").putAll(Collections.nCopies(takes / 2, item(1)));
        cluster.run(200);
        worker.session.done(takes / 2);
        cluster.run(5000);
        assertThat(worker.taken).hasSize(takes / 2);
        assertThat(worker.hears()).endsWith(takes + " unknown");
    }

    @Test
    void butThereNeitherAnotherWorkerIsAskedNorOneThatTakesOneAtATime() {
        Lockstep cluster = jobs(FAR, "m=0 work=1");
        Service worker = cluster.open("work");
        worker.take();
        cluster.open("in").put(item(1));
        cluster.run(200);
        Service other = cluster.open("work", "other");
        other.takeAll(2);
        cluster.run(50);
        worker.take();
        cluster.run(1300);
        assertThat(other.hears()).containsExactly("1 completed");
        assertThat(worker.hears()).containsExactly("1 completed");
    }

    /** Expected to fail, as the README's known issues say: when it stops throwing, keep only what is inside. */
    @Test
    void alsoIfItHasANameAndItsTakesAreSaved() {
        Lockstep cluster = jobs("lossy(w, work) syncdrain(w, work)");
        cluster.open("work").takeAll(3);
        cluster.run(5);
        cluster.open("in").put(item(1));
        Service failed = cluster.open("failed");
        failed.take();
        cluster.run(5000);

        assertThatThrownBy(() -> assertThat(failed.taken).isEmpty()).isInstanceOf(AssertionError.class);
    }

    /** Expected to fail, as the README's known issues say. */
    @Test
    void alsoBehindABuffer() {
        Lockstep cluster = jobs("fifo1(w, work)");
        Service worker = worker(cluster);
        worker.takeAll(2);
        cluster.open("in").put(item(1));
        cluster.run(1500);
        assertThatThrownBy(() -> assertThat(worker.hears()).containsExactly("1 completed", "2 unknown"))
                .isInstanceOf(AssertionError.class);
    }

    /** Expected to fail, as the README's known issues say. */
    @Test
    void alsoIfAnEarlierLeaderGaveItTheJob() throws IOException {
        Lockstep cluster = jobs(DIRECT);
        worker(cluster).take();
        cluster.open("in").put(item(1));
        cluster.run(50);
        cluster.restart(0);
        Service worker = worker(cluster);
        worker.session.take(2, Session.NO_TIMEOUT);
        cluster.run(5000);
        assertThatThrownBy(() -> assertThat(worker.hears()).endsWith("2 unknown"))
                .isInstanceOf(AssertionError.class);
    }

    @Test
    void anotherWorkerIsNotAskedAgain() {
        Lockstep cluster = jobs(DIRECT);
        worker(cluster).takeAll(3);
        cluster.run(5);
        Service other = cluster.open("work");
        other.takeAll(2);
        cluster.open("in").put(item(1));
        cluster.run(1500);
        assertThat(other.hears()).containsExactly("1 completed");
    }

    @Test
    void norIsAnIdleWorkerIfTheHolderIsNotKnown() {
        Lockstep cluster = jobs("fifo1(w, work)");
        cluster.open("work").takeAll(3);
        cluster.run(5);
        Service idle = worker(cluster);
        idle.session.take(1, 0);
        cluster.run(5);
        idle.session.take(2, Session.NO_TIMEOUT);
        cluster.open("in").put(item(1));
        cluster.run(1500);

        assertThat(idle.taken).hasSize(1);
    }

    @Test
    void norIsAWorkerThatReadsCopiesBehindALossy() {
        Lockstep cluster = jobs("lossy(w, work)");
        Service reader = worker(cluster);
        reader.takeAll(2);
        cluster.run(5);
        cluster.open("in").put(item(1));
        cluster.run(1500);

        assertThat(reader.taken).hasSize(2);
    }

    @Test
    void norIsOneThatTakesOneAtATime() {
        Lockstep cluster = jobs(DIRECT);
        Service worker = cluster.open("work");
        worker.take();
        cluster.open("in").put(item(1));
        cluster.run(50);
        worker.take();
        cluster.run(1500);
        assertThat(worker.hears()).containsExactly("1 completed", "2 completed");
    }

    private static Service worker(Lockstep cluster) {
        return new Service(cluster, "work");
    }

    private static Lockstep jobs(String way) {
        return jobs(way, "work=0");
    }

    private static Lockstep jobs(String way, String placement) {
        return new Lockstep(
                "(in, work, result, out, failed) { jobs<\"\", \"1s\", 3, 100>(in, w, result, out, failed) " + way
                        + " }",
                "in=0 w=0 result=0 out=0 failed=0 " + placement);
    }
}
