package dev.tidelock.sim.cluster;

import static dev.tidelock.sim.cluster.Service.item;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidelock.model.Value;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests are served in the order of their arrival, whatever lies between them. */
class OrderTest {
    private static final String THREE_WRITERS =
            "(here, near, far, out) { sync(here, out) sync(near, out) sync(far, out) }";
    private static final String THREE_PLACES = "here=0 out=0 near=1 far=2";

    @ParameterizedTest
    @ValueSource(strings = {"", "a=0 b=1 hub=2 out=2 alarms=2 go=2"})
    void aPutThatCannotFlowLendsItsAgeToNobody(String placement) {
        for (String gate : List.of("sync(go, alarms)", "syncdrain(go, hub)")) {
            Lockstep cluster = new Lockstep(
                    "(a, b, go, out, alarms) { sync(a, hub) sync(b, hub) sync(hub, out) %s".formatted(gate)
                            + " filter<\"value < 0\">(hub, alarms) }",
                    placement);
            IntStream.range(0, 6)
                    .forEach(number -> cluster.open("go", "go " + number).put(item(0)));
            cluster.run(100);
            cluster.open("a", "stuck").put(item(-1));
            putInTurn(cluster, "b", "b", "a", "a", "b");

            assertThat(takeAll(cluster, 5)).containsExactly(1, 2, 3, 4, 5);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 40})
    void readersBehindNestedRoutersAreServedInTurn(int width) {
        Lockstep cluster = new Lockstep(
                "(in, x[1..%1$d], y[1..%1$d]) { xrouter(in, l, r) xrouter(l, x[1..%1$d]) xrouter(r, y[1..%1$d]) }"
                        .formatted(width),
                "");

        assertThat(servedByAge(cluster, "x[" + width + "]", "x[1]", "y[" + width + "]", "y[1]"))
                .containsExactly(item(0), item(1), item(2), item(3));
    }

    @ParameterizedTest
    @ValueSource(ints = {30, 40, 3000})
    void soAreThoseBehindAChainOfRouters(int routers) {
        assertThat(servedAlongChain(routers, "sync")).containsExactly(item(0), item(1), item(2), item(3));
    }

    @ParameterizedTest
    @ValueSource(ints = {40, 1000})
    void evenWithFiltersBetweenThem(int routers) {
        assertThat(servedAlongChain(routers, "filter<\"value >= 0\">"))
                .containsExactly(item(0), item(1), item(2), item(3));
    }

    @Test
    void soAreAllBehindATreeOfRoutersAgainAndAgain() {
        Lockstep cluster = new Lockstep("""
                (in, x[128..255]) {
                  sync(in, x[1])
                  { xrouter(x[i], l[i], r[i]) transformer<"value">(l[i], x[2*i]) transformer<"value">(r[i], x[2*i+1]) | i : <1..127> }
                }""", "");
        Service writer = cluster.open("in");
        List<Service> readers = new ArrayList<>(Loads.each(128, leaf -> cluster.open("x[" + (127 + leaf) + "]")));
        Random random = new Random(1);
        for (int waiting : List.of(128, 5, 60)) {
            Collections.shuffle(readers, random);
            for (Service reader : readers.subList(0, waiting)) {
                reader.taken.clear();
                reader.take();
                cluster.run(2);
            }
            IntStream.range(0, waiting).forEach(number -> writer.put(item(number)));
            cluster.run(100);

            IntStream.range(0, waiting)
                    .forEach(age -> assertThat(readers.get(age).taken).containsExactly(item(age)));
        }
    }

    @Test
    void aRefusedPutCostsNoReaderItsTurn() {
        Lockstep cluster = new Lockstep("(in, x, y) { filter<\"6 / value > 0\">(in, m) xrouter(m, x, y) }", "");
        List<Service> readers = Stream.of("x", "y").map(cluster::open).toList();
        for (Service reader : readers) {
            reader.take();
            cluster.run(100);
        }
        Service writer = cluster.open("in");
        writer.put(item(0));
        writer.put(item(1));
        cluster.run(100);

        assertThat(readers.getFirst().taken).containsExactly(item(1));
    }

    private static List<Value> servedAlongChain(int routers, String between) {
        Lockstep cluster = new Lockstep("""
                (in, near, x[1..%1$d]) {
                  xrouter(in, near, r[1]) { xrouter(r[i], x[i], s[i]) %3$s(s[i], r[i+1]) | i : <1..%2$d> } sync(r[%1$d], x[%1$d])
                }""".formatted(routers, routers - 1, between), "");
        return servedByAge(cluster, "x[" + routers + "]", "x[" + (routers - 1) + "]", "near", "x[1]");
    }

    /** What readers get that begin to wait at these ports in turn, when as many items are put. */
    private static List<Value> servedByAge(Lockstep cluster, String... ports) {
        List<Service> readers = Stream.of(ports).map(cluster::open).toList();
        for (Service reader : readers) {
            reader.take();
            cluster.run(100);
        }
        Service writer = cluster.open("in");
        IntStream.range(0, ports.length).forEach(number -> writer.put(item(number)));
        cluster.run(100);
        return readers.stream().flatMap(reader -> reader.taken.stream()).toList();
    }

    @Test
    void aWriterDrawsNoItemAwayFromAnOlderReader() {
        Lockstep cluster = new Lockstep("(a, b, x) { xrouter(a, x, l) syncdrain(l, b) }", "");
        Service reader = cluster.open("x");
        reader.take();
        cluster.run(100);
        cluster.open("b").put(item(2));
        cluster.run(100);
        cluster.open("a").put(item(1));
        cluster.run(100);

        assertThat(reader.taken).containsExactly(item(1));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void savedPutsKeepTheirOrderThroughFailovers(int otherShard) throws IOException {
        Lockstep cluster = new Lockstep(
                "(a, b, low, out) { sync(a, high) sync(b, high) prioritymerger(high, low, out) }",
                "a=0 high=0 low=0 out=0 b=" + otherShard);
        // The clients are known to their ports in another order.
        List<String> ports = List.of("a", "b", "a", "a", "b");
        IntStream.of(5, 4, 3, 2, 1).forEach(number -> cluster.open(ports.get(number - 1), "writer " + number));
        putInTurn(cluster, ports.toArray(String[]::new));

        cluster.elect(0);
        cluster.run(1000);
        cluster.open("b", "late").put(item(6));
        cluster.run(100);
        cluster.restart(0);
        cluster.run(1000);

        assertThat(takeAll(cluster, 6)).containsExactly(1, 2, 3, 4, 5, 6);
    }

    /** The root is where most writers meet, so the reader's fragment is the root, a leaf, or between the two. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            sync(old, out) sync(young, out) sync(m, out)            | old=1 young=0 m=0
            sync(old, n) sync(n, out) sync(young, out) sync(m, out) | old=2 n=1 young=0 m=0
            sync(old, m) sync(young, out) sync(m, out)              | old=1 young=0 m=1
            sync(old, m) sync(young, out) sync(m, n) sync(n, out)   | old=1 young=0 m=1 n=2
            sync(old, out) sync(young, m) sync(m, out)              | old=2 young=1 m=1
            """)
    void aNewLeaderPassesNoOlderWriter(String channels, String placement) {
        // With no near partner, a brief take is refused until the others have been heard.
        for (int timeoutMillis : placement.contains("young=0") ? List.of(0, 5000) : List.of(5000)) {
            Lockstep cluster = withIdleWriters(channels, placement);
            cluster.spread(20);
            putInTurn(cluster, "old");
            cluster.run(500);

            cluster.elect(0);
            cluster.open("young").put(item(2));
            Service reader = cluster.open("out");
            cluster.run(2);
            reader.poll(timeoutMillis);
            cluster.run(500);

            assertThat(reader.taken).containsExactly(item(1));
        }
    }

    @Test
    void norAnOlderReaderBehindARouter() {
        Lockstep cluster =
                new Lockstep("(in, old, young) { xrouter(in, o, young) sync(o, old) }", "in=0 o=0 young=0 old=1");
        cluster.spread(80);
        Service older = cluster.open("old");
        older.take();
        cluster.run(500);

        cluster.elect(0);
        cluster.open("young").take();
        cluster.open("in").put(item(1));
        cluster.run(500);

        assertThat(older.taken).containsExactly(item(1));
    }

    @Test
    void aNewLeaderWaitsOnlyBrieflyForAShardThatIsDown() {
        Lockstep cluster = new Lockstep(THREE_WRITERS, THREE_PLACES);
        putInTurn(cluster, "far", "near");
        cluster.host(2).paused = true;

        cluster.elect(0);
        Service reader = cluster.open("out");
        reader.take();
        cluster.run(320);

        assertThat(reader.taken).containsExactly(item(2));
    }

    @ParameterizedTest
    @CsvSource({"1000, 0", "1000, 1", "1600, 0", "1600, 1"})
    void aNewLeaderHasOnlyTheTimeThatItsElectionHasLeft(int vacantMillis, int shard) {
        Lockstep cluster = new Lockstep(THREE_WRITERS, "here=%d out=%1$d near=%d far=2".formatted(shard, 1 - shard));
        cluster.spread(260);
        cluster.run(2000);

        electAfter(cluster, shard, vacantMillis);
        cluster.open("here").put(item(1));
        Service reader = cluster.open("out");
        reader.take();
        cluster.run(1800 - vacantMillis + 10);

        assertThat(reader.taken).containsExactly(item(1));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 900, 1500, 1750, 2500, 10_000})
    void whichIsEnoughToHearOfAnOlderWriter(int vacantMillis) {
        assertThat(firstServedAfter(vacantMillis)).containsExactly(item(1));
    }

    /** Expected to fail, as the known issues say. */
    @Test
    void evenIfTheElectionLeavesNoRoundTrip() {
        List<Value> taken = firstServedAfter(1790);

        assertThatThrownBy(() -> assertThat(taken).containsExactly(item(1))).isInstanceOf(AssertionError.class);
    }

    private static List<Value> firstServedAfter(int vacantMillis) {
        Lockstep cluster = new Lockstep(THREE_WRITERS, THREE_PLACES);
        cluster.spread(80);
        putInTurn(cluster, "far");
        cluster.run(500);

        electAfter(cluster, 0, vacantMillis);
        cluster.open("here").put(item(2));
        Service reader = cluster.open("out");
        reader.take();
        cluster.run(1000);
        return reader.taken;
    }

    private static void electAfter(Lockstep cluster, int shard, int vacantMillis) {
        cluster.elect(shard);
        cluster.host(shard).engine.noteVacancy((cluster.millis() - vacantMillis) * Clock.MILLISECOND);
    }

    @Test
    void aBystandersFailoverLetsNobodyPass() {
        Lockstep cluster = withIdleWriters("sync(old, m) sync(m, out) sync(young, out)", "old=1 m=1 young=0");
        putInTurn(cluster, "old", "young");
        cluster.run(500);

        cluster.elect(4);
        cluster.run(20);

        assertThat(takeAll(cluster, 2)).containsExactly(1, 2);
    }

    @ParameterizedTest
    @CsvSource({"out, 0", "out, 3", "queue, 0"})
    void takesThatComeAtOnceGetTheOldestFirst(String sink, int gapMillis) {
        Lockstep cluster = new Lockstep(
                sink.equals("out")
                        ? THREE_WRITERS
                        : "(here, near, far, out) { sync(here, m) sync(near, m) sync(far, m) fifo<9>(m, out) }",
                sink.equals("out") ? THREE_PLACES : THREE_PLACES + " m=0");
        cluster.spread(0, 2, 20);
        int stock = sink.equals("out") ? 0 : 9;
        IntStream.range(0, stock)
                .forEach(number -> cluster.open("here", "early " + number).put(item(0)));
        putInTurn(cluster, "far", "near", "here", "far", "here", "near", "far");

        Service reader = cluster.open("out");
        for (int take = 0; take < stock + 7; take++) {
            reader.take();
            cluster.run(gapMillis);
        }
        cluster.run(200);

        assertThat(reader.taken.subList(stock, reader.taken.size()))
                .isEqualTo(IntStream.rangeClosed(1, 7).mapToObj(Service::item).toList());
    }

    @Test
    void soDoTheyAfterALossyHasLost() {
        assertThat(servedBesideALossy("other")).containsExactly(item(1), item(2), item(3), item(4));
    }

    @Test
    void soDoTheyIfALossyLosesInSomeOfTheirSteps() {

        assertThat(servedBesideALossy("near")).containsExactly(item(1), item(2), item(3), item(4));
    }

    private static List<Value> servedBesideALossy(String tapped) {
        Lockstep cluster = new Lockstep(
                "(other, near, far, out, tap) { sync(other, out) sync(near, out) sync(far, out) lossy(%s, tap) }"
                        .formatted(tapped),
                "out=0 tap=0 other=1 near=1 far=2");
        cluster.spread(0, 2, 20);
        Service reader = cluster.open("out");
        cluster.open(tapped).put(item(0));
        reader.take();
        cluster.run(100);
        reader.taken.clear();

        putInTurn(cluster, "far", "near", "far", "near");
        IntStream.range(0, 4).forEach(_ -> reader.take());
        cluster.run(200);
        return reader.taken;
    }

    @Test
    void aNearWriterPassesNoOlderOnesThatMeetElsewhere() {
        Lockstep cluster = new Lockstep(
                "(a, b, c, out) { sync(a, m) sync(b, m) sync(m, out) sync(c, out) }", "a=5 b=1 c=2 m=4 out=2");
        putInTurn(cluster, "a", "a", "a", "c", "a", "a", "c");

        assertThat(takeAll(cluster, 7)).containsExactly(1, 2, 3, 4, 5, 6, 7);
    }

    @Test
    void anOlderWriterWhoseVoteIsLateIsPassedOver() {
        Lockstep cluster = new Lockstep(THREE_WRITERS, THREE_PLACES);
        Service reader = cluster.open("out");
        reader.take();
        cluster.open("far").put(item(0));
        putInTurn(cluster, "far", "near", "here");
        cluster.host(2).stalled = true;

        IntStream.range(0, 3).forEach(_ -> reader.take());
        cluster.run(80);
        assertThat(reader.taken).containsExactly(item(0), item(2), item(3));

        cluster.host(2).stalled = false;
        cluster.run(50);
        assertThat(reader.taken).endsWith(item(1));
    }

    @Test
    void aFarWriterThatNeverWaitsSlowsNoOther() {
        Lockstep cluster = new Lockstep(THREE_WRITERS, THREE_PLACES);
        cluster.spread(0, 2, 80);
        Service reader = cluster.open("out");
        Service far = cluster.open("far");
        Service near = cluster.open("near");
        Runnable traffic = () -> {
            reader.keepOpen(100);
            far.keepOpen(4);
            near.keepOpen(1);
        };
        cluster.run(500, traffic);
        long startMillis = cluster.millis();
        cluster.run(1000, traffic);

        assertThat(near.longestGapMillis(startMillis)).isLessThan(15);
    }

    /** Three of them meet at the node {@code m}. */
    private static Lockstep withIdleWriters(String channels, String placement) {
        return new Lockstep(
                "(old, young, x, y, z, out) { sync(x, m) sync(y, m) sync(z, m) %s }".formatted(channels),
                "out=0 x=4 y=5 z=6 " + placement);
    }

    private static void putInTurn(Lockstep cluster, String... ports) {
        for (int number = 1; number <= ports.length; number++) {
            cluster.run(100);
            cluster.open(ports[number - 1], "writer " + number).put(item(number));
        }
        cluster.run(100);
    }

    private static List<Integer> takeAll(Lockstep cluster, int count) {
        Service reader = cluster.open("out");
        for (int take = 0; take < count; take++) {
            reader.take();
            cluster.run(100);
        }
        return reader.taken.stream()
                .map(value -> Integer.valueOf(value.bytes().toStringUtf8()))
                .toList();
    }
}
