package dev.tidelock.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.engine.Admin;
import dev.tidelock.engine.Chunk;
import dev.tidelock.engine.Stock;
import dev.tidelock.model.Operation;
import dev.tidelock.model.Value;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Clients that do not say done, whose outcomes go to chunks or refer to those of a backlog. */
class SealedOutcomesTest {
    private static final String WIRE = "(in, out) { sync(in, out) }";
    private static final String QUEUE = "(in, out) { fifo<100000>(in, out) }";
    private static final List<Value> ITEMS = IntStream.range(0, 1000)
            .mapToObj(number -> Value.json("\"%0500d\"".formatted(number)))
            .toList();

    @ParameterizedTest
    @ValueSource(strings = {WIRE, QUEUE})
    void repeatsGetTheirOutcomesInOrderAfterARestartAndFailedReads(String definition) throws IOException {
        SmallChunks disk = hoard(definition);
        assertThat(disk.cluster.snapshot(0).size()).isLessThan(60_000);
        var _ = disk.cluster.restart(0);
        disk.attach();
        disk.failing = true;
        Service out = takeAll(disk.cluster.open("out"));
        out.session.take(ITEMS.size() + 1L, 0);
        disk.run(300);
        assertThat(out.hears()).containsExactly("opened at 1001 after done 0");

        disk.failing = false;
        disk.run(300);
        assertThat(out.taken).isEqualTo(ITEMS);
        assertThat(out.hears()).endsWith("1000 completed", "1001 refused");
    }

    @Test
    void aSealedPutStillTellsARepeatFromAConflict() {
        SmallChunks disk = hoard(WIRE);
        Service in = disk.cluster.open("in");
        in.session.done(1);
        List.of(ITEMS.get(0), ITEMS.get(1), Value.NULL).forEach(in::put);
        assertThat(in.hears()).endsWith("1 GONE");
        disk.run(50);
        assertThat(in.hears()).containsExactly("2 completed", "3 CONFLICT");
    }

    @ParameterizedTest
    @ValueSource(strings = {WIRE, QUEUE})
    void aDoneWithinAChunkLeavesTheRestCountedAndKeptThroughAnUndeploy(String definition) throws IOException {
        SmallChunks disk = hoard(definition);
        disk.cluster.open("out").session.done(333);
        Admin admin = disk.cluster.host(0).engine.admin();
        long deployment = admin.report().getFirst().deployment();
        List<Stock> stocks = new ArrayList<>();
        admin.freeze(deployment, true, () -> {});
        admin.count(deployment, stocks::addAll);
        admin.retire(deployment, () -> {});
        disk.run(200);
        assertThat(stocks.stream().mapToLong(Stock::items).sum()).isEqualTo(667);

        var _ = disk.cluster.restart(0);
        disk.cluster.sweep();
        disk.attach();
        Service out = takeAll(disk.cluster.openClosed("out", Operation.TAKE));
        disk.run(200);
        assertThat(out.taken).isEqualTo(ITEMS.subList(333, 1000));
    }

    @Test
    void aClientThatIsBehindHasNothingReadForIt() {
        SmallChunks disk = hoard(WIRE);
        Service out = takeAll(disk.cluster.open("out"));
        out.congested = true;
        disk.run(200);
        assertThat(out.taken).isEmpty();
        out.congested = false;
        disk.run(200);
        assertThat(out.taken).isEqualTo(ITEMS);
    }

    @Test
    void aDrainLogsNoItemAgainAndSealsNothingWhileItsReaderSaysDone() {
        SmallChunks disk = new SmallChunks(QUEUE, "in=0 out=0");
        ITEMS.forEach(disk.cluster.open("in")::put);
        disk.run(500);
        long loggedBytes = disk.cluster.loggedBytes();
        long sealed = disk.cluster.count("outcome_chunks_sealed");
        Service out = disk.cluster.open("out");
        for (int tick = 0; tick < 1000; tick++) {
            out.keepOpen(100);
            disk.run(1);
        }
        assertThat(out.taken).isEqualTo(ITEMS);
        assertThat(disk.cluster.loggedBytes() - loggedBytes).isLessThan(loggedBytes / 8);
        assertThat(disk.cluster.count("outcome_chunks_sealed")).isEqualTo(sealed);
    }

    @Test
    void repeatsFromMergedBacklogsDoNotReadAChunkEach() {
        var reads = new AtomicInteger();
        SmallChunks disk =
                new SmallChunks(
                        "(a, b, c, out) { fifo<1000>(a, x) fifo<1000>(b, x) fifo<1000>(c, x) sync(x, out) }",
                        "a=0 b=0 c=0 x=0 out=0") {
                    @Override
                    public void read(Chunk chunk, Consumer<List<Value>> loaded, Runnable failed) {
                        reads.incrementAndGet();
                        super.read(chunk, loaded, failed);
                    }
                };
        List<Service> writers = Stream.of("a", "b", "c").map(disk.cluster::open).toList();
        for (Value item : ITEMS) {
            writers.forEach(writer -> writer.put(Value.json("[%d,%s]".formatted(writers.indexOf(writer), item))));
        }
        disk.run(500);
        Service first = takeAll(disk.cluster.open("out"));
        disk.run(1000);

        reads.set(0);
        Service again = takeAll(disk.cluster.open("out"));
        disk.run(2000);
        assertThat(again.taken).hasSameSizeAs(ITEMS).isEqualTo(first.taken);
        assertThat(reads).hasValueLessThan(ITEMS.size() / 2);
    }

    private static SmallChunks hoard(String definition) {
        SmallChunks disk = new SmallChunks(definition, "in=0 out=0");
        ITEMS.forEach(disk.cluster.open("in")::put);
        disk.run(100);
        Service out = takeAll(disk.cluster.open("out"));
        disk.run(1000);
        assertThat(out.taken).isEqualTo(ITEMS);
        assertThat(disk.cluster.count("outcome_chunks_sealed")).isGreaterThan(50);
        disk.cluster.sweep();
        return disk;
    }

    private static Service takeAll(Service out) {
        ITEMS.forEach(_ -> out.take());
        return out;
    }
}
