package dev.tidelock.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.tidelock.engine.Chunk;
import dev.tidelock.model.Value;
import dev.tidelock.verify.meaning.Values;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Groups and jobs that were let in must not outgrow the heap or the disk afterwards. */
class KeyedGrowthTest {
    private static final int COUNT = 150;
    private static final long DISK_BYTES = 40 << 20;
    private static final Value LARGE = Loads.text(400_000);

    @Test
    void anOpenGroupTakesNoHeapForTheInputsThatItLacks() {
        int groups = 20_000;
        assertThat(bytesToLead(groups) - bytesToLead(0)).isLessThan(500L * groups);
    }

    @ParameterizedTest
    @ValueSource(strings = {"\"retryMs\":3600000,\"error\"", "\"value\""})
    void resultsWaitForAFullDisk(String field) {
        SteppedDisk disk = diskOf(new Lockstep(
                "(in, work, result, out, failed) { jobs<\"\", \"1h\", 3, 1000>(in, work, result, out, failed) }", ""));
        Service work = disk.cluster.open("work");
        disk.cluster
                .open("in")
                .putAll(IntStream.range(0, COUNT).mapToObj(Service::item).toList());
        work.takeAll(COUNT);
        disk.run(100);

        assertWaitForTheDisk(
                disk,
                "result",
                job -> "{\"ticket\":%s,%s:%s}"
                        .formatted(Values.tree(work.taken.get(job)).path("ticket"), field, LARGE));
    }

    @ParameterizedTest
    @CsvSource({"5, false", "400000, false", "400000, true"})
    void anErrorOnAFullDiskHoldsUpNoOtherJob(int errorBytes, boolean failsOver) {
        SteppedDisk disk = diskOf(new Lockstep(
                "(in, work, result, out, failed) { jobs<\"\", \"1h\", 3, 1000>(in, work, result, out, failed) }", ""));
        Service work = disk.cluster.open("work");
        Service result = disk.cluster.open("result");
        disk.cluster
                .open("in")
                .putAll(IntStream.range(0, COUNT).mapToObj(Service::item).toList());
        work.takeAll(COUNT);
        disk.run(100);
        BiConsumer<Integer, String> answer = (job, fields) -> {
            result.put(Value.json("{\"ticket\":%s,%s}"
                    .formatted(Values.tree(work.taken.get(job)).path("ticket"), fields)));
            disk.run(5);
        };
        int postponed = 60;
        IntStream.range(0, postponed).forEach(job -> answer.accept(job, "\"retryMs\":3600000,\"error\":" + LARGE));
        disk.cluster.host(0).engine.admin().limitBacklogs(4 << 20, Map.of());

        answer.accept(postponed, "\"error\":" + Loads.text(errorBytes));
        // The first of these comes too late, since the error has used its ticket.
        IntStream.range(postponed, COUNT).forEach(job -> answer.accept(job, "\"value\":1"));
        if (failsOver) {
            disk.cluster.elect(0);
            disk.cluster.host(0).engine.admin().limitBacklogs(4 << 20, Map.of());
        }
        Service out = disk.cluster.open("out");
        for (int poll = 0; poll < 2 * COUNT; poll++) {
            out.poll(10);
            disk.run(5);
        }
        assertThat(out.taken).hasSize(COUNT - postponed - 1).doesNotHaveDuplicates();
        assertThat(out.refusals()).isPositive();

        disk.cluster.host(0).engine.admin().limitBacklogs(Long.MAX_VALUE, Map.of());
        Service next = new Service(disk.cluster, "work", "next", false);
        next.takeAll(2);
        disk.run(100);
        assertThat(next.taken).singleElement().asString().endsWith("\"attempt\":2,\"job\":" + postponed + "}");
    }

    @ParameterizedTest
    @CsvSource({"1, 10, ''", "12, 10, ''", "18, 1, ''", "18, 1, in=0 r=0 result=1"})
    void resultsThatPassWaitingErrorsKeepNoRoom(int errors, int gapTicks, String placement) {
        SteppedDisk disk = diskOf(new Lockstep(
                "(in, work, result, out, failed) { filter<\"true\">(result, r) jobs<\"\", \"1h\", 3, 1000>(in, work, r, out, failed) }",
                placement));
        Service work = disk.cluster.open("work");
        List<Service> results = new ArrayList<>(List.of(disk.cluster.open("result")));
        List<Service> outs = new ArrayList<>(List.of(disk.cluster.open("out")));
        disk.cluster
                .open("in")
                .putAll(IntStream.range(0, COUNT).mapToObj(Service::item).toList());
        work.takeAll(COUNT);
        disk.run(100);
        BiConsumer<Integer, String> answer = (job, fields) -> {
            results.getLast()
                    .put(Value.json("{\"ticket\":%s,%s}"
                            .formatted(Values.tree(work.taken.get(job)).path("ticket"), fields)));
            disk.run(gapTicks, () -> outs.getLast().keepOpen(1));
        };
        int postponed = 60;
        IntStream.range(0, postponed).forEach(job -> answer.accept(job, "\"retryMs\":3600000,\"error\":" + LARGE));
        disk.run(500);
        disk.cluster.host(0).engine.admin().limitBacklogs(4 << 20, Map.of());

        for (int job = postponed; job < COUNT; job++) {
            if (job % 5 == 0 && job < postponed + 5 * errors) {
                answer.accept(job, "\"error\":" + Loads.text(200_000));
            }
            // After an error it comes too late, also for a new leader.
            answer.accept(job, "\"value\":" + LARGE);
            if (job % 29 == 0) {
                disk.run(200, () -> outs.getLast().keepOpen(1));
                disk.cluster.elect(0);
                disk.cluster.host(0).engine.admin().limitBacklogs(4 << 20, Map.of());
                disk.attach();
                results.add(new Service(disk.cluster, "result", "after" + job, false));
                outs.add(new Service(disk.cluster, "out", "after" + job, false));
            }
        }
        disk.run(2000, () -> outs.getLast().keepOpen(1));
        assertThat(Loads.completions(outs)).isEqualTo(COUNT - postponed - errors);

        disk.cluster.host(0).engine.admin().limitBacklogs(Long.MAX_VALUE, Map.of());
        Service next = new Service(disk.cluster, "work", "next", false);
        next.takeAll(errors + 1);
        disk.run(500);
        assertThat(next.taken).hasSize(errors).allMatch(job -> job.toString().contains("\"attempt\":2"));
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void partnersWaitForAFullDisk(int inputs) {
        SteppedDisk disk = diskOf(withGroups(inputs, COUNT));

        assertWaitForTheDisk(disk, "in[2]", key -> "[%d,%s]".formatted(key, LARGE));
    }

    private static void assertWaitForTheDisk(SteppedDisk disk, String port, IntFunction<String> items) {
        Service writer = disk.cluster.open(port);
        for (int next = 0; next < COUNT; next++) {
            long freeBytes = DISK_BYTES
                    - disk.cluster.chunksOf(0).stream()
                            .mapToLong(Chunk::itemBytes)
                            .sum();
            assertThat(freeBytes).isPositive();
            disk.cluster.host(0).engine.admin().limitBacklogs(freeBytes / 4, Map.of());
            writer.put(Value.json(items.apply(next)));
            disk.run(5);
        }
        disk.cluster.host(0).engine.admin().limitBacklogs(Long.MAX_VALUE, Map.of());
        disk.run(500);
        assertThat(writer.completions()).isEqualTo(COUNT);
    }

    private static long bytesToLead(int groups) {
        Lockstep cluster = withGroups(256, groups);
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();
        cluster.elect(0);
        return threads.getCurrentThreadAllocatedBytes() - before;
    }

    private static Lockstep withGroups(int inputs, int groups) {
        Lockstep cluster = new Lockstep(
                "(in[1..%1$d], out, late) { join<\"value[0]\", \"1h\", 100000>(in[1..%1$d], out, late) }"
                        .formatted(inputs),
                "");
        Service first = cluster.open("in[1]");
        IntStream.range(0, groups).forEach(key -> first.put(Value.json("[" + key + "]")));
        cluster.runUntil(1000, () -> first.completions() == groups);
        return cluster;
    }

    private static SteppedDisk diskOf(Lockstep cluster) {
        return new SteppedDisk(cluster) {
            @Override
            public long headBytes() {
                return 1 << 18;
            }
        };
    }
}
