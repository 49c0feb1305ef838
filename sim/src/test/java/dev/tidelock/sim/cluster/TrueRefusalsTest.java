package dev.tidelock.sim.cluster;

import static dev.tidelock.sim.cluster.Service.item;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.engine.Session;
import dev.tidelock.model.Value;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A request with a timeout of 0 is refused only if it has no step, also when its partner is not in sight yet. */
class TrueRefusalsTest {
    private static final String QUEUE = "(in, out) { fifo<2>(in, out) }";
    private static final String APART = "in=0 out=1";

    /** A filter cannot read it within the work of one turn's verdicts. */
    private static final Value COSTLY = Value.json('"' + "x".repeat(700_000) + '"');

    @Test
    void aVerdictOnALaterPutDoesNotRefuseOneWhoseCommitWasLost() {
        Lockstep cluster = new Lockstep(
                "(a, b, x, y) { sync(a, m) sync(b, m) filter<\"value > 0\">(m, x) filter<\"value < 0\">(m, y) }",
                "a=1 b=2 m=0 x=0 y=0");
        Service writer = cluster.open("a");
        cluster.open("x").takeAll(2);
        cluster.run(20);
        cluster.host(0).stalled = true;
        writer.session.put(1, item(1), 0);
        writer.session.put(2, item(-1), 0);
        cluster.run(20);

        cluster.elect(0);
        cluster.open("x").takeAll(2);
        cluster.run(500);

        assertThat(writer.hears()).endsWith("1 completed", "2 refused");
    }

    /** The round falls short at the reader. Until the far writer has let go, its port shows only the put behind the partner. */
    @Test
    void aPutWaitsForThePartnerThatAFailedRoundStillHolds() {
        Lockstep cluster = new Lockstep(
                "(a, b, out) { sync(a, x) sync(b, y) same<\"a == b\">(x, y, m) sync(m, out) }"
                        + " same<test:string>(a?, b?, out!) { #RBA {a, b, out} test(a, b), out = a }",
                "a=1 b=2 x=0 y=0 m=0 out=3");
        cluster.spread(0, 2, 60);
        Service writer = cluster.open("a");
        Service leaver = cluster.open("out", "leaver");
        leaver.take();
        cluster.run(5);
        cluster.open("out").take();
        cluster.open("b").putAll(List.of(item(7), item(8)));
        cluster.run(200);

        writer.session.put(1, item(7), 0);
        cluster.run(1);
        leaver.session.close();
        cluster.run(500);

        assertThat(cluster.count("aborted_rounds")).isPositive();
        assertThat(writer.hears()).containsExactly("1 completed");
    }

    /** Each such round would void a rival's that follows it. */
    @Test
    void noRoundIsBegunInVainBehindARefusalThatMustWait() {
        Lockstep cluster = new Lockstep(
                "(a, b, x, y) { sync(a, m) sync(b, m) filter<\"value < 0\">(m, x) lossy(m, y) }",
                "a=1 b=2 m=0 x=0 y=0");
        cluster.host(0).saveMillis = 10;
        Service writer = cluster.open("a");
        cluster.run(20);
        writer.session.put(1, item(1), Session.NO_TIMEOUT);
        writer.session.put(2, item(-1), 0);
        writer.session.put(3, item(1), Session.NO_TIMEOUT);
        cluster.run(500);

        assertThat(writer.hears()).endsWith("1 completed", "2 refused", "3 completed");
        assertThat(cluster.count("aborted_rounds")).isZero();
    }

    @Test
    void aTakeWaitsForTheItemThatIsCrossingASplitBuffer() {
        Lockstep cluster = new Lockstep(QUEUE, APART);
        cluster.spread(60);
        Service writer = cluster.open("in");
        Service reader = cluster.open("out");
        writer.put(item(1));
        cluster.runUntil(20, () -> writer.completions() == 1);
        reader.session.takeAll(1, 2, 0);
        cluster.run(200);
        assertThat(reader.hears()).containsExactly("1 completed", "2 refused");
    }

    @ParameterizedTest
    @ValueSource(strings = {"in=2 m=1 gate=0 out=0", "in=2 m=0 gate=1 out=1", "in=3 m=2 gate=0 out=1"})
    void alsoIfTheReadingHalfLiesAcrossACut(String placement) {
        Lockstep cluster =
                new Lockstep("(in, gate, out) { fifo<2>(in, m) syncdrain(m, gate) sync(m, out) }", placement);
        cluster.spread(
                cluster.shardOf("in"), requireNonNull(Lockstep.parse(placement).get("m")), 60);
        Service writer = cluster.open("in");
        Service reader = cluster.open("out");
        cluster.open("gate").putAll(items(4));
        for (long seq = 1; seq <= 3; seq++) {
            writer.put(item(seq));
            cluster.run(3);
            assertThat(writer.completions()).isEqualTo(seq);
            reader.session.take(seq, 0);
            cluster.run(250);
        }
        reader.session.take(4, 0);
        cluster.run(250);
        assertThat(reader.hears()).containsExactly("1 completed", "2 completed", "3 completed", "4 refused");
    }

    @Test
    void aPutWaitsForThePlaceThatATakeHasFreed() {
        Lockstep cluster = new Lockstep(QUEUE, APART);
        cluster.spread(60);
        Service writer = cluster.open("in");
        Service reader = cluster.open("out");
        writer.putAll(List.of(item(1), item(2)));
        reader.take();
        cluster.runUntil(200, () -> reader.completions() == 1);
        writer.session.putAll(3, List.of(item(3), item(4)), 0);
        cluster.run(200);
        assertThat(writer.hears()).endsWith("3 completed", "4 refused");
    }

    @Test
    void aNewLeaderRefusesNoPutBeforeItHasHeardOfItsPlaces() {
        Lockstep cluster = new Lockstep(QUEUE, APART);
        cluster.spread(60);
        cluster.elect(0);
        cluster.host(0).machine.missesCopies = false;
        Service writer = cluster.open("in");
        writer.session.put(1, item(1), 0);
        cluster.run(290);
        assertThat(writer.hears()).containsExactly("1 completed");
    }

    /** No item gets round the loop, but one that is not known might, and so seems to rule out the loss. */
    @ParameterizedTest
    @ValueSource(ints = {0, 10, 20, 30, 40, 50, 60, 70})
    void aPutIsJudgedByItsOwnItemWhileAFallenRoundStillHoldsIt(int millisBeforeFailover) {
        Lockstep cluster = new Lockstep("""
                (in, other) {
                  lossy(in, m) filter<"value != 3">(other, m) fifo1(m, m) fifo1(other, m) sync(other, k) sync(m, far)
                  sync(k, x) sync(far, x) transformer<"value + 1">(x, x)
                }""", "x=0 k=0 far=0 m=1 other=1 in=2");
        cluster.spread(20);
        cluster.run(500);
        Service writer = cluster.open("in");
        writer.session.put(1, item(1), 0);
        cluster.run(millisBeforeFailover);
        cluster.elect(1);
        cluster.run(1000);
        assertThat(writer.hears()).endsWith("1 completed");
    }

    @Test
    void aHalfThatIsCutOffStillAnswers() {
        Lockstep cluster = new Lockstep(QUEUE, APART);
        cluster.host(0).paused = true;
        Service reader = cluster.open("out");
        reader.session.take(1, 0);
        cluster.run(1500);
        assertThat(reader.hears()).containsExactly("1 refused");
    }

    @Test
    void workIsNotRefusedWhileItsOutletIsRefilled() {
        LongStream.range(0, 20).mapToObj(SplittableRandom::new).forEach(TrueRefusalsTest::takeJobsOnAnUnevenProcessor);
    }

    private static void takeJobsOnAnUnevenProcessor(SplittableRandom random) {
        Lockstep cluster = new Lockstep(
                "(in, work, result, out, failed) { jobs<\"\", \"1h\", 3, 1000>(in, work, result, out, failed) }", "");
        cluster.open("in").putAll(items(300));
        cluster.run(20);

        Service worker = cluster.open("work");
        worker.session.takeAll(1, 300, 0);
        cluster.run(1000, () -> cluster.hostOf("work").nanosPerReading = random.nextLong(300_000));
        assertThat(worker.hears()).hasSize(300).noneMatch(word -> word.contains("refused"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"in=0 m=0 out=1", "in=1 m=1 out=0", "in=0 m=1 out=1", "in=1 m=0 out=0", "in=2 m=1 out=0"})
    void aPutThatAFilterDropsIsNotRefusedWithTheOneBeforeIt(String placement) {
        Lockstep cluster = new Lockstep("(in, out) { sync(in, m) filter<\"value == 0\">(m, out) }", placement);
        Service writer = cluster.open("in");
        writer.session.putAll(1, items(2), 100 * Clock.MILLISECOND);
        cluster.run(300);
        assertThat(writer.hears()).containsExactly("1 refused", "2 completed");
    }

    @ParameterizedTest
    @ValueSource(strings = {"in=0 x=1 out=1", "in=1 x=0 out=0", "in=0 x=0 out=1"})
    void aLossyRefusesNoPutAsAFarBufferFills(String placement) {
        for (int pause = 0; pause < 25; pause++) {
            Lockstep cluster = new Lockstep("(in, out) { lossy(in, x) delay<\"0s\", 1>(x, out) }", placement);
            cluster.spread(10);
            Service writer = cluster.open("in");
            writer.put(item(1));
            cluster.runUntil(500, () -> writer.completions() == 1);
            cluster.run(pause);
            writer.session.put(2, item(2), 0);
            cluster.run(290);
            assertThat(writer.hears()).containsExactly("1 completed", "2 completed");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"in=1 held=1 kept=1 other=0 out=0", "in=0 held=0 kept=0 other=1 out=1"})
    void takesWaitForTheItemsBehindThoseThatAFarFilterDrops(String placement) {
        Lockstep cluster = new Lockstep(
                "(in, other, out) { fifo<1000>(in, held) filter<\"value % 2 == 0\">(held, kept) sync(kept, out) sync(other, out) }",
                placement);
        cluster.spread(10);
        cluster.open("in").putAll(items(20));
        assertThatTakesComplete(cluster, 10);
    }

    @Test
    void takesWaitForFarPutsThatOffersHadNoRoomFor() {
        Lockstep cluster = new Lockstep(
                "(in, other, out, right) { sync(in, m) sync(other, m) filter<\"value != 0\">(m, out) filter<\"value == 0\">(m, right) }",
                "in=1 other=2 m=0 out=0 right=0");
        cluster.spread(10);
        cluster.open("in", "blocked").put(item(0));
        Service writer = cluster.open("in");
        Value large = Value.json('"' + "x".repeat(450_000) + '"');
        LongStream.range(0, 30).forEach(_ -> writer.put(large));
        assertThatTakesComplete(cluster, 30);
    }

    @Test
    void readersOfABroadcastAreAnsweredWhileItsWriterIsCutOff() {
        Lockstep cluster =
                new Lockstep("(in, a, b, c) { sync(in, m) sync(m, a) sync(m, b) sync(m, c) }", "in=0 m=1 a=1 b=1 c=1");
        List<Service> readers = List.of(cluster.open("a"), cluster.open("b"), cluster.open("c"));
        readers.forEach(reader -> reader.takeAll(3));
        cluster.open("in").putAll(items(3));
        cluster.run(100);
        cluster.host(0).paused = true;
        cluster.run(2000);
        readers.forEach(reader -> reader.session.take(4, 0));
        cluster.run(500);
        readers.forEach(reader -> assertThat(reader.hears()).endsWith("4 refused"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"in=0 m=1 big=1 f=1 out=1", "in=0 m=1 big=2 f=2 out=1"})
    void aTakeWaitsForACrossingItemHoweverCostlyItsOtherPartnerIs(String placement) {
        Lockstep cluster = new Lockstep(
                "(big, in, out) { filter<\"value != 0\">(big, f) fifo<2>(in, m) syncdrain(f, m) sync(m, out) }",
                placement);
        cluster.spread(0, 1, 60);
        cluster.open("big").putAll(List.of(COSTLY, COSTLY));
        cluster.run(200);
        cluster.open("in").put(item(1));
        cluster.run(3);
        Service reader = cluster.open("out");

        reader.session.takeAll(1, 2, 0);
        cluster.run(290);

        assertThat(reader.hears()).containsExactly("1 completed", "2 refused");
    }

    @ParameterizedTest
    @ValueSource(strings = {"fifo1", "fifo<9>", "delay<\"0s\", 9>"})
    void aTakeIsNotRefusedOnceAFarPutIsAcknowledged(String buffer) {
        for (String placement : List.of("a=1 b=1 out=1", "a=1 b=2 out=2", "a=1 b=1 out=2", "a=0 b=0 out=1")) {
            Lockstep cluster = new Lockstep(
                    "(in, x, y, out) { sync(in, m) sync(x, m) sync(m, a) %s(a, b) sync(b, out) sync(y, out) }"
                            .formatted(buffer),
                    "in=0 x=0 m=0 " + placement + " y=" + placement.charAt(placement.length() - 1));
            cluster.spread(0, 1, 60);
            Service writer = cluster.open("in");
            Service reader = cluster.open("out");
            cluster.run(1000);
            writer.put(item(1));
            cluster.runUntil(500, () -> writer.completions() == 1);

            reader.session.takeAll(1, 2, 0);
            cluster.run(1000);

            assertThat(reader.hears()).as(placement).containsExactly("1 completed", "2 refused");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void norWhileAShardBetweenThemHasANewLeader(int shard) {
        for (int pause = 0; pause < 60; pause++) {
            Lockstep cluster = new Lockstep(
                    "(in, out) { variable(in, a) sync(a, b) sync(b, c) sync(c, out) }", "in=0 a=0 b=1 c=2 out=3");
            cluster.spread(10);
            cluster.open("in").put(item(1));
            Service reader = cluster.open("out");
            cluster.run(1100);
            cluster.elect(shard);
            cluster.host(shard).distance = 5;
            cluster.run(pause);

            reader.session.take(1, 0);
            cluster.run(290);

            assertThat(reader.hears()).as("after %d ms", pause).containsExactly("1 completed");
        }
    }

    @Test
    void aCostlyPutHasItsVerdictInARegionThatIsNeverIdle() {
        Lockstep cluster = new Lockstep(
                "(big, none, in, out) { filter<\"value != 0\">(big, f) sync(f, none) sync(f, out) sync(in, out) }", "");
        Service writer = cluster.open("big");
        Service reader = cluster.open("out");
        Service rival = cluster.open("in");
        cluster.hostOf("out").nanosPerReading = 1_000_000;
        Runnable load = () -> {
            rival.keepOpen(2000);
            reader.keepOpen(2000);
        };
        cluster.run(20, load);

        writer.session.put(1, COSTLY, 0);
        cluster.run(100, load);

        assertThat(cluster.count("refusals")).isOne();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "in=0 x=0 gate=1", "in=0 x=1 gate=1", "in=1 x=0 gate=0", "in=1 x=0 gate=2"})
    void aLossyRefusesNoPutWhileItsPartnerLacksARequest(String placement) {
        for (boolean takes : List.of(true, false)) {
            for (int pause : List.of(20, 1000)) {
                Lockstep cluster = new Lockstep(
                        "(in, gate) { lossy(in, x) %s(x, gate) }".formatted(takes ? "sync" : "syncdrain"), placement);
                Service writer = cluster.open("in");
                Service partner = cluster.open("gate");
                LongConsumer ask = takes
                        ? seq -> partner.session.take(seq, Session.NO_TIMEOUT)
                        : seq -> partner.session.put(seq, item(seq), Session.NO_TIMEOUT);
                cluster.run(1500);
                ask.accept(2);
                cluster.run(50);

                writer.session.put(1, item(1), 0);
                cluster.run(pause);
                assertThat(writer.hears()).containsExactly("1 completed");
                ask.accept(1);
                cluster.run(50);
                writer.session.put(2, item(2), 0);

                assertThat(writer.hears()).containsExactly("2 completed");
                assertThat(partner.hears()).containsExactly("1 completed");
            }
        }
    }

    private static void assertThatTakesComplete(Lockstep cluster, int count) {
        cluster.run(1000);
        Service reader = cluster.open("out");
        reader.session.takeAll(1, count, 0);
        cluster.run(3000);
        assertThat(reader.completions()).isEqualTo(count);
    }

    private static List<Value> items(int count) {
        return LongStream.range(0, count).mapToObj(Service::item).toList();
    }

    @ParameterizedTest
    @ValueSource(strings = {"sync", "fifo<2>"})
    void aLowPutIsNotRefusedForAFarHighItemThatHasBeenTaken(String channel) {
        Lockstep cluster = new Lockstep(
                "(hi, a, b, c, d, out) { sync(a, lo) sync(b, lo) sync(c, lo) sync(d, lo) %s(hi, h) prioritymerger(h, lo, out) }"
                        .formatted(channel),
                "a=0 lo=0 b=2 c=3 d=5 hi=4 h=4 out=1");
        cluster.spread(0, 1, 80);
        Service high = cluster.open("hi");
        Service low = cluster.open("a");
        Service reader = cluster.open("out");
        reader.takeAll(1000);
        for (int millis = 0; millis < 45; millis++) {
            cluster.run(1500);
            int taken = reader.completions();
            high.put(item(1));
            cluster.runUntil(500, () -> reader.completions() > taken);
            cluster.run(millis);
            low.poll(0);
        }
        cluster.run(1500);
        assertThat(low.completions()).isEqualTo(45);
    }
}
