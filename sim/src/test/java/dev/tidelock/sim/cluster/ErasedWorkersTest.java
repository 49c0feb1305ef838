package dev.tidelock.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.engine.Opening;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** A worker that returns after its erasure must learn which of its reports had arrived. */
class ErasedWorkersTest {
    private static final String JOBS =
            "(in, work, result, out, failed) { jobs<\"\", \"1h\", 3, %d>(in, work, result, out, failed) }";

    private Lockstep cluster = new Lockstep(JOBS.formatted(10), "");

    @Test
    void afterAThousandOthers() throws IOException {
        long generation = erase(0, 1);
        var _ = erase(1, 1000);
        cluster.restart(0);
        assertThat(nextSeqTold(generation)).isOne();
    }

    @Test
    void afterAChange() throws IOException {
        long generation = erase(0, 1);
        cluster.change(JOBS.formatted(20), "").finish();
        assertThat(nextSeqTold(generation)).isOne();
    }

    @Test
    void butNotLongAfterItsLease() {
        long generation = erase(0, 1);
        var _ = erase(1, 1000);
        cluster.run(3_600_000);
        assertThat(nextSeqTold(generation)).isZero();
    }

    /** The port's shard does not know that lease, so the worker is told nothing and its job runs again. */
    @Test
    void norAfterAnHourOfALeaseOnAnotherShard() {
        String far = JOBS.formatted(10)
                .replace("1h", "3h")
                .replace("result, out, failed) }", "r, out, failed) sync(result, r) }");
        cluster = new Lockstep(far, "in=0 work=0 r=0 out=0 failed=0 result=1");
        long generation = erase(0, 1);
        var _ = erase(1, 1000);
        cluster.run(3_600_000);
        assertThat(nextSeqTold(generation)).isZero();
    }

    /** Returns the generation of the last. */
    private long erase(int first, int count) {
        long generation = 0;
        for (int number = first; number < first + count; number++) {
            Service worker = new Service(cluster, "result", "w" + number, Service.asWorker(Opening.ANY_GENERATION));
            cluster.runUntil(100, () -> worker.generation != 0);
            generation = worker.generation;
            worker.session.detach();
        }
        cluster.run(10_100);
        return generation;
    }

    private long nextSeqTold(long generation) {
        Service back = new Service(cluster, "result", "w0", Service.asWorker(generation));
        assertThat(back.hears()).containsExactly("FORGOTTEN");
        return back.erasedAt;
    }
}
