package dev.tidelock.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Who is served, and how long the others wait. A placement that is not empty cuts the region. */
class FairnessTest {
    private static final String MERGE = "(a, b, c, out) { sync(a, m) sync(b, m) sync(c, m) sync(m, out) }";

    @ParameterizedTest
    @ValueSource(strings = {"", "a=1 b=2 c=3 m=0 out=0", "a=0 b=1 c=1 m=0 out=2", "a=0 b=1 c=2 m=0 out=0"})
    void theWriterThatHasWaitedLongestIsServedFirst(String placement) {
        Lockstep cluster = new Lockstep(MERGE, placement);
        assertServedInOrder(cluster, Stream.of("c", "a", "b").map(cluster::open).toList());
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "a=1 b=2 c=3 m=0 out=0", "a=0 b=0 m=0 out=2"})
    void soIsTheClientOfAPort(String placement) {
        Lockstep cluster = new Lockstep(MERGE, placement);
        List<Service> clients =
                Stream.of("p", "q", "r").map(name -> cluster.open("a", name)).toList();
        assertServedInOrder(cluster, List.of(clients.get(1), clients.get(2), clients.get(0)));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "in=0 x=1 y=2 z=3", "in=1 x=0 y=0 z=2"})
    void andTheOutputOfARouterAndTheReaderOfAPort(String placement) {
        Lockstep cluster = new Lockstep("(in, x, y, z) { xrouter(in, x, y, z) }", placement);
        List<Service> readers =
                List.of(cluster.open("y", "p"), cluster.open("z"), cluster.open("y", "q"), cluster.open("x"));
        assertRoutedInOrder(cluster, readers.reversed());
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "in=0 x=1 y=2"})
    void aRouterServesAPortTwiceIfBothItsReadersAreOlder(String placement) {
        Lockstep cluster = new Lockstep("(in, x, y) { xrouter(in, x, y) }", placement);
        List<Service> readers = List.of(cluster.open("x", "p"), cluster.open("x", "q"), cluster.open("y"));
        assertRoutedInOrder(cluster, readers);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "a=1 b=2 c=3 m=0 out=0", "a=0 b=1 c=1 m=0 out=2", "a=1 b=2 c=0 m=0 out=0"})
    void aScarceReaderIsSharedEvenlyWhateverTheWritersWindows(String placement) {
        Lockstep cluster = new Lockstep(MERGE, placement);
        List<Service> writers = Stream.of("a", "b", "c").map(cluster::open).toList();
        Service out = cluster.open("out");
        cluster.run(3000, () -> {
            IntStream.range(0, 3).forEach(writer -> writers.get(writer).keepOpen(2 << (3 * writer)));
            out.keepOpen(1);
        });
        assertThat(writers)
                .allSatisfy(writer -> assertThat(writer.completions())
                        .isGreaterThan(100)
                        .isGreaterThanOrEqualTo(out.completions() / 3 - 2));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 16})
    void busyLowerFragmentsDoNotStarveAWideStep(int window) {
        // a and b each have a reader beside them that is always ready. The wide step needs both, and w.
        Lockstep cluster = new Lockstep(
                "(a, b, w, x, y) { xrouter(a, x, p) xrouter(b, y, q) syncdrain(p, w) syncdrain(q, w) }",
                "w=0 a=1 x=1 p=1 b=2 y=2 q=2");
        List<Service> busy = Stream.of("a", "b", "x", "y").map(cluster::open).toList();
        Service wide = cluster.open("w");
        cluster.run(3000, () -> {
            // The readers keep ahead of the writers, so no put ever waits to be offered.
            IntStream.range(0, 4).forEach(index -> busy.get(index).keepOpen(index < 2 ? window : 4 * window));
            wide.keepOpen(1);
        });
        assertThat(cluster.count("watches")).isPositive();
        assertThat(wide.longestGapMillis(0)).isLessThan(200);
        assertThat(busy)
                .allSatisfy(service -> assertThat(service.longestGapMillis(0)).isLessThan(100));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void writersKeepTheirPlacesThroughAFailover(int shards) {
        int writers = 20;
        Map<String, Integer> placement = new TreeMap<>(Map.of("out", 0));
        IntStream.range(0, writers).forEach(writer -> placement.put("in[" + writer + "]", writer % shards));
        Lockstep cluster =
                new Lockstep(Scenario.compile("(in[0..19], out) { { sync(in[i], out) | i : <0..19> } }"), placement);
        List<String> ports = IntStream.range(0, writers)
                .mapToObj(turn -> "in[" + turn * 7 % writers + "]")
                .toList();
        List<Long> sentMillis = new ArrayList<>();
        for (String port : ports) {
            cluster.open(port).put(Service.item(sentMillis.size()));
            sentMillis.add(cluster.millis());
            cluster.run(20);
        }

        cluster.elect(0);
        cluster.run(1000);
        for (int turn = writers - 1; turn >= 0; turn--) {
            if (cluster.shardOf(ports.get(turn)) == 0) {
                Service again = cluster.open(ports.get(turn));
                again.put(Service.item(turn));
                again.session.waited(1, (cluster.millis() - sentMillis.get(turn)) * Clock.MILLISECOND);
                cluster.run(5);
            }
        }
        Service reader = cluster.open("out");
        for (int turn = 0; turn < writers; turn++) {
            reader.take();
            cluster.run(20);
        }

        assertThat(reader.taken)
                .isEqualTo(IntStream.range(0, writers).mapToObj(Service::item).toList());
    }

    @Test
    void aRepeatKeepsItsPlaceThoughItsClientHasBeenServedBefore() {
        Lockstep cluster = new Lockstep("(in, out) { sync(in, out) }", "");
        Service reader = cluster.open("out");
        Service older = cluster.open("in", "older");
        older.put(Service.item(1));
        reader.take();
        cluster.run(2000);
        cluster.open("in", "younger").put(Service.item(3));
        cluster.run(10);

        older.put(Service.item(2));
        older.session.waited(2, 1000 * Clock.MILLISECOND);
        cluster.run(10);
        reader.take();
        cluster.run(10);

        assertThat(reader.taken).containsExactly(Service.item(1), Service.item(2));
    }

    @Test
    void aWriterWhoseVoteCameTooLateKeepsItsPlace() {
        Lockstep cluster = new Lockstep(MERGE, "a=1 b=2 c=3 m=0 out=0");
        List<Service> writers = Stream.of("a", "b", "c").map(cluster::open).toList();
        for (int item = 0; item < writers.size(); item++) {
            writers.get(item).put(Service.item(item));
            cluster.run(30);
        }
        Service out = cluster.open("out");
        cluster.hostOf("a").delayed = true;
        out.take();
        cluster.run(400);
        cluster.hostOf("a").delayed = false;
        cluster.run(100);
        out.take();
        cluster.run(100);
        assertThat(out.taken).containsExactly(Service.item(1), Service.item(0));
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "1, 8", "64, 1", "64, 8"})
    void aSilentLeafOfAFunnelDelaysNoOtherWriter(int takes, int puts) {
        // The leaf falls silent at each phase of a round in turn.
        for (int phase = 0; phase < 24; phase++) {
            Lockstep cluster = new Lockstep(MERGE, "a=1 b=2 c=3 m=0 out=0");
            List<Service> writers = Stream.of("a", "b", "c").map(cluster::open).toList();
            Service out = cluster.open("out");
            Runnable load = () -> {
                writers.forEach(writer -> writer.keepOpen(puts));
                out.keepOpen(takes);
            };
            cluster.run(200 + phase, load);
            long pausedMillis = cluster.millis();
            cluster.hostOf("a").paused = true;
            cluster.run(1500, load);
            assertThat(writers.subList(1, 3))
                    .allSatisfy(writer ->
                            assertThat(writer.longestGapMillis(pausedMillis)).isLessThan(100));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "p=0 q=1 r=1 t=1 in=0 out=0", "p=0 q=0 r=1 t=1 in=2 out=1"})
    void aRingThatTurnsForEverStarvesNobodyAndLogsLittle(String placement) {
        // The token leaves q by r, or by t with an item, and comes back.
        Lockstep cluster = new Lockstep(
                "(in, out) { fifofull<0>(p, q) xrouter(q, r, t) fifo1(r, p) fifo1(t, p) syncdrain(t, in) sync(in, out) }",
                placement);
        cluster.run(1000);
        long bytes = cluster.loggedBytes();
        long steps = cluster.count("steps");
        cluster.run(10_000);
        assertThat(cluster.count("steps")).isGreaterThan(steps + 100);
        assertThat(cluster.loggedBytes() - bytes).as("bytes in 10 s").isLessThan(2 << 20);

        long startMillis = cluster.millis();
        List<Service> services = List.of(cluster.open("in"), cluster.open("out"));
        cluster.run(2000, () -> services.forEach(service -> service.keepOpen(1)));
        assertThat(services.getFirst().longestGapMillis(startMillis)).isLessThan(200);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "in=0 u=1 w=1 v=0 m=0 n=0 out=0", "in=0 u=1 w=1 v=0 m=0 n=0 out=2"})
    void dropsThatRelyOnAFullBufferDoNotKeepItsReaderOut(String placement) {
        Lockstep cluster = new Lockstep(
                "(in, out) { sync(in, u) variable(u, w) sync(w, v) lossy(v, m) fifo1(m, n) sync(n, out) }", placement);
        cluster.open("in").put(Service.item(1));
        Service out = cluster.open("out");
        for (int take = 1; take <= 20; take++) {
            cluster.run(200 + take);
            out.take();
            int wanted = take;
            cluster.runUntil(500, () -> out.completions() == wanted);
        }
    }

    /** Each of the readers asks in turn, and only then does the writer begin. */
    private static void assertRoutedInOrder(Lockstep cluster, List<Service> readers) {
        for (Service reader : readers) {
            reader.take();
            cluster.run(20);
        }
        Service in = cluster.open("in");
        for (int item = 0; item < readers.size(); item++) {
            in.put(Service.item(item));
            cluster.run(50);
            assertThat(readers.get(item).taken).containsExactly(Service.item(item));
        }
    }

    /** Each of the writers puts in turn, and only then does the reader begin. */
    private static void assertServedInOrder(Lockstep cluster, List<Service> writers) {
        for (int item = 0; item < writers.size(); item++) {
            writers.get(item).put(Service.item(item));
            cluster.run(20);
        }
        // A second put waits from when the first was served, so the first writer cannot have two turns in a row.
        writers.getFirst().put(Service.item(3));
        Service out = cluster.open("out");
        for (int take = 0; take < 4; take++) {
            out.take();
            cluster.run(50);
        }
        assertThat(out.taken)
                .containsExactlyElementsOf(
                        LongStream.range(0, 4).mapToObj(Service::item).toList());
    }
}
