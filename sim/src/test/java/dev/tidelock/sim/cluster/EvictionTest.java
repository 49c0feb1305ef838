package dev.tidelock.sim.cluster;

import static dev.tidelock.sim.cluster.Loads.LIMIT;
import static dev.tidelock.sim.cluster.Loads.MEBIBYTE;
import static dev.tidelock.sim.cluster.Loads.completions;
import static dev.tidelock.sim.cluster.Loads.each;
import static dev.tidelock.sim.cluster.Loads.text;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.engine.PartReport;
import dev.tidelock.engine.Session;
import dev.tidelock.model.Value;
import java.io.IOException;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Buffers that together hold several times their shard's memory have all their places. */
class EvictionTest {
    /** Shard 0 is short of memory, and is checked at each tick. */
    private static final class Shard extends SteppedDisk {
        /** One turn may add a record's worth. */
        long mostBytes = LIMIT + 4 * MEBIBYTE;

        Shard(String definition, String placement) {
            super(definition, placement);
            limit();
        }

        void limit() {
            cluster.host(0).engine.admin().limitMemory(LIMIT, 0);
        }

        void restart() throws IOException {
            assertThat(cluster.restart(0)).isLessThan(LIMIT);
            attach();
            limit();
        }

        void until(BooleanSupplier done, Runnable eachTick) {
            for (int tick = 0; !done.getAsBoolean(); tick++) {
                assertThat(tick).isLessThan(10_000);
                run(1, eachTick);
                assertThat(cluster.host(0).engine.admin().space(1).usedBytes()).isLessThan(mostBytes);
            }
        }

        List<Service> open(String port, int count) {
            return each(count, index -> cluster.open(port + "[" + index + "]"));
        }

        /** Gives the items to all the writers in turn, as objects that buffers cannot share. */
        void fill(List<Service> writers, List<Value> items) {
            for (Value item : items) {
                int seq = writers.getFirst().completions() + 1;
                writers.forEach(writer -> writer.session.done(seq - 1));
                // A put that finds no room to wait is rejected.
                Runnable repeat = () -> writers.stream()
                        .filter(writer -> writer.completions() < seq)
                        .forEach(writer -> writer.session.put(seq, new Value(item.bytes(), false), Session.NO_TIMEOUT));
                repeat.run();
                until(() -> completions(writers) >= seq * writers.size(), () -> {
                    if (cluster.millis() % 20 == 0) {
                        cluster.run(5);
                        repeat.run();
                    }
                });
            }
        }

        void drain(List<Service> readers, int items) {
            until(
                    () -> completions(readers) == items * readers.size(),
                    () -> readers.forEach(reader -> reader.keepOpen(4)));
            readers.forEach(reader -> reader.session.done(items));
        }
    }

    @ParameterizedTest
    @CsvSource({"20, 30, 100000", "300, 12, 10000", "50, 2, 1000000"})
    void buffersFillTogetherOutliveARestartAndDrainInOrder(int buffers, int count, int size) throws IOException {
        Shard shard = new Shard(row(buffers, "fifo<1000>(in[i], out[i])"), "");
        List<Value> items = items(count, size);
        shard.fill(shard.open("in", buffers), items);
        shard.restart();

        List<Service> readers = shard.open("out", buffers);
        shard.drain(readers, count);
        assertThat(readers).allMatch(reader -> reader.taken.equals(items));
    }

    @Test
    void smallChunksAreJoinedSoThatTheirListsDoNotFillTheShard() throws IOException {
        Shard shard = new Shard(row(100, "fifo<1000>(in[i], out[i])"), "");
        shard.cluster.host(0).engine.admin().limitMemory(2 * MEBIBYTE, 0);
        List<Value> items = items(100, 4000);
        shard.fill(shard.open("in", 100), items);
        assertThat(shard.cluster.count("chunks_merged")).isGreaterThan(100);
        shard.restart();

        List<Service> readers = shard.open("out", 100);
        shard.drain(readers, items.size());
        assertThat(readers).allMatch(reader -> reader.taken.equals(items));
    }

    @Test
    void largeFirstItemsAreNotReadUntilSomebodyAsks() {
        Shard shard = new Shard(row(50, "fifo1(in[i], out[i])"), "");
        shard.fill(shard.open("in", 50), items(1, MEBIBYTE));
        shard.run(3000);
        long loaded = shard.cluster.count("chunks_loaded");
        shard.run(3000);
        assertThat(shard.cluster.count("chunks_loaded")).isEqualTo(loaded);

        for (Service reader : shard.open("out", 50)) {
            reader.session.take(1, 0);
            shard.run(20);
            assertThat(reader.completions()).isEqualTo(1);
            reader.session.done(1);
        }
    }

    @Test
    void aFirstItemIsReadAgainForAStepThatWaitedForAnOlderReader() throws IOException {
        Shard shard = new Shard("(in, gate, out) { fifo1(in, m) syncdrain(m, gate) sync(m, out) }", "");
        shard.fill(List.of(shard.cluster.open("in")), items(1, MEBIBYTE));
        shard.cluster.open("out", "old").take();
        shard.run(200);
        shard.cluster.open("out", "young").take();
        shard.run(3000);
        shard.restart();

        Service young = shard.cluster.open("out", "young");
        young.take();
        shard.cluster.open("gate").put(Service.item(0));
        shard.run(50);
        shard.cluster.host(0).engine.admin().limitMemory(MEBIBYTE, 0);
        shard.run(50);
        assertThat(young.completions()).isZero();
        shard.run(3000);

        assertThat(young.completions()).isOne();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "syncfifo1(in[i], out[i])",
                "{ fifo1(in[i], m[i]) transformer<\"value\">(m[i], n[i]) fifo1(n[i], out[i]) }"
            })
    void otherHoldersStayWithinTheLimitAndCanAllBeEmptied(String each) {
        Shard shard = new Shard(row(50, each), "");
        List<Service> writers = shard.open("in", 50);
        Runnable repeat = () -> writers.stream()
                .filter(writer -> writer.completions() == 0 && shard.cluster.millis() % 50 == 0)
                .forEach(writer -> writer.session.put(1, text(MEBIBYTE - 100), Session.NO_TIMEOUT));
        long fullMillis = shard.cluster.millis() + 200;
        shard.until(() -> shard.cluster.millis() >= fullMillis, repeat);

        List<Service> readers = shard.open("out", 50);
        readers.forEach(Service::take);
        shard.until(() -> completions(readers) == 50, () -> {
            repeat.run();
            readers.forEach(reader -> reader.session.done(reader.completions()));
        });
    }

    @ParameterizedTest
    @CsvSource({"1, true", "3, true", "3, false"})
    void copiesThatStepsMakeOfOneItemReachEveryReader(int stages, boolean oneByOne) {
        Shard shard = fanOfCopies(stages);
        List<Service> readers = shard.open("out", 60);
        if (oneByOne) {
            readers.reversed().forEach(reader -> shard.drain(List.of(reader), 1));
        }
        shard.drain(readers, 1);
    }

    @Test
    void aReaderThatOnlyPollsGetsItsCopy() {
        Shard shard = fanOfCopies(3);
        Service reader = shard.cluster.open("out[60]");
        shard.run(200);

        reader.poll(0);
        shard.run(100);

        assertThat(reader.completions()).isOne();
    }

    private static Shard fanOfCopies(int stages) {
        Shard shard = new Shard("""
                (in, out[1..60]) { for i = 1..60 {
                  fifo1(in, a[i][0])
                  for k = 1..%1$d { transformer<"[value]">(a[i][k - 1], b[i][k]) fifo1(b[i][k], a[i][k]) }
                  sync(a[i][%1$d], out[i])
                } }""".formatted(stages), "");
        shard.fill(List.of(shard.cluster.open("in")), items(1, 1_000_000));
        return shard;
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "fifo1(in, a[i]) sync(a[i], b[i]) fifo1(b[i], out[i])",
                "fifo1(in, a[i]) transformer<\"[value]\">(a[i], b[i]) fifo1(b[i], out[i])",
                "fifo<9>(in, b[i]) sync(b[i], out[i])"
            })
    void eachReaderOnAFullShardGetsItsCopyFromAnother(String each) {
        String nodes = (each.contains("a[") ? "a[%1$d]=1 " : "") + "b[%1$d]=0 out[%1$d]=0";
        Shard shard = new Shard(
                "(in, out[1..80]) { for i = 1..80 { " + each + " } }",
                IntStream.rangeClosed(1, 80).mapToObj(nodes::formatted).collect(joining(" ", "in=1 ", "")));
        shard.mostBytes += 16 * MEBIBYTE;
        shard.fill(List.of(shard.cluster.open("in")), items(1, 1_000_000));
        shard.run(500);

        shard.open("out", 80).reversed().forEach(reader -> shard.drain(List.of(reader), 1));
        assertThat(shard.cluster.millis()).isLessThan(2000);
    }

    @ParameterizedTest
    @ValueSource(strings = {"in[%1$d]=1 x[%1$d]=0 out[%1$d]=0", "in[%1$d]=0 x[%1$d]=0 out[%1$d]=1"})
    void theLastOfManyReadersGetsItsLargeItemAcrossShards(String each) {
        Shard shard = new Shard(
                row(60, "{ fifo<9>(in[i], x[i]) sync(x[i], out[i]) }"),
                IntStream.rangeClosed(1, 60).mapToObj(each::formatted).collect(joining(" ")));
        // What the writing halves have sent must be taken in.
        shard.mostBytes += 16 * MEBIBYTE;
        shard.fill(shard.open("in", 60), items(1, MEBIBYTE));

        List<Service> readers = shard.open("out", 60);
        shard.drain(List.of(readers.getLast(), readers.getFirst()), 1);
        shard.drain(readers, 1);
    }

    @Test
    void aMergerEmptiesBuffersWhoseFirstItemsDoNotFitTogether() {
        Shard shard = new Shard("(in[1..60], out) { for i = 1..60 fifo1(in[i], m) sync(m, out) }", "");
        shard.fill(shard.open("in", 60), items(1, MEBIBYTE));
        shard.drain(List.of(shard.cluster.open("out")), 60);
    }

    @Test
    void aFullDiskHoldsBackTheBacklogsWriterWhileItsReaderAndOtherQueuesGoOn() {
        Shard shard = new Shard(row(2, "fifo<1000>(in[i], out[i])"), "");
        List<Service> writers = shard.open("in", 2);
        List<Service> readers = shard.open("out", 2);
        shard.fill(writers.subList(0, 1), items(100, 100_000));
        shard.full = true;
        Value item = text(100_000);
        shard.run(1000, () -> writers.getFirst().keepOpen(1, item));
        assertThat(writers.getFirst().completions()).isBetween(130, 220);
        assertThat(shard.cluster.host(0).engine.admin().report().getFirst().ends())
                .filteredOn(end -> end.delay() != null && end.delay().heldBack())
                .extracting(PartReport.EndReport::name)
                .containsExactly("in[1]->out[1]");

        shard.fill(writers.subList(1, 2), items(20, 1000));
        shard.drain(readers.subList(1, 2), 20);
        IntStream.range(0, 60).forEach(_ -> readers.getFirst().take());
        shard.until(
                () -> readers.getFirst().completions() == 60,
                () -> readers.getFirst().session.done(readers.getFirst().completions()));

        shard.full = false;
        shard.until(
                () -> writers.getFirst().completions() > 400,
                () -> writers.getFirst().keepOpen(1, item));
    }

    private static String row(int count, String each) {
        return "(in[1..%1$d], out[1..%1$d]) { for i = 1..%1$d %2$s }".formatted(count, each);
    }

    private static List<Value> items(int count, int size) {
        return IntStream.range(0, count).mapToObj(index -> text(size - index)).toList();
    }
}
