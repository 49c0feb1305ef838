package dev.tidelock.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.model.Connector;
import dev.tidelock.model.Value;
import dev.tidelock.treo.Treo;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Connectors with 2^n transitions or states, or n writers, run whole and cut in a process with a small heap. */
class WideConnectorsTest {
    private static final int ITEMS = 2000;
    private static final int SHARDS = 8;

    @Test
    void theyRunInAHeapOf256Megabytes(@TempDir Path folder) throws IOException, InterruptedException {
        Path log = folder.resolve("log");
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx256m",
                        "-cp",
                        System.getProperty("java.class.path"),
                        WideConnectorsTest.class.getName())
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
        int exitCode = process.waitFor();
        assertThat(exitCode).as(Files.readString(log)).isZero();
        assertThat(Files.readAllLines(log))
                .filteredOn(line -> line.endsWith("ran"))
                .hasSize(12);
    }

    public static void main(String[] arguments) {
        for (int n : List.of(25, 1000)) {
            for (boolean cut : List.of(false, true)) {
                broadcast(n, cut);
                bays(n, cut);
                funnel(n, cut);
            }
        }
    }

    /** Every third reader waits, and gets each item. */
    private static void broadcast(int n, boolean cut) {
        Lockstep cluster = deploy("broadcast", "out", n, cut);
        List<Service> readers = IntStream.rangeClosed(1, n / 3)
                .mapToObj(reader -> cluster.open("out[" + 3 * reader + "]"))
                .toList();
        int items = ITEMS / 10;
        readers.forEach(reader -> IntStream.range(0, items).forEach(_ -> reader.take()));
        cluster.run(50);
        Service in = cluster.open("in");
        items(items).forEach(in::put);
        cluster.runUntil(10_000, () -> readers.stream().allMatch(reader -> reader.completions() == items));
        assertThat(readers).allSatisfy(reader -> assertThat(reader.taken).isEqualTo(items(items)));
        report("broadcast", n, cut, cluster);
    }

    /** Exactly n items park, and then all pass. */
    private static void bays(int n, boolean cut) {
        Lockstep cluster = deploy("bays", "bay", n, cut);
        Service in = cluster.open("in");
        items(ITEMS).forEach(in::put);
        cluster.runUntil(10_000, () -> in.completions() >= n);
        cluster.run(200);
        assertThat(in.completions()).isEqualTo(n);
        drain(cluster);
        report("bays", n, cut, cluster);
    }

    private static void funnel(int n, boolean cut) {
        Lockstep cluster = deploy("funnel", "in", n, cut);
        List<Service> writers = IntStream.rangeClosed(1, n)
                .mapToObj(writer -> cluster.open("in[" + writer + "]"))
                .toList();
        IntStream.range(0, ITEMS).forEach(item -> writers.get(item % n).put(Service.item(item)));
        drain(cluster);
        report("funnel", n, cut, cluster);
    }

    private static void drain(Lockstep cluster) {
        Service out = cluster.open("out");
        IntStream.range(0, ITEMS).forEach(_ -> out.take());
        cluster.runUntil(10_000, () -> out.completions() == ITEMS);
        assertThat(out.taken).hasSize(ITEMS).hasSameElementsAs(items(ITEMS));
    }

    private static Lockstep deploy(String name, String spreadNodes, int n, boolean cut) {
        Connector connector =
                Treo.compile(Path.of("../examples/hard", name + ".treo"), List.of(), Map.of("n", Integer.toString(n)));
        Map<String, Integer> shards = new TreeMap<>();
        IntStream.rangeClosed(1, cut ? n : 0)
                .forEach(node -> shards.put(spreadNodes + "[" + node + "]", node % SHARDS));
        return new Lockstep(connector, shards);
    }

    private static void report(String name, int n, boolean cut, Lockstep cluster) {
        assertThat(cluster.count("negotiated_steps") > 0).as("crossed a cut").isEqualTo(cut);
        System.out.println(name + " of " + n + (cut ? ", cut," : ", whole,") + " ran");
    }

    private static List<Value> items(int count) {
        return LongStream.range(0, count).mapToObj(Service::item).toList();
    }
}
