package dev.tidelock.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.engine.Admin;
import dev.tidelock.engine.Explanation;
import dev.tidelock.engine.PartReport;
import dev.tidelock.model.End;
import dev.tidelock.model.Value;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Buffers whose middles are in chunks, on a disk that the tests hold up and break. */
class BacklogTest {
    private static final String QUEUE = "(in, out) { fifo<100000>(in, x) sync(x, out) }";
    private static final String RIVALS =
            "(in, rival, out) { fifo<100000>(in, x) sync(x, y) sync(rival, y) sync(y, out) }";
    private static final List<Value> ITEMS =
            IntStream.range(0, 5000).mapToObj(Service::item).toList();

    private static final class Disk extends SmallChunks {
        Disk(String definition, String placement) {
            super(definition, placement);
        }

        void fill() {
            ITEMS.forEach(cluster.open("in")::put);
            run(300);
        }

        Service takeAll() {
            Service out = cluster.open("out");
            ITEMS.forEach(_ -> out.take());
            return out;
        }

        /** Takes the loose head, while no read is answered. */
        Service takeHead() {
            Service out = cluster.open("out");
            int count = 0;
            for (long bytes = 0; bytes < headBytes(); count++) {
                bytes += Long.BYTES + ITEMS.get(count).heapBytes();
                out.take();
            }
            cluster.run(100);
            assertThat(out.taken).isEqualTo(ITEMS.subList(0, count));
            return out;
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"in=0 x=0 out=0", "in=0 x=1 out=1", "in=0 x=0 out=1", "in=1 x=1 out=0"})
    void aBacklogOutlivesARestartAndDrainsInOrder(String placement) throws IOException {
        Disk disk = new Disk(QUEUE, placement);
        disk.fill();
        assertThat(disk.cluster.count("chunks_sealed")).isGreaterThan(40);
        for (int shard : List.copyOf(disk.cluster.shards())) {
            var _ = disk.cluster.restart(shard);
        }
        disk.attach();
        Service out = disk.takeAll();
        disk.run(2000);

        assertThat(out.taken).isEqualTo(ITEMS);
        assertThat(disk.cluster.count("chunks_loaded")).isGreaterThan(40);
    }

    @Test
    void aBacklogThatNobodyReadsIsNotLoaded() {
        Disk disk = new Disk(QUEUE, "in=0 x=0 out=0");
        disk.fill();
        assertThat(disk.cluster.count("chunks_loaded")).isZero();

        var _ = disk.takeHead();
        disk.run(100);
        assertThat(disk.cluster.count("chunks_loaded")).isBetween(1L, 2L);
    }

    @Test
    void aWritingHalfSealsWhileItsReadingHalfIsAway() {
        Disk disk = new Disk(QUEUE, "in=0 x=1 out=1");
        disk.cluster.host(1).paused = true;
        disk.cluster.elect(0);
        disk.attach();
        disk.fill();
        assertThat(disk.cluster.host(0).count("chunks_sealed")).isGreaterThan(40);

        disk.cluster.host(1).paused = false;
        Service out = disk.takeAll();
        disk.run(3000);
        assertThat(out.taken).isEqualTo(ITEMS);
        assertThat(disk.cluster.host(0).count("chunks_loaded")).isGreaterThan(40);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aChangeDoesNotWaitForAWritingHalfToEmpty(boolean calledOff) {
        Disk disk = new Disk(QUEUE, "in=0 x=1 out=1");
        disk.cluster.host(1).paused = true;
        disk.cluster.elect(0);
        disk.attach();
        disk.fill();
        disk.cluster.host(1).paused = false;
        // No read is answered, so only the loose head crosses.
        disk.cluster.run(500);

        Change change = disk.cluster.change(QUEUE, "in=1 x=2 out=2").through(Change.Step.PAUSE);
        if (calledOff) {
            disk.run(100);
            change.callOff();
        } else {
            change.finish();
        }
        disk.attach();
        Service out = disk.takeAll();
        disk.run(3000);
        assertThat(out.taken).isEqualTo(ITEMS);
    }

    @Test
    void anOperatorSeesTheItemsAndTheCauseBehindAnUnloadedHead() {
        Disk disk = new Disk(QUEUE, "in=0 x=0 out=0");
        disk.fill();
        Service out = disk.takeHead();
        int head = out.taken.size();
        out.take();
        Admin admin = disk.cluster.host(0).engine.admin();
        PartReport part = admin.report().getFirst();
        int region = part.ends().stream()
                .filter(end -> end.name().equals("out"))
                .findAny()
                .orElseThrow()
                .region();
        List<Explanation.Cause> causes = new ArrayList<>();
        List<Value> seen = new ArrayList<>();
        admin.why(part.deployment(), region, 0, End.Kind.TAKE, "out", found -> causes.addAll(found.causes()));
        admin.items(part.deployment(), "in->x", 500, seen::addAll);
        disk.cluster.run(50);
        disk.run(50);

        assertThat(causes).extracting(Explanation.Cause::kind).containsExactly(Explanation.Kind.BUFFER_UNREAD);
        assertThat(seen).isEqualTo(ITEMS.subList(head, head + 500));
    }

    @ParameterizedTest
    @ValueSource(strings = {"in=0 x=0 y=1 rival=1 out=2", "in=1 x=1 y=0 rival=0 out=0"})
    void aCoordinatorElsewhereRefusesNoTakeAtAnUnloadedHead(String placement) {
        Disk disk = new Disk(RIVALS, placement);
        disk.fill();
        Service out = disk.takeHead();
        int head = out.taken.size();
        out.poll(0);
        disk.cluster.run(200);
        disk.run(50);
        assertThat(out.taken).isEqualTo(ITEMS.subList(0, head + 1));
    }

    @Test
    void anItemKeepsItsTurnWhileItIsRead() {
        Disk disk = new Disk(RIVALS, "in=0 x=0 y=0 rival=0 out=0");
        disk.fill();
        Service out = disk.takeHead();
        int head = out.taken.size();
        disk.cluster.open("rival").put(Value.NULL);
        disk.cluster.run(50);
        disk.run(50);
        out.take();
        disk.run(50);
        assertThat(out.taken).isEqualTo(ITEMS.subList(0, head + 1));
    }

    @Test
    void evictionsSpoilNoRoundOfAFarReader() {
        Disk disk = new Disk(RIVALS, "in=0 x=0 y=1 rival=1 out=2");
        disk.fill();
        disk.cluster.spread(40);
        Service out = disk.takeAll();
        Admin admin = disk.cluster.host(0).engine.admin();
        disk.run(2000, () -> admin.limitMemory(disk.cluster.millis() % 50 < 25 ? 4000 : 1 << 30, 0));

        assertThat(out.taken).hasSizeGreaterThan(500).isEqualTo(ITEMS.subList(0, out.taken.size()));
        assertThat(disk.cluster.count("aborted_rounds") + disk.cluster.count("voided_rounds"))
                .isZero();
    }

    @Test
    void chunksGrowWithALongBacklogAndEachIsReadOnce() {
        SmallChunks disk = new SmallChunks(QUEUE, "in=0 x=0 out=0");
        disk.growth = 4;
        List<Value> items = IntStream.range(0, 4000)
                .mapToObj(item -> Value.json("1%0999d".formatted(item)))
                .toList();
        items.forEach(disk.cluster.open("in")::put);
        disk.run(500);
        long chunks = disk.cluster.count("chunks_sealed");
        Service out = disk.cluster.open("out");
        disk.run(3000, () -> out.keepOpen(50));

        assertThat(out.taken).isEqualTo(items);
        assertThat(chunks).isBetween(220L, 270L);
        assertThat(disk.cluster.count("chunks_loaded")).isBetween(chunks, chunks + 4);
    }

    @Test
    void aReaderMayOvertakeASlowWrite() {
        Disk disk = new Disk(QUEUE, "in=0 x=0 out=0");
        ITEMS.forEach(disk.cluster.open("in")::put);
        disk.cluster.run(100);
        assertThat(disk.calls).isNotEmpty();
        Service out = disk.takeAll();
        disk.cluster.run(100);
        disk.run(100);

        assertThat(out.taken).isEqualTo(ITEMS);
        assertThat(disk.cluster.count("chunks_sealed")).isZero();
    }

    @Test
    void failedWritesAndReadsAreTriedAgain() {
        Disk disk = new Disk(QUEUE, "in=0 x=0 out=0");
        disk.failing = true;
        disk.fill();
        assertThat(disk.cluster.count("chunks_sealed")).isZero();
        disk.failing = false;
        disk.run(300);

        disk.failing = true;
        Service out = disk.takeAll();
        disk.run(500);
        assertThat(out.taken).hasSizeBetween(100, 300);
        disk.failing = false;
        disk.run(500);
        assertThat(out.taken).isEqualTo(ITEMS);
    }

    @ParameterizedTest
    @ValueSource(strings = {"in=0 x=0 low=0 out=0", "in=0 x=0 y=1 low=1 out=1", "in=1 x=1 y=0 low=0 out=0"})
    void anUnloadedHeadKeepsItsPriority(String placement) {
        Disk disk =
                new Disk("(in, low, out) { fifo<100000>(in, x) sync(x, y) prioritymerger(y, low, out) }", placement);
        disk.fill();
        Service out = disk.takeAll();
        Service low = disk.cluster.open("low");
        low.put(Value.NULL);
        disk.cluster.run(500);
        assertThat(out.taken).isNotEmpty().hasSizeLessThan(ITEMS.size());
        assertThat(low.completions()).isZero();

        disk.run(3000);
        assertThat(out.taken).isEqualTo(ITEMS);
    }

    @ParameterizedTest
    @CsvSource({"0, in=0 x=0 out=0", "10, in=0 x=0 out=0", "0, in=0 x=0 out=1", "0, in=1 x=1 out=0"})
    void aTakeDoesNotTimeOutAtAnUnloadedHead(int timeoutMillis, String placement) {
        Disk disk = new Disk(QUEUE, placement);
        disk.fill();
        Service out = disk.takeHead();
        int head = out.taken.size();
        out.poll(timeoutMillis);
        disk.cluster.run(200);
        assertThat(out.taken).hasSize(head);

        disk.run(50);
        assertThat(out.refusals()).isZero();
        assertThat(out.taken).isEqualTo(ITEMS.subList(0, head + 1));
    }

    @ParameterizedTest
    @ValueSource(strings = {"in=0 x=0 a=0 b=0 out=0", "in=1 x=1 a=0 b=1 out=0"})
    void anUnloadedHeadDelaysNoRefusalThatItCouldNotPrevent(String placement) {
        Disk disk = new Disk("(in, a, b, out) { fifo<100000>(in, x) sync(x, out) sync(a, out) sync(a, b) }", placement);
        disk.fill();
        Service other = disk.cluster.open("b");
        var _ = disk.takeHead();
        other.poll(0);
        disk.cluster.runUntil(50, () -> other.refusals() == 1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"in=0 x=0 out=1 idle=2", "in=1 x=1 out=0 idle=2"})
    void noTakeTimesOutBecauseItsItemWasBeyondTheOffer(String placement) {
        // The idle writer makes the readers' fragment decide, so it sees the buffer only through offers.
        Lockstep cluster = new Lockstep("(in, idle, out) { fifo<99>(in, x) sync(x, out) sync(idle, out) }", placement);
        Collections.nCopies(12, Value.json("\"%s\"".formatted("x".repeat(1_000_000))))
                .forEach(cluster.open("in")::put);
        List<Service> readers = IntStream.range(0, 12)
                .mapToObj(reader -> cluster.open("out", "reader" + reader))
                .toList();
        cluster.spread(50);
        readers.forEach(reader -> reader.poll(0));
        cluster.run(1000);
        assertThat(readers).allMatch(reader -> reader.completions() == 1);
    }
}
