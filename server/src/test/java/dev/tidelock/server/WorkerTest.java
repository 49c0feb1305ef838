package dev.tidelock.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.client.Outcome;
import dev.tidelock.client.Payload;
import dev.tidelock.client.PortReader;
import dev.tidelock.client.PortWriter;
import dev.tidelock.client.Tidelock;
import java.util.List;
import java.util.concurrent.CyclicBarrier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What only the Java worker has. The conformance suite has the rest. */
@Timeout(90)
class WorkerTest {
    private static final int CONCURRENCY = 50;

    @Test
    void eachHandlerThatBlocksGetsAThread() {
        try (var cluster = ThrowawayCluster.start();
                var tidelock = Tidelock.connect(cluster.address())) {
            cluster.deploy("q", """
                    import reo.jobs;
                    q(in, work, result, out, failed) { jobs<"", "1m", 1, 1000>(in, work, result, out, failed) }""");
            PortWriter in = tidelock.writer("q/in");
            PortReader out = tidelock.reader("q/out");
            List<Integer> jobs = IntStream.range(0, 10 * CONCURRENCY).boxed().toList();
            jobs.forEach(job -> {
                var _ = in.putAsync(Payload.json(job.toString()));
            });
            CyclicBarrier allBusy = new CyclicBarrier(CONCURRENCY);

            try (var _ = tidelock.worker("q/work", "q/result", CONCURRENCY, job -> {
                allBusy.await();
                return job.value();
            })) {
                var taken = jobs.stream().map(_ -> out.takeAsync()).toList();

                assertThat(taken.stream()
                                .map(take ->
                                        ((Outcome.Completed) take.join()).item().text()))
                        .containsExactlyInAnyOrderElementsOf(jobs.stream()
                                .map(job -> "{\"job\":%d,\"value\":%d}".formatted(job, job))
                                .toList());
            }
        }
    }
}
