package dev.tidelock.sim.cluster;

import static dev.tidelock.sim.cluster.Service.item;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidelock.compiler.Plan;
import dev.tidelock.compiler.place.Meshes;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A step relies on an absence at far ports, where requests come and go in less than a round trip. */
class SpoiltAbsenceTest {
    private static final long BOUND_MILLIS = 2000;

    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void takesThatTimeOutHoldUpNoPutBeforeBranchingLossies() {
        assertThat(longestWaitMillis(branchingLossies(), this::poll)).isLessThan(BOUND_MILLIS);
    }

    @Test
    void norIfTheyAreCancelled() {
        assertThat(longestWaitMillis(branchingLossies(), this::takeOrCancel)).isLessThan(BOUND_MILLIS);
    }

    @Test
    void norInAMesh() {
        Plan mesh = Meshes.wherePossible(branchingLossies());

        assertThat(longestWaitMillis(mesh, this::takeOrCancel)).isLessThan(BOUND_MILLIS);
        assertThat(longestWaitMillis(mesh, this::poll)).isLessThan(BOUND_MILLIS);
    }

    @Test
    void norIfNearWritersServeThem() {
        Lockstep cluster = new Lockstep(
                "(in, %s) { %s }"
                        .formatted(
                                eight("p#, q#, v#, w#", ", "),
                                eight("lossy(in, a#) xrouter(a#, p#, q#) sync(v#, p#) sync(w#, q#)", " ")),
                "in=0 " + eight("a#=0 p#=1 q#=2 v#=1 w#=2", " "));
        cluster.spread(40);
        List<Service> readers = open(cluster, "p# q#");
        List<Service> near = open(cluster, "v# w#");
        Service writer = cluster.open("in");
        cluster.run(8000, () -> {
            writer.keepOpen(1);
            readers.stream().filter(_ -> random.nextInt(50) == 0).forEach(reader -> reader.keepOpen(1));
            near.stream().filter(_ -> random.nextInt(20) == 0).forEach(rival -> rival.keepOpen(1));
        });

        assertThat(Stream.concat(Stream.of(writer), near.stream()))
                .allMatch(client -> client.longestGapMillis(0) < BOUND_MILLIS);
    }

    @Test
    void aCancelIsAnsweredOnceTheTriesAreOver() {
        Lockstep cluster = farApart(branchingLossies());
        List<Service> readers = open(cluster, "p# q#");
        Service writer = cluster.open("in");
        cluster.run(2000, () -> {
            writer.keepOpen(1);
            readers.forEach(this::takeOrCancel);
        });
        readers.forEach(reader -> reader.session.cancel());
        cluster.run(1000);

        for (Service reader : readers) {
            List<String> heard = reader.hears();
            assertThat(heard).noneMatch(news -> news.endsWith("unknown"));
            reader.take();
            reader.session.cancel();
            assertThat(reader.hears()).containsExactly(heard.size() + 1 + " refused");
        }
    }

    /** Expected to fail, as the known issues say. */
    @Test
    void norIfTheirConnectionsClose() {
        long millis = besideClosingReaders(writer -> writer.keepOpen(1)).longestGapMillis(0);

        assertThatThrownBy(() -> assertThat(millis).isLessThan(BOUND_MILLIS)).isInstanceOf(AssertionError.class);
    }

    /** Expected to fail, as the known issues say. */
    @Test
    void andAPutWithATimeoutThenGetsItsVerdict() {
        List<String> heard = besideClosingReaders(writer -> writer.poll(0)).hears();

        assertThatThrownBy(() -> assertThat(heard).noneMatch(news -> news.endsWith("unknown")))
                .isInstanceOf(AssertionError.class);
    }

    private Service besideClosingReaders(Consumer<Service> write) {
        Lockstep cluster = farApart(branchingLossies());
        List<String> ports = List.of(eight("p# q#", " ").split(" "));
        Map<String, Service> readers = new HashMap<>();
        Service writer = cluster.open("in");
        cluster.run(4000, () -> {
            write.accept(writer);
            for (String port : ports) {
                if (!readers.containsKey(port) && random.nextInt(50) == 0) {
                    Service reader = cluster.open(port, "reader " + cluster.millis());
                    reader.take();
                    readers.put(port, reader);
                } else if (readers.containsKey(port) && random.nextInt(20) == 0) {
                    readers.remove(port).session.close();
                }
            }
        });
        return writer;
    }

    private void poll(Service reader) {
        if (random.nextInt(50) == 0) {
            reader.poll(20);
        }
    }

    private void takeOrCancel(Service reader) {
        if (random.nextInt(50) == 0) {
            reader.keepOpen(1);
        } else if (random.nextInt(20) == 0) {
            reader.session.cancel();
        }
    }

    /** Expected to fail for the short gaps, as the known issues say. */
    @Test
    void aLowPutUsesAGapInAFarHighStream() {
        assertThat(lowPutsBesideAHighOneEvery(200)).isPositive();
        int puts = lowPutsBesideAHighOneEvery(20);
        assertThatThrownBy(() -> assertThat(puts).isPositive()).isInstanceOf(AssertionError.class);
    }

    private static Plan branchingLossies() {
        return Scenario.placed(
                        Scenario.compile("(in, %s) { %s }"
                                .formatted(eight("p#, q#", ", "), eight("lossy(in, a#) xrouter(a#, p#, q#)", " "))),
                        Lockstep.parse("in=0 " + eight("a#=0 p#=1 q#=2", " ")))
                .plan();
    }

    private static Lockstep farApart(Plan plan) {
        Lockstep cluster = new Lockstep(plan);
        cluster.spread(40);
        return cluster;
    }

    private static List<Service> open(Lockstep cluster, String ports) {
        return Arrays.stream(eight(ports, " ").split(" ")).map(cluster::open).toList();
    }

    private static long longestWaitMillis(Plan plan, Consumer<Service> read) {
        Lockstep cluster = farApart(plan);
        List<Service> readers = open(cluster, "p# q#");
        Service writer = cluster.open("in");
        cluster.run(4000, () -> {
            writer.keepOpen(1);
            readers.forEach(read);
        });
        return writer.longestGapMillis(0);
    }

    private static String eight(String pattern, String separator) {
        return IntStream.range(0, 8)
                .mapToObj(number -> pattern.replace("#", Integer.toString(number)))
                .collect(Collectors.joining(separator));
    }

    private static int lowPutsBesideAHighOneEvery(int millis) {
        Lockstep cluster = new Lockstep(
                "(hi, a, b, c, out) { sync(a, lo) sync(b, lo) sync(c, lo) prioritymerger(hi, lo, out) }",
                "a=0 lo=0 b=2 c=3 hi=1 out=1");
        cluster.spread(80);
        Service high = cluster.open("hi");
        Service low = cluster.open("a");
        cluster.open("out").takeAll(5000);
        cluster.run(1000);
        cluster.run(5000, () -> {
            if (cluster.millis() % millis == 0) {
                high.put(item(1));
            }
            low.keepOpen(1);
        });
        return low.completions();
    }
}
