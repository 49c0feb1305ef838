package dev.tidelock.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.model.Value;
import dev.tidelock.verify.meaning.Values;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Jobs that wait for their key lie in its queue on disk. */
final class HotKeyTest {
    private static final String JOBS =
            "(in, work, result, out, failed) { jobs<\"value[0]\", \"1h\", 3, 1000000>(in, work, result, out, failed) }";

    private static Value job(String key, int number) {
        return Value.json("[\"%s\",%d]".formatted(key, number));
    }

    private static List<String> jobsOf(Service worker) {
        return worker.taken.stream()
                .map(work -> Values.tree(work).path("job").toString())
                .toList();
    }

    private static void putHot(SteppedDisk disk, int count) {
        Service writer = disk.cluster.open("in");
        for (int first = 0; first < count; first += 1000) {
            writer.putAll(IntStream.range(first, first + 1000)
                    .mapToObj(number -> job("hot", number))
                    .toList());
            disk.run(20);
            writer.session.done(first + 1000);
        }
        writer.put(job("cold", 0));
    }

    @Test
    void noNumberOfJobsOfOneKeyHoldsUpAnotherOrFillsTheHeap() throws IOException {
        SmallChunks disk = new SmallChunks(JOBS, "");
        Service worker = disk.cluster.open("work");
        worker.takeAll(3);
        putHot(disk, 60_000);
        disk.run(100);

        assertThat(jobsOf(worker)).containsExactly("[\"hot\",0]", "[\"cold\",0]");
        assertThat(disk.cluster.snapshot(0).size()).isLessThan(200_000);
    }

    @Test
    void aKeysJobsComeBackInOrderAndBeforeYoungerOnes() throws IOException {
        SmallChunks disk = new SmallChunks(JOBS, "");
        Lockstep cluster = disk.cluster;
        Service first = cluster.open("work", "first");
        first.takeAll(2);
        putHot(disk, 2000);
        disk.run(100);
        cluster.open("in", "other").put(job("young", 0));
        Value work = first.taken.getFirst();
        List<String> given = new ArrayList<>();
        for (int number = 1; number <= 150; number++) {
            if (number % 40 == 0) {
                disk.run(50);
                cluster.restart(0);
                disk.attach();
            }
            cluster.open("result", "w" + number)
                    .put(Value.json("{\"ticket\":%s,\"value\":1}"
                            .formatted(Values.tree(work).path("ticket"))));
            cluster.run(3);
            Service worker = cluster.open("work", "w" + number);
            worker.take();
            disk.run(10);
            given.addAll(jobsOf(worker));
            work = worker.taken.getFirst();
        }

        assertThat(given)
                .isEqualTo(IntStream.rangeClosed(1, 150)
                        .mapToObj(number -> job("hot", number).toString())
                        .toList());
    }

    @Test
    void beforeLevel3AllHaveRowsAndAfterwardsOnlyNewOnesAreQueued() {
        SmallChunks disk = new SmallChunks(JOBS, "");
        disk.cluster.host(0).machine.level = 2;
        Service worker = disk.cluster.open("work");
        worker.takeAll(3);
        putHot(disk, 34_000);
        disk.run(100);
        assertThat(jobsOf(worker)).containsExactly("[\"hot\",0]");
        assertThat(disk.cluster.count("extents_paged")).isZero();

        disk.cluster.host(0).machine.level = 3;
        disk.cluster.open("in", "other").put(job("hot", -1));
        disk.run(500);
        assertThat(jobsOf(worker)).containsExactly("[\"hot\",0]", "[\"cold\",0]");
    }
}
