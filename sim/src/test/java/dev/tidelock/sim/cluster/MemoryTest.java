package dev.tidelock.sim.cluster;

import static dev.tidelock.sim.cluster.Loads.LIMIT;
import static dev.tidelock.sim.cluster.Loads.MEBIBYTE;
import static dev.tidelock.sim.cluster.Loads.bytes;
import static dev.tidelock.sim.cluster.Loads.completions;
import static dev.tidelock.sim.cluster.Loads.each;
import static dev.tidelock.sim.cluster.Loads.text;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tidelock.automaton.search.Step;
import dev.tidelock.engine.Admin;
import dev.tidelock.engine.Engine;
import dev.tidelock.engine.Explanation;
import dev.tidelock.engine.FirstItem;
import dev.tidelock.engine.Limits;
import dev.tidelock.engine.PartMemory;
import dev.tidelock.engine.PartReport;
import dev.tidelock.engine.Session;
import dev.tidelock.engine.SpillSpace;
import dev.tidelock.engine.Stock;
import dev.tidelock.model.End;
import dev.tidelock.model.Operation;
import dev.tidelock.model.Part;
import dev.tidelock.model.Value;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Legal uses that would fill a heap, a record or a frame. */
class MemoryTest {
    private static final long HOUR_NANOS = Duration.ofHours(1).toNanos();

    private static final int CEILING_MEBIBYTES = LIMIT / MEBIBYTE;

    @Test
    void smallItemsCountWithTheirObjects() {
        Lockstep cluster = limited("(in, out) { fifo<1000000>(in, out) }", "");
        Service in = cluster.open("in");
        cluster.run(500, () -> {
            in.session.done(in.completions());
            IntStream.range(0, in.completions() < LIMIT / 64 ? 1000 : 0).forEach(_ -> in.put(Service.item(7)));
        });
        assertThat(in.completions()).isBetween(10 * MEBIBYTE / 100, 10 * MEBIBYTE / 64);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "in=0 out=0 a=0 b=1", "in=0 out=0 a=1 b=0"})
    void aBufferThatWasHeldBackWakesWhenAnotherIsEmptied(String placement) {
        Lockstep cluster = limited("(in, out, a, b) { fifo<1000>(in, out) fifo<1000>(a, b) }", placement);
        Service in = fill(cluster, "in", 11);
        Service a = cluster.open("a");
        cluster.run(500, () -> a.keepOpen(1, bytes(100_000)));
        int heldAt = a.completions();
        if (cluster.shardOf("b") == cluster.shardOf("in")) {
            assertThat(heldAt).isBetween(2, 3);
        }

        drain(cluster, "out", in.completions());
        cluster.run(100, () -> a.keepOpen(1, bytes(100)));
        assertThat(a.completions()).isGreaterThan(heldAt + 5);
    }

    @Test
    void aReaderThatWasHeldBackWakesWhenABufferIsEmptied() {
        Lockstep cluster = limited("(in, out, a, b) { fifo<1000>(in, out) sync(a, b) }", "");
        Service in = fill(cluster, "in", 11);
        Service b = cluster.open("b");
        IntStream.range(0, 5).forEach(_ -> b.take());
        Service a = cluster.open("a");
        cluster.run(200, () -> a.keepOpen(1, bytes(MEBIBYTE)));
        assertThat(a.completions()).isBetween(1, 4);

        drain(cluster, "out", in.completions());
        cluster.run(200, () -> a.keepOpen(1, bytes(MEBIBYTE)));
        assertThat(b.completions()).isEqualTo(5);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRetiredPartKeepsItsTakesAndLeavesItsRoomToOthers(boolean failover) {
        Lockstep cluster = limited("(a[1..20], b[1..20]) { for i = 1..20 sync(a[i], b[i]) }", "");
        List<Service> readers = each(20, index -> cluster.open("b[" + index + "]"));
        readers.forEach(Service::take);
        each(20, index -> fill(cluster, "a[" + index + "]", 1));
        assertThat(completions(readers)).isGreaterThan(9);
        Admin admin = cluster.host(0).engine.admin();
        long deployment = admin.report().getFirst().deployment();

        admin.freeze(deployment, true, () -> {});
        cluster.run(50);
        SteppedDisk disk = new SteppedDisk(cluster);
        admin.retire(deployment, () -> {});
        cluster.run(50);
        if (failover) {
            cluster.elect(0);
            disk.attach();
            admin = cluster.host(0).engine.admin();
            admin.limitMemory(LIMIT, 0);
        }
        assertThat(admin.space(deployment).usedBytes()).isGreaterThan(10 * MEBIBYTE);
        disk.run(100);

        assertThat(admin.space(deployment + 1).roomBytes()).isGreaterThan(3L * LIMIT / 2 - 100_000);
        Service repeater = cluster.openClosed("b[1]", Operation.TAKE);
        repeater.take();
        disk.run(20);
        assertThat(repeater.taken).containsExactly(bytes(MEBIBYTE));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theSmallOutcomesOfARetiredPartTakeNoRoomFromOthers(boolean failover) {
        SteppedDisk disk = new SteppedDisk("(in, out) { sync(in, out) }", "");
        Lockstep cluster = disk.cluster;
        Service in = cluster.open("in");
        Service out = cluster.open("out");
        for (int item = 0; item < 5000; item++) {
            in.put(Service.item(item));
            out.take();
        }
        cluster.runUntil(1000, () -> out.completions() == 5000);
        Admin admin = cluster.host(0).engine.admin();
        long deployment = admin.report().getFirst().deployment();
        admin.freeze(deployment, true, () -> {});
        admin.retire(deployment, () -> {});
        cluster.run(50);
        if (failover) {
            cluster.elect(0);
            admin = cluster.host(0).engine.admin();
            disk.attach();
        }
        disk.run(500);

        admin.limitMemory(100_000, 0);
        long roomBytes = admin.space(deployment + 1).roomBytes();

        assertThat(roomBytes).isGreaterThan(140_000);
        Service repeater = cluster.openClosed("out", Operation.TAKE);
        IntStream.range(0, 5000).forEach(_ -> repeater.take());
        disk.run(200);
        assertThat(repeater.taken).hasSize(5000).isEqualTo(out.taken);
    }

    @Test
    void shelvedRowsAreHandedOverOnlyIfTheHeapCanHoldThem() throws IOException {
        Lockstep cluster =
                new Lockstep("(in[1..2], out, late) { join<\"value\", \"1d\", 9000>(in[1..2], out, late) }", "");
        Service writer = cluster.open("in[1]");
        IntStream.range(0, 1000).forEach(key -> writer.put(Value.json("" + key)));
        cluster.runUntil(5000, () -> writer.completions() == 1000);
        Admin admin = cluster.host(0).engine.admin();
        admin.limitMemory(50_000, 0);
        assertThat(admin.space(1).canHandOver(_ -> true)).isTrue();

        cluster.spillSpace = new SpillSpace() {
            @Override
            public long limitBytes() {
                return 4000;
            }

            @Override
            public Supplier<ByteString> spill(ByteString bytes) {
                return () -> bytes;
            }
        };
        cluster.restart(0);
        admin = cluster.host(0).engine.admin();
        admin.limitMemory(50_000, 0);
        assertThat(admin.space(1).canHandOver(_ -> true)).isFalse();
        assertThat(admin.space(1).canHandOver(_ -> false)).isTrue();
        admin.limitMemory(LIMIT, 0);
        assertThat(admin.space(1).canHandOver(_ -> true)).isTrue();
    }

    @Test
    void aPartThatDoesNotFitSleepsWithItsItemsAndCanBeFrozenAndCounted() {
        Lockstep cluster = new Lockstep("(in, out) { fifo<10>(in, out) }", "");
        fill(cluster, "in", 2);
        cluster.partMemory = new PartMemory() {
            @Override
            public boolean admit(Part part, long excessBytes) {
                return false;
            }

            @Override
            public void release(Part part) {}
        };
        cluster.elect(0);
        assertThat(cluster.open("out").hears()).containsExactly("TOO_MANY");

        Admin admin = cluster.host(0).engine.admin();
        assertThat(admin.report().getFirst().whyAsleep()).contains("does not fit the heap");
        long deployment = admin.report().getFirst().deployment();
        assertThat(admin.space(deployment).usedBytes()).isGreaterThanOrEqualTo(2 * MEBIBYTE);
        List<Stock> stocks = new ArrayList<>();
        admin.freeze(deployment, true, () -> admin.count(deployment, stocks::addAll));
        cluster.run(50);
        assertThat(admin.report().getFirst().drained()).isTrue();
        assertThat(stocks).anyMatch(stock -> stock.items() == 2);

        admin.freeze(deployment, false, () -> {});
        cluster.run(50);
        cluster.partMemory = PartMemory.ENDLESS;
        cluster.elect(0);
        drain(cluster, "out", 2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "in=1", "out=1"})
    void cellsStopGrowingAtACeilingAndCanStillBeReadAndMadeSmaller(String elsewhere) {
        String placement = IntStream.rangeClosed(1, 50)
                .mapToObj(index -> "in[%1$d]=%2$d out[%1$d]=%3$d m[%1$d]=0 n[%1$d]=0"
                        .formatted(index, elsewhere.equals("in=1") ? 1 : 0, elsewhere.equals("out=1") ? 1 : 0))
                .collect(joining(" "));
        Lockstep cluster = limited(
                "(in[1..50], out[1..50]) { for i = 1..50 { sync(in[i], m[i]) variable(m[i], n[i]) sync(n[i], out[i]) } }",
                placement);
        List<Service> writers = each(50, index -> cluster.open("in[" + index + "]"));
        writers.forEach(writer -> writer.put(Service.item(0)));
        for (Service writer : writers) {
            writer.put(text(MEBIBYTE));
            cluster.run(20);
        }
        assertThat(completions(writers) - 50).isBetween(10, CEILING_MEBIBYTES);

        Service reader = cluster.open("out[50]");
        reader.take();
        assertThat(reader.hears()).containsExactly("1 completed");
        assertThat(reader.taken).containsExactly(Service.item(0));

        for (Service writer : writers) {
            // Those that found no room to wait were rejected.
            writer.session.put(2, text(MEBIBYTE), Session.NO_TIMEOUT);
            writer.put(Service.item(1));
            cluster.run(20);
            assertThat(writer.hears()).contains("3 completed");
        }
    }

    @Test
    void manyCutRegionsHoldOnlyAFewCopiesInRounds() {
        String placement = IntStream.rangeClosed(1, 50)
                .mapToObj(index -> "a[%1$d]=0 out[%1$d]=1".formatted(index))
                .collect(joining(" ", "in=0 ", ""));
        Lockstep cluster =
                new Lockstep("(in, out[1..50]) { for i = 1..50 { fifo1(in, a[i]) sync(a[i], out[i]) } }", placement);
        List<Service> readers = each(50, index -> cluster.open("out[" + index + "]"));
        readers.forEach(Service::take);
        cluster.run(50);
        cluster.host(1).stalled = true;
        cluster.open("in").put(bytes(MEBIBYTE));
        cluster.run(40);
        assertThat(cluster.count("rounds")).isBetween(1L, 16L);

        cluster.host(1).stalled = false;
        cluster.runUntil(2000, () -> completions(readers) == 50);
    }

    @Test
    void refusalsThatNobodyReleasesStopAtACeilingAndStopNobodyElse() {
        Lockstep cluster = new Lockstep("(in, out) { fifo<10>(in, out) }", "");
        cluster.host(0).engine.admin().limitMemory(LIMIT, 0);
        int polls = 8192;
        List<Service> pollers = each(120, index -> cluster.open("out", "poller-" + index));
        for (Service poller : pollers) {
            IntStream.rangeClosed(1, polls).forEach(seq -> poller.session.take(seq, 0));
            cluster.run(350);
        }
        Service last = pollers.getLast();
        assertThat(cluster.count("refusals")).isBetween(4L * MEBIBYTE / 24, 20L * MEBIBYTE / 24);
        List<String> heard = last.hears();
        assertThat(heard).contains("1 refused", polls + " unknown");

        long refused = heard.stream().filter(news -> news.endsWith("refused")).count();
        last.session.done(refused);
        last.session.take(refused + 1, 0);
        assertThat(last.hears()).containsExactly((refused + 1) + " refused");
        cluster.open("in").put(Service.item(1));
        drain(cluster, "out", 1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"sync", "lossy"})
    void timedTakesAreRejectedOnceTheyFillTheShardButEachReaderMayAskForOne(String channel) {
        Lockstep cluster = new Lockstep("(in, out) { " + channel + "(in, out) }", "");
        cluster.host(0).engine.admin().limitMemory(LIMIT, 0);
        Service greedy = cluster.open("out", "greedy");
        IntStream.rangeClosed(1, 60_000).forEach(seq -> greedy.session.take(seq, HOUR_NANOS));
        assertThat(greedy.hears()).hasSizeBetween(15_000, 35_000).allMatch(news -> news.endsWith("TOO_MANY"));

        Service modest = cluster.open("out", "modest");
        modest.session.take(1, HOUR_NANOS);
        assertThat(modest.hears()).isEmpty();
        greedy.session.close();
        modest.session.take(2, HOUR_NANOS);
        assertThat(modest.hears()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"sync, 1, refused", "lossy, 1, refused", "sync, 2, unknown"})
    void cancelledTakesAreAnsweredAFewAtATimeAndTakeNoRoomMeanwhile(String channel, int firstSeq, String outcome) {
        Lockstep cluster = new Lockstep("(in, out) { " + channel + "(in, out) }", "");
        cluster.host(0).engine.admin().limitMemory(LIMIT, 0);
        Service greedy = cluster.open("out", "greedy");
        IntStream.range(firstSeq, firstSeq + 60_000).forEach(seq -> greedy.session.take(seq, Session.NO_TIMEOUT));
        cluster.run(5);
        cluster.host(0).stalled = true;
        greedy.session.cancel();
        Service other = cluster.open("out", "other");
        IntStream.rangeClosed(1, 1000).forEach(seq -> other.session.take(seq, HOUR_NANOS));
        cluster.run(400);
        assertThat(cluster.count("refusals")).isLessThan(20_000);

        cluster.host(0).stalled = false;
        assertThat(greedy.hears()).hasSize(60_000).allMatch(news -> news.endsWith(outcome));
        assertThat(other.hears()).isEmpty();
    }

    @Test
    void aTakeThatIsAskedForAfterACancelWaitsOn() {
        Lockstep cluster = new Lockstep("(in, out) { sync(in, out) }", "");
        Service out = cluster.open("out");
        IntStream.rangeClosed(1, 2).forEach(_ -> out.take());
        out.session.cancel();
        out.session.take(2, Session.NO_TIMEOUT);
        out.take();
        cluster.run(1000);
        assertThat(out.hears()).containsExactly("1 refused");
        assertThat(fill(cluster, "in", 2).completions()).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aPartThatOutgrowsItsTargetWhileItMovesStays(boolean grows) {
        Lockstep cluster = new Lockstep("(in, out) { fifo<1000>(in, out) }", "");
        Lockstep.Host target = cluster.addShard(1);
        target.engine.admin().limitMemory(4 * MEBIBYTE, 0);
        target.distance = 20;
        List<Boolean> arrived = new ArrayList<>();
        cluster.move(1, arrived::add);
        int items = fill(cluster, "in", grows ? 20 : 2).completions();
        cluster.runUntil(2000, () -> !arrived.isEmpty());
        assertThat(arrived).containsExactly(!grows);
        if (grows) {
            drain(cluster, "out", items);
        }
    }

    @Test
    void aPutThatFillsAGapGetsInBesideAnotherConnectorsHoard() {
        String wire = "(in, out) { sync(in, out) }";
        Lockstep cluster = limited(wire, "");
        Engine engine = cluster.host(0).engine;
        Part part =
                Scenario.placed(Scenario.compile(wire), Map.of()).plan().parts().getFirst();
        engine.admin().install(new Part("hoard", 99, 0, part.fragments(), List.of(), List.of()), List.of(), () -> {});
        cluster.run(5);
        Session hoarder = engine.open("hoard", "in", "hoarder", false, cluster.open("in", "ear"));
        IntStream.rangeClosed(1, 400).forEach(seq -> hoarder.put(seq, bytes(100_000), Session.NO_TIMEOUT));
        Service writer = cluster.open("in");
        IntStream.rangeClosed(2, 100).forEach(seq -> writer.session.put(seq, bytes(10_000), Session.NO_TIMEOUT));

        // As when buffers have borrowed nearly all that the hoard left.
        engine.admin().limitMemory(LIMIT / 100 * 80, 0);
        writer.session.put(1, bytes(10_000), Session.NO_TIMEOUT);

        drain(cluster, "out", 10);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aPutThatAHoardWaitsForGetsInThoughThePoolHasShrunk(int firstSeq) {
        Lockstep cluster = limited("(in, partner) { syncdrain(in, partner) }", "");
        Service writer = cluster.open("in");
        Service partner = cluster.open("partner");
        IntStream.rangeClosed(firstSeq, 400)
                .forEach(seq -> writer.session.put(seq, bytes(100_000), Session.NO_TIMEOUT));
        cluster.host(0).engine.admin().limitMemory(LIMIT / 2, 0);

        writer.session.put(1, bytes(100_000), Session.NO_TIMEOUT);
        cluster.run(100, () -> {
            writer.session.done(writer.completions());
            partner.keepOpen(1, bytes(MEBIBYTE));
        });

        assertThat(partner.completions()).isGreaterThan(20);
    }

    @Test
    void waitingPutsOfManyWritersAreRejectedOnceTheyFillTheShard() {
        Lockstep cluster = new Lockstep("(in, out) { sync(in, out) }", "");
        cluster.host(0).engine.admin().limitMemory(LIMIT, 0);
        List<Service> writers = each(20, index -> cluster.open("in", "writer-" + index));
        writers.forEach(writer -> writer.put(bytes(MEBIBYTE)));
        assertThat(writers.stream().filter(writer -> writer.hears().isEmpty())).hasSize(13);

        drain(cluster, "out", 13);
        writers.getLast().session.put(1, bytes(MEBIBYTE), Session.NO_TIMEOUT);
        assertThat(writers.getLast().hears()).containsExactly("1 completed");
    }

    @Test
    void moreSavedTakesThanFitAreRestoredAsRunsAndStillTimeOut() {
        Lockstep cluster = new Lockstep("(in, out) { lossy(in, out) }", "");
        Service gone = cluster.open("out", "gone");
        IntStream.rangeClosed(1, 60_000).forEach(seq -> gone.session.take(seq, Clock.MILLISECOND * 500));
        cluster.run(10);
        cluster.elect(0);
        cluster.host(0).engine.admin().limitMemory(LIMIT, 0);

        Service other = cluster.open("out", "other");
        IntStream.rangeClosed(1, 1000).forEach(seq -> other.session.take(seq, HOUR_NANOS));
        assertThat(other.hears()).isEmpty();
        assertThat(cluster.count("refusals")).isZero();
        cluster.runUntil(2000, () -> cluster.count("refusals") == 60_000);
    }

    @Test
    void veryManyReadersThatKeepOneItemEachStopAtACeiling() {
        Lockstep cluster = limited("(in, out) { sync(in, out) }", "");
        List<Service> readers = each(60, index -> cluster.open("out", "reader-" + index));
        readers.forEach(Service::take);
        Service in = cluster.open("in");
        cluster.run(500, () -> in.keepOpen(1, bytes(MEBIBYTE)));
        assertThat(in.completions()).isBetween(10, CEILING_MEBIBYTES);

        cluster.run(500, () -> {
            readers.forEach(reader -> reader.session.done(reader.completions()));
            in.keepOpen(1, bytes(MEBIBYTE));
        });
        assertThat(in.completions()).isEqualTo(60);
    }

    @Test
    void clientsAreTurnedAwayOnceTheirLanesFillTheShard() {
        Lockstep cluster = limited("(in, out) { sync(in, out) }", "");
        List<Service> clients = each(30_000, index -> cluster.open("in", "client-" + index));
        assertThat(clients.get(8500).hears()).isEmpty();
        assertThat(clients.getLast().hears()).containsExactly("TOO_MANY");

        clients.subList(0, 5000).forEach(client -> client.session.forget());
        assertThat(cluster.open("in", "late").hears()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"fifo<10>", "syncfifo1"})
    void aValueThatManyShareCountsOnceAlsoAfterARestart(String channel) throws IOException {
        Lockstep cluster =
                limited("(in, out[1..200], a, b) { fifo<10>(a, b) for i = 1..200 " + channel + "(in, out[i]) }", "");
        assertThat(fill(cluster, "in", 1).completions()).isEqualTo(1);
        assertThat(fill(cluster, "a", 3).completions()).isEqualTo(3);

        assertThat(cluster.restart(0)).isLessThan(5 * MEBIBYTE);
        cluster.host(0).engine.admin().limitMemory(LIMIT, 0);
        assertThat(fill(cluster, "a", 9).completions()).isBetween(5, 7);
        drain(cluster, "out[200]", 1);
    }

    @Test
    void aValueThatManySplitBuffersShareDoesNotFloodTheirReadersShard() {
        int count = 100;
        String placement = IntStream.rangeClosed(1, count)
                .mapToObj(index -> "out[" + index + "]=1")
                .collect(joining(" ", "in=0 ", ""));
        Lockstep cluster = limited("(in, out[1..100]) { for i = 1..100 fifo<10>(in, out[i]) }", placement);
        cluster.host(1).engine.admin().limitMemory(LIMIT, 0);
        fill(cluster, "in", 1);
        long arrived = cluster.host(1).engine.admin().report().getFirst().ends().stream()
                .filter(end -> end.kind() == End.Kind.POP)
                .mapToLong(PartReport.EndReport::waiting)
                .sum();
        assertThat(arrived).isBetween(10L, 10L + 12 + 2 * 16);
        assertThat(cluster.largestRecordBytes()).isLessThan(18 * MEBIBYTE);

        List<Service> readers = each(count, index -> cluster.open("out[" + index + "]"));
        cluster.run(2000, () -> readers.forEach(reader -> reader.keepOpen(1)));
        assertThat(readers).allMatch(reader -> reader.completions() == 1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "in=0 out=1", "in=1 out=0"})
    void manyLargeItemsAtOnceMakeSmallRecordsAndFrames(String placement) {
        Lockstep cluster = new Lockstep("(in, out) { sync(in, out) }", placement);
        List<Service> writers = each(50, index -> cluster.open("in", "writer-" + index));
        writers.forEach(writer -> writer.put(bytes(MEBIBYTE)));
        cluster.run(50);
        Service out = cluster.open("out");
        writers.forEach(_ -> out.take());
        cluster.runUntil(1000, () -> out.completions() == writers.size());
        assertThat(cluster.largestRecordBytes()).isLessThan(12 * MEBIBYTE);
        assertThat(cluster.largestFrameBytes()).isLessThan(5 * MEBIBYTE);
    }

    @Test
    void aPutWhoseExpressionsMakeTooMuchInOneStepIsRefused() {
        Lockstep cluster = new Lockstep(
                "(in, out[1..80]) { for i = 1..80 { transformer<\"value\">(in, m[i]) fifo1(m[i], out[i]) } }", "");
        Service in = cluster.open("in");
        in.put(text(1_000_000));
        in.put(text(10_000));
        assertThat(in.hears()).containsExactly("1 refused", "2 completed");
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 20})
    void equalResultsOfOneStepAreOneValue(int count) {
        Lockstep cluster = new Lockstep(
                "(in, out[1..%1$d]) { for i = 1..%1$d transformer<\"value + 'z'\">(in, out[i]) }".formatted(count), "");
        cluster.host(0).engine.admin().limitMemory(20 * MEBIBYTE, 0);
        List<Service> readers = each(count, index -> cluster.open("out[" + index + "]"));
        readers.forEach(Service::take);
        cluster.open("in").put(text(1_000_000));
        cluster.run(50);

        assertThat(completions(readers)).isEqualTo(count);
        Value first = readers.getFirst().taken.getFirst();
        assertThat(readers)
                .allSatisfy(reader -> assertThat(reader.taken.getFirst()).isSameAs(first));
    }

    @Test
    void aStepThatDoesNotFitItsShardRefusesAPutAndLeavesAStoredItemWaiting() {
        String fan = "for i = 1..20 { transformer<\"value + '\" + i + \"'\">(hub, m[i]) fifo1(m[i], out[i]) }";
        Lockstep direct = new Lockstep("(hub, out[1..20]) { " + fan + " }", "");
        Lockstep stored = new Lockstep("(in, out[1..20]) { fifo1(in, hub) " + fan + " }", "");
        List.of(direct, stored)
                .forEach(cluster -> cluster.host(0).engine.admin().limitMemory(20 * MEBIBYTE, 0));
        Service writer = direct.open("hub");
        Service reader = stored.open("out[1]");

        writer.put(text(1_000_000));
        writer.put(text(100_000));
        stored.open("in").put(text(1_000_000));
        reader.take();
        stored.run(50);

        assertThat(writer.hears()).containsExactly("1 refused", "2 completed");
        assertThat(reader.completions()).isZero();
    }

    @Test
    void theWaitForAStepThatIsTooLargeIsReportedAndHasAWayOut() {
        Lockstep cluster = new Lockstep(
                "(in, out[1..20]) { fifo1(in, hub) for i = 1..20 transformer<\"value + '\" + i + \"'\">(hub, out[i]) }",
                "");
        cluster.host(0).engine.admin().limitMemory(20 * MEBIBYTE, 0);
        List<Service> readers = each(20, index -> cluster.open("out[" + index + "]"));
        cluster.open("in").put(text(1_000_000));
        readers.forEach(Service::take);

        assertThat(readers.getFirst().hears()).isEmpty();
        assertThat(new Holders(cluster).blocked()).containsExactly("in->hub");

        assertThat(new Holders(cluster).setFirstAside("in->hub")).isEqualTo(FirstItem.State.SET_ASIDE);
        assertThat(new Holders(cluster).blocked()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aStepThatIsTooLargeIsExplainedAndFiresOnceItFits(boolean shareGrows) {
        Lockstep cluster = new Lockstep(
                "(in, out[1..20]) { fifo1(in, hub) for i = 1..20 transformer<\"value + '\" + i + \"'\">(hub, out[i]) }",
                "");
        Admin admin = cluster.host(0).engine.admin();
        admin.limitMemory(20 * MEBIBYTE, 10 * MEBIBYTE);
        List<Service> readers = each(20, index -> cluster.open("out[" + index + "]"));
        cluster.open("in").put(text(1_000_000));
        readers.forEach(Service::take);
        cluster.run(50);
        int region = admin.report().getFirst().ends().stream()
                .filter(end -> end.name().equals("out[1]"))
                .findFirst()
                .orElseThrow()
                .region();
        List<Explanation> answers = new ArrayList<>();
        admin.why(1, region, 0, End.Kind.TAKE, "out[1]", answers::add);
        cluster.run(50);
        assertThat(completions(readers)).isZero();

        if (shareGrows) {
            admin.limitMemory(100 * MEBIBYTE, 0);
        } else {
            admin.limitMemory(20 * MEBIBYTE, 30 * MEBIBYTE);
        }
        cluster.run(50);

        assertThat(completions(readers)).isEqualTo(20);
        assertThat(answers.getFirst().causes())
                .extracting(Explanation.Cause::name)
                .containsExactly(
                        "its step would move over 10485760 bytes of different values, which is all that its servers' heaps allow");
    }

    @Test
    void largeStepsThatFindNoRoomAreDroppedAndFoundAgain() {
        String ends = "transformer<\"value + '\" + j + \"'\">(in[i], x[i][j]) sync(x[i][j], out[i][j])";
        String remote = IntStream.rangeClosed(1, 8)
                .mapToObj(i -> "in[" + i + "]=0"
                        + IntStream.rangeClosed(1, 7)
                                .mapToObj(j -> " x[%d][%d]=0 out[%d][%d]=1".formatted(i, j, i, j))
                                .collect(joining()))
                .collect(joining(" "));
        Lockstep cluster =
                new Lockstep("(in[1..8], out[1..8][1..7]) { for i = 1..8 for j = 1..7 { " + ends + " } }", remote);
        List.of(0, 1).forEach(shard -> {
            cluster.host(shard).engine.admin().limitMemory(200 * MEBIBYTE, 0);
        });
        List<Service> readers =
                each(56, index -> cluster.open("out[%d][%d]".formatted((index + 6) / 7, index % 7 + 1)));
        List<Service> writers = each(8, index -> cluster.open("in[" + index + "]"));
        readers.forEach(Service::take);
        cluster.run(100);
        List.of(0, 1).forEach(shard -> {
            cluster.host(shard).nanosPerReading = 50_000;
            cluster.host(shard).jobsHeld = true;
        });
        writers.forEach(writer -> writer.put(text(1_000_000)));
        cluster.run(50);
        List.of(0, 1).forEach(shard -> {
            cluster.host(shard).engine.admin().limitMemory(16 * MEBIBYTE, 0);
            cluster.host(shard).stalled = true;
            cluster.host(shard).jobsHeld = false;
        });
        cluster.run(300);
        assertThat(cluster.count("outdated_searches")).isPositive();

        List.of(0, 1).forEach(shard -> {
            cluster.host(shard).engine.admin().limitMemory(200 * MEBIBYTE, 0);
            cluster.host(shard).stalled = false;
        });
        cluster.runUntil(5000, () -> completions(readers) == 56);
        assertThat(completions(writers)).isEqualTo(8);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "variable(a, b)",
                "sync(a, j[1]) sync(a, j[2]) join<\"value\", \"1h\", 9>(j[1..2], b, b)",
                "jobs<\"value\", \"1h\", 1, 9>(a, b, in[1], out[1], out[2])"
            })
    void cellsThatFillAShardLeaveEveryOtherHolderALittle(String neighbour) {
        Lockstep cluster =
                limited("(in[1..9], out[1..9], a, b) { for i = 1..9 variable(in[i], out[i]) " + neighbour + " }", "");
        for (int cell = 2; cell <= 9; cell++) {
            cluster.open("in[" + cell + "]").put(text(MEBIBYTE));
            cluster.run(10);
        }
        cluster.host(0).engine.admin().limitMemory(0, 0);
        cluster.run(20);

        Service writer = cluster.open("a");
        writer.put(Service.item(1));
        assertThat(writer.hears()).containsExactly("1 completed");

        cluster.host(0).engine.admin().limitMemory(10 * MEBIBYTE, 0);
        Service reader = cluster.open("b");
        reader.take();
        assertThat(reader.hears()).containsExactly("1 completed");
    }

    @Test
    void cancelledPutsNeedNoRoomToBeRefused() {
        Lockstep cluster = new Lockstep("(in, out, in2, out2) { sync(in, out) sync(in2, out2) }", "");
        cluster.host(0).engine.admin().limitMemory(4 * MEBIBYTE, 0);
        Service hoarder = cluster.open("in2");
        IntStream.range(0, 50).forEach(_ -> hoarder.put(bytes(100_000)));
        Service writer = cluster.open("in");

        IntStream.rangeClosed(1, 100).forEach(seq -> writer.session.put(seq, bytes(100_000), Session.CANCELLED));
        cluster.run(50);

        assertThat(writer.refusals()).isEqualTo(100);
    }

    @Test
    void aStepThatOnlyPassesItemsOnIsNotBoundByItsShardsMemory() {
        Lockstep cluster = new Lockstep(
                "(a[1..6], b[1..6]) { for i = 1..6 { fifo1(a[i], m[i]) sync(m[i], b[i]) } for i = 2..6 syncdrain(m[1], m[i]) }",
                "");
        cluster.host(0).engine.admin().limitMemory(20 * MEBIBYTE, 0);
        each(6, index -> cluster.open("a[" + index + "]")).forEach(writer -> writer.put(bytes(Limits.VALUE_BYTES)));
        List<Service> readers = each(6, index -> cluster.open("b[" + index + "]"));

        readers.forEach(Service::take);
        cluster.run(50);

        assertThat(completions(readers)).isEqualTo(6);
    }

    @Test
    void theCopiesThatSplitBuffersMakeOfAnItemAreOneValue() {
        int count = Step.MOST_BYTES / Limits.VALUE_BYTES + 2;
        Lockstep cluster = new Lockstep(
                "(in, b[1..N]) { for i = 1..N fifo<10>(in, b[i]) for i = 2..N syncdrain(b[1], b[i]) }"
                        .replace("N", "" + count),
                IntStream.rangeClosed(1, count).mapToObj(" b[%d]=1"::formatted).reduce("in=0", String::concat));
        Value item = bytes(Limits.VALUE_BYTES);
        cluster.open("in").put(item);
        cluster.run(200);
        long loggedBytes = cluster.loggedBytes();
        List<Service> readers = each(count, index -> cluster.open("b[" + index + "]"));

        readers.forEach(Service::take);
        cluster.run(50);

        assertThat(readers).allMatch(reader -> reader.taken.equals(List.of(item)));
        assertThat(cluster.loggedBytes() - loggedBytes).isLessThan(2L * Limits.VALUE_BYTES);
    }

    @Test
    void aStepThatWouldMoveTooMuchRefusesPutsUntilItFits() {
        Lockstep cluster = new Lockstep(
                "(a[1..33], b[1..33]) { for i = 1..33 fifo1(a[i], b[i]) for i = 2..33 syncdrain(a[1], a[i]) }", "");
        List<Service> writers = each(33, index -> cluster.open("a[" + index + "]"));
        IntStream.range(0, 33).forEach(index -> writers.get(index).put(bytes(Limits.VALUE_BYTES - index)));
        List<Service> refused = writers.stream()
                .filter(writer -> writer.hears().equals(List.of("1 refused")))
                .toList();
        assertThat(refused).hasSize(1);
        assertThat(completions(writers)).isZero();

        refused.getFirst().put(bytes(0));
        cluster.run(50);
        assertThat(completions(writers)).isEqualTo(33);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aTimeoutDoesNotKeepAnEndedRequestsCallerAlive(boolean completes) {
        Lockstep cluster = new Lockstep("(in, out) { sync(in, out) }", "");
        if (completes) {
            cluster.open("out").take();
        }
        WeakReference<Service> caller = putAndLeave(cluster, completes);
        cluster.run(50);
        System.gc();
        assertThat(caller.refersTo(null)).isTrue();
        cluster.run(1);
    }

    private static WeakReference<Service> putAndLeave(Lockstep cluster, boolean completes) {
        Service in = cluster.open("in");
        in.session.put(1, Service.item(1), Duration.ofMinutes(10).toNanos());
        assertThat(in.hears()).hasSize(completes ? 1 : 0);
        in.session.close();
        return new WeakReference<>(in);
    }

    private static Lockstep limited(String definition, String placement) {
        Lockstep cluster = new Lockstep(definition, placement);
        cluster.host(0).engine.admin().limitMemory(LIMIT, 0);
        return cluster;
    }

    /** Offers so many items of a mebibyte, as a new client. */
    private static Service fill(Lockstep cluster, String port, int items) {
        Service writer = cluster.open(port, "writer-" + cluster.millis());
        IntStream.rangeClosed(1, items).forEach(seq -> writer.session.put(seq, bytes(MEBIBYTE), Session.NO_TIMEOUT));
        cluster.run(200);
        return writer;
    }

    private static void drain(Lockstep cluster, String port, int items) {
        Service reader = cluster.open(port);
        cluster.run(2000, () -> reader.keepOpen(1));
        assertThat(reader.completions()).isGreaterThanOrEqualTo(items);
    }
}
