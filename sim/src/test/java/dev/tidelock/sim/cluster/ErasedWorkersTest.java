package dev.tidelock.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.engine.Opening;
import dev.tidelock.model.Value;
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

    @Test
    void inAFullHeap() throws IOException {
        cluster.elect(0);
        cluster.host(0).engine.admin().limitMemory(1 << 20, 0);
        long generation = erase(0, 1);
        for (int wave = 0; wave < 20; wave++) {
            var _ = erase(1 + 100 * wave, 100);
        }
        long last = erase(2001, 1);
        cluster.restart(0);
        assertThat(nextSeqTold(generation)).isOne();
        assertThat(nextSeqTold("w2001", last)).isOne();
    }

    @Test
    void afterAnHourOfALeaseOnAnotherShard() {
        String far = JOBS.formatted(10)
                .replace("1h", "3h")
                .replace("result, out, failed) }", "r, out, failed) sync(result, r) }");
        cluster = new Lockstep(far, "in=0 work=0 r=0 out=0 failed=0 result=1");
        Service worker = new Service(cluster, "result", "w0", Service.asWorker(Opening.ANY_GENERATION));
        worker.put(Value.json("{\"ticket\":\"0-0000000000000000\",\"value\":0}"));
        cluster.run(100);
        worker.session.detach();
        var _ = erase(1, 1000);
        cluster.run(3_600_000);
        assertThat(nextSeqTold(worker.generation)).isEqualTo(2);
        assertThat(nextSeqTold(worker.generation)).as("when it asks again").isEqualTo(2);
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
        return nextSeqTold("w0", generation);
    }

    private long nextSeqTold(String name, long generation) {
        Service back = new Service(cluster, "result", name, Service.asWorker(generation));
        cluster.run(100);
        assertThat(back.hears()).containsExactly("FORGOTTEN");
        return back.erasedAt;
    }
}
