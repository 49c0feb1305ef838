package dev.tidelock.sim.cluster;

import static dev.tidelock.sim.cluster.Service.item;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Collections2;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Ends go to the fragment that needs them, and stay at home otherwise. */
class LoansTest {
    /** The two idle writers make the far one's fragment the root. */
    private static final String MERGER =
            "(near, far, i, j, out) { sync(near, out) sync(far, m) sync(i, m) sync(j, m) sync(m, out) }";

    private static final String FAR_ABOVE = "far=0 m=0 near=1 out=1 i=2 j=3";

    /** Here the second merger lies between the root and the reader, and borrows the reader's port for good. */
    private static final String IN_A_ROW = "far=0 m=0 near=5 n=1 out=2 i=3 j=4";

    private static final String TWO_MERGERS =
            MERGER.replace("sync(near, out)", "sync(near, n) sync(n, out)").replace("sync(m, out)", "sync(m, n)");

    /** Each step needs two of the shared writers a, b and c, and one of its own. */
    private static final String RING = """
            (a, b, c, p, q, r) {
              xrouter(a, al, ar) xrouter(b, bl, br) xrouter(c, cl, cr)
              syncdrain(ar, p) syncdrain(bl, p) syncdrain(br, q) syncdrain(cl, q) syncdrain(cr, r) syncdrain(al, r)
            }""";

    private static final List<String> WRITERS = List.of("p", "q", "r", "a", "b", "c");

    @ParameterizedTest
    @CsvSource({
        "1, 4, 10, 12",
        "8, 4, 10, 12",
        "64, 4, 10, 12",
        "1, 0, 0, 0",
        "1, 40, 60, 80",
        "64, 40, 40, 40",
        "1, 2, 80, 80",
        "8, 2, 80, 80"
    })
    void equalPartiesOfARingGetEqualTurns(int window, int firstMillis, int secondMillis, int thirdMillis) {
        for (List<Integer> shards : Collections2.permutations(List.of(0, 1, 2))) {
            Lockstep cluster = ring(shards, firstMillis, secondMillis, thirdMillis);
            List<Service> writers = WRITERS.stream().map(cluster::open).toList();

            cluster.run(2000 + 250L * thirdMillis, () -> writers.forEach(writer -> writer.keepOpen(window)));

            assertEqual(writers.stream().limit(3).map(Service::completions).toList(), shards);
        }
    }

    /** Even delays keep all clients in step, which hides the gaps between waits. */
    @ParameterizedTest
    @ValueSource(ints = {1, 8})
    void soDoTheyIfLogsAndClientsAreUneven(int clients) {
        for (List<Integer> shards : Collections2.permutations(List.of(0, 1, 2))) {
            Lockstep cluster = ring(shards, 2, 80, 80);
            SplittableRandom random = new SplittableRandom(1);
            List<List<Service>> writers = WRITERS.stream()
                    .map(port -> IntStream.range(0, clients)
                            .mapToObj(client -> cluster.open(port, port + client))
                            .toList())
                    .toList();
            Runnable traffic = () -> {
                shards.forEach(shard ->
                        cluster.host(shard).saveMillis = (shard.equals(shards.getLast()) ? 80 : 2) + random.nextInt(6));
                writers.stream()
                        .flatMap(List::stream)
                        .filter(_ -> random.nextInt(4) == 0)
                        .forEach(writer -> writer.keepOpen(1));
            };

            cluster.run(5000, traffic);
            List<Integer> before = writers.stream().map(LoansTest::completions).toList();
            cluster.run(15_000, traffic);

            assertEqual(
                    IntStream.range(0, 3)
                            .mapToObj(step -> completions(writers.get(step)) - before.get(step))
                            .toList(),
                    shards);
        }
    }

    private static Lockstep ring(List<Integer> shards, int... roundTripsMillis) {
        Lockstep cluster = new Lockstep(RING, "a=%1$d p=%1$d b=%2$d q=%2$d c=%3$d r=%3$d".formatted(shards.toArray()));
        IntStream.range(0, 3)
                .forEach(site -> cluster.spread(shards.get(site), shards.get((site + 1) % 3), roundTripsMillis[site]));
        return cluster;
    }

    private static int completions(List<Service> clients) {
        return clients.stream().mapToInt(Service::completions).sum();
    }

    private static void assertEqual(List<Integer> turns, List<Integer> shards) {
        assertThat((double) Collections.min(turns))
                .as("%s on %s", turns, shards)
                .isGreaterThan(Math.max(3, 0.7 * Collections.max(turns)));
    }

    @Test
    void endsThatNoLowerFragmentCanUseAreLentOnce() {
        Lockstep cluster = new Lockstep(
                "(a, b, x, y) { filter<\"value > 0\">(a, k) filter<\"value <= 0\">(a, k) transformer<\"value + 1\">(k, m)"
                        + " sync(b, n) syncdrain(m, n) sync(m, x) lossy(n, y) }",
                "a=0 k=0 b=1 m=2 n=2 x=3 y=0");
        List<Service> clients = Stream.of("a", "b", "x").map(cluster::open).toList();
        long before = negotiations(cluster);

        cluster.run(1000, () -> clients.forEach(client -> client.keepOpen(8)));

        assertThat(clients).allMatch(client -> client.completions() > 500);
        assertThat(negotiations(cluster)).isEqualTo(before);
    }

    @Test
    void aTakeThatComesLateGoesToTheOlderFarWriter() {
        Lockstep cluster = new Lockstep(MERGER, FAR_ABOVE);
        Service reader = cluster.open("out");
        cluster.spread(80);
        cluster.open("far").put(item(1));
        cluster.run(50);
        cluster.open("near").put(item(2));

        reader.take();
        cluster.run(200);

        assertThat(reader.taken).containsExactly(item(1));
    }

    @Test
    void aHolderThatHasLostItsLoanPassesNoOlderWriter() {
        Lockstep cluster = new Lockstep(TWO_MERGERS, IN_A_ROW);
        Service reader = cluster.open("out");
        reader.take();
        cluster.spread(80);
        cluster.run(200);

        cluster.open("far").put(item(1));
        cluster.run(30);
        cluster.open("near").put(item(2));
        cluster.run(1000);

        assertThat(reader.taken).containsExactly(item(1));
    }

    @Test
    void norDoesItsVerdictCount() {
        Lockstep cluster = new Lockstep(TWO_MERGERS, IN_A_ROW);
        Service reader = cluster.open("out");
        cluster.spread(80);

        cluster.open("far").put(item(1));
        cluster.run(60);
        reader.poll(0);
        cluster.run(1000);

        assertThat(reader.taken).containsExactly(item(1));
    }

    /** Only there does a holder below the root give verdicts. The first step brings the port to it. */
    @ParameterizedTest
    @ValueSource(ints = {0, 40, 80})
    void notEvenBehindALossy(int afterMillis) {
        Lockstep cluster = new Lockstep(TWO_MERGERS.replace("sync(n, out)", "lossy(n, out)"), IN_A_ROW);
        Service reader = cluster.open("out");
        cluster.spread(80);
        reader.take();
        cluster.run(500);
        cluster.open("near").put(item(1));
        cluster.run(1000);

        cluster.open("far").put(item(2));
        cluster.run(afterMillis);
        reader.poll(0);
        cluster.run(1500);

        assertThat(reader.taken).containsExactly(item(1), item(2));
    }

    @Test
    void nearStepsAreQuickAgainOnceTheFarRivalIsServed() {
        Lockstep cluster = new Lockstep(MERGER, FAR_ABOVE);
        Service reader = cluster.open("out");
        cluster.spread(80);
        reader.keepOpen(10);
        cluster.open("far").put(item(1));
        cluster.runUntil(1000, () -> reader.completions() == 1);
        cluster.run(120);

        cluster.open("near").put(item(2));
        cluster.run(3);

        assertThat(reader.taken).containsExactly(item(1), item(2));
    }

    @Test
    void itemsThatCannotReachAWatcherNeverWaitForIt() {
        Lockstep cluster = new Lockstep(
                "(in, near, other, far) { filter<\"value == 0\">(in, near) filter<\"value == 1\">(in, f) sync(f, far) sync(other, far) }",
                "far=0 other=2 in=1 near=1 f=1");
        List<Service> near = Stream.of("in", "near").map(cluster::open).toList();
        cluster.open("far").take();
        cluster.spread(80);

        cluster.run(300, () -> near.forEach(client -> client.keepOpen(1)));

        assertThat(cluster.count("watches")).isPositive();
        assertThat(near).allMatch(client -> client.completions() > 100);
    }

    @Test
    void aBadPutIsRefusedThoughItsFarReaderOnlyPolls() {
        Lockstep cluster = new Lockstep(
                "(in, i, j, out) { transformer<\"6 / value\">(in, m) sync(i, m) sync(j, m) sync(m, out) }",
                "in=0 m=0 out=1 i=2 j=3");
        Service reader = cluster.open("out");
        Service writer = cluster.open("in");
        cluster.spread(40);
        writer.put(item(0));
        cluster.run(6 * 40, () -> reader.poll(0));

        assertThat(writer.refusals()).isOne();
    }

    @Test
    void putsGetTheLastPlacesThatAStalledReaderLeft() {
        Lockstep cluster = new Lockstep("(a, b, out) { sync(a, m) sync(b, m) fifo<128>(m, out) }", "a=0 b=1 m=2 out=3");
        Service writer = cluster.open("a");
        Service reader = cluster.open("out");
        cluster.spread(10);
        writer.keepOpen(200);
        cluster.run(500);
        reader.keepOpen(10);
        cluster.runUntil(100, () -> writer.completions() == 138);
        reader.take();
        cluster.run(7 * 10);

        assertThat(writer.completions()).isEqualTo(139);
    }

    /** Such a step relies on every end of its region. */
    @Test
    void opposedPrioritiesFireBesideAFarLossyWhoseReaderWaits() {
        Lockstep cluster = new Lockstep(
                "(a, b, x, y) { prioritymerger(a, b, m) prioritymerger(b, a, x) filter<\"value > 0\">(m, n) lossy(n, y) }",
                "a=0 b=0 m=0 n=0 x=0 y=1");
        cluster.open("y").take();
        Stream.of("a", "b").forEach(port -> cluster.open(port).put(item(0)));
        cluster.run(100);
        Service reader = cluster.open("x");
        reader.take();
        cluster.run(100);

        assertThat(reader.completions()).isOne();
        assertThat(cluster.count("aborted_rounds")).isZero();
    }

    private static long negotiations(Lockstep cluster) {
        return Stream.of("asks", "watches", "loans", "waits")
                .mapToLong(cluster::count)
                .sum();
    }
}
