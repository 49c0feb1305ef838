package dev.tidelock.sim.cluster;

import static dev.tidelock.sim.cluster.Service.item;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Another shard refuses bad results for a jobs. Each such round relies on the jobs' room, as the partner that the result would have had. */
class BadResultsTest {
    /** At the shorter interval their rounds overlap. */
    @ParameterizedTest
    @ValueSource(ints = {200, 2})
    void theyHoldUpNoJob(int everyMillis) {
        assertThat(isLeasedBesideABadResultEvery(everyMillis)).isTrue();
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
