package dev.tidelock.sim.cluster;

import static dev.tidelock.sim.cluster.Service.item;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

/** Another shard refuses bad results for a jobs. Each such round holds the jobs still, as the partner that the result would have had. */
class BadResultsTest {
    @Test
    void theyHoldUpNoJobIfTheyPause() {
        assertThat(isLeasedBesideABadResultEvery(200)).isTrue();
    }

    /** Expected to fail, as the known issues say. */
    @Test
    void norIfTheirRoundsOverlap() {
        boolean leased = isLeasedBesideABadResultEvery(2);

        assertThatThrownBy(() -> assertThat(leased).isTrue()).isInstanceOf(AssertionError.class);
    }

    private static boolean isLeasedBesideABadResultEvery(int millis) {
        Lockstep cluster = new Lockstep(
                "(in, work, far, out, failed) { sync(far, result) jobs<\"value\", \"10s\", 3, 8>(in, work, result, out, failed) }",
                "in=0 work=0 result=0 far=1");
        cluster.spread(20);
        Service results = cluster.open("far");
        Runnable stream = () -> {
            if (cluster.millis() % millis == 0) {
                results.put(item(0));
            }
        };
        cluster.run(200, stream);

        Service worker = cluster.open("work");
        worker.take();
        cluster.open("in").put(item(1));
        cluster.run(1000, stream);

        assertThat(results.refusals()).isPositive();
        return worker.completions() == 1;
    }
}
