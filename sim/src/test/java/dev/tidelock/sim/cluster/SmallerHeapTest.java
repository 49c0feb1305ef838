package dev.tidelock.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tidelock.engine.Opening;
import dev.tidelock.engine.PartMemory;
import dev.tidelock.engine.Seek;
import dev.tidelock.engine.SpillSpace;
import dev.tidelock.engine.Stock;
import dev.tidelock.model.Operation;
import dev.tidelock.model.Value;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Queues by key, filters and clients that a larger heap let in. */
class SmallerHeapTest {
    private static final String MAILBOX =
            "(in, out, unclaimed) { mailbox<\"value.to\", \"1h\", 1000>(in, out, unclaimed) }";
    private static final int NAMES = 100;

    private static final SpillSpace TINY = new SpillSpace() {
        @Override
        public long limitBytes() {
            return 4000;
        }

        @Override
        public Supplier<ByteString> spill(ByteString bytes) {
            return () -> bytes;
        }
    };

    private static Value item(int name, int round) {
        return Value.json("{\"to\":\"n%d\",\"round\":\"%0300d\"}".formatted(name, round));
    }

    private static void putRounds(SteppedDisk disk, int from, int to) {
        Service writer = disk.cluster.open("in", "from-" + from);
        for (int round = from; round < to; round++) {
            for (int name = 0; name < NAMES; name++) {
                writer.put(item(name, round));
            }
            disk.run(10);
        }
    }

    private static List<Stock> stocks(SteppedDisk disk) {
        List<Stock> stocks = new ArrayList<>();
        disk.cluster.host(0).engine.admin().count(1, stocks::addAll);
        disk.run(5);
        return stocks;
    }

    private static void restart(SteppedDisk disk, SpillSpace space, PartMemory memory) throws IOException {
        disk.run(100);
        disk.cluster.spillSpace = space;
        disk.cluster.partMemory = memory;
        var _ = disk.cluster.restart(0);
        disk.attach();
    }

    @Test
    void aMailboxSleepsOnShelvesAndIsWholeAfterwards() throws IOException {
        SmallChunks disk = new SmallChunks(MAILBOX, "");
        putRounds(disk, 0, 20);
        restart(disk, SpillSpace.NONE, PartMemory.WITHOUT_EXCESS);
        List<Stock> roomy = stocks(disk);

        restart(disk, TINY, PartMemory.WITHOUT_EXCESS);
        assertThat(disk.cluster.open("out", "n1").hears()).containsExactly("TOO_MANY");
        assertThat(stocks(disk)).isEqualTo(roomy);

        restart(disk, SpillSpace.NONE, PartMemory.WITHOUT_EXCESS);
        assertEachGets(disk, 0, 20);
    }

    @Test
    void aCopyFollowsItsLeaderWithItsQueuesOnShelves() throws IOException {
        SmallChunks disk = new SmallChunks(MAILBOX, "");
        putRounds(disk, 0, 20);
        restart(disk, TINY, PartMemory.ENDLESS);
        putRounds(disk, 20, 60);
        assertEachGets(disk, 0, 15);
        disk.run(100);
        List<Stock> leaders = stocks(disk);

        disk.cluster.elect(0);
        disk.attach();
        assertThat(stocks(disk).getLast().items()).isEqualTo(leaders.getLast().items());
        assertEachGets(disk, 15, 40);
        restart(disk, SpillSpace.NONE, PartMemory.ENDLESS);
        assertEachGets(disk, 40, 60);
    }

    private static void assertEachGets(SteppedDisk disk, int from, int to) {
        for (int name = 0; name < NAMES; name++) {
            int own = name;
            Service reader = disk.cluster.open("out", "n" + name);
            reader.takeAll(to);
            disk.run(60);
            assertThat(reader.taken.subList(from, reader.taken.size()))
                    .isEqualTo(IntStream.range(from, to)
                            .mapToObj(round -> item(own, round))
                            .toList());
        }
    }

    @Test
    void aLogSleepsWithItsFiltersOnShelvesAndKeepsThem() throws IOException {
        SteppedDisk disk = new SteppedDisk("(in, out) { log<\"1h\", 1000>(in, out) }", "");
        for (int name = 0; name < NAMES; name++) {
            String where = "value.to == 'n%d' || value.to == '%s'".formatted(name, "x".repeat(200));
            var seek = new Seek(Seek.Target.OLDEST, 0, where, false);
            var _ = new Service(disk.cluster, "out", "n" + name, new Opening(Opening.Kind.STREAM, true, 0, 0, 0, seek));
        }
        putRounds(disk, 0, 1);

        restart(disk, TINY, PartMemory.WITHOUT_EXCESS);
        assertThat(disk.cluster.open("out", "n1").hears()).containsExactly("TOO_MANY");

        restart(disk, TINY, PartMemory.ENDLESS);
        Service reader = disk.cluster.open("out", "n7");
        reader.takeAll(2);
        disk.run(100);
        assertThat(reader.taken).singleElement().asString().contains("\"n7\"");
    }

    @Test
    void clientsSleepOnShelvesAndKeepTheirOutcomesThroughAnUndeploy() throws IOException {
        SteppedDisk disk = new SteppedDisk("(in, out) { fifo<9000>(in, out) }", "");
        int clients = 1500;
        disk.cluster
                .open("in")
                .putAll(IntStream.range(0, 2 * clients).mapToObj(Service::item).toList());
        takeOnce(disk, clients, 1);
        restart(disk, SpillSpace.NONE, PartMemory.WITHOUT_EXCESS);
        List<Stock> roomy = stocks(disk);

        restart(disk, TINY, PartMemory.WITHOUT_EXCESS);
        assertThat(disk.cluster.open("out", "c1").hears()).containsExactly("TOO_MANY");
        assertThat(stocks(disk)).isEqualTo(roomy);
        disk.cluster.host(0).engine.admin().limitMemory(1 << 20, 0);
        assertThat(disk.cluster.host(0).engine.admin().space(1).canHandOver(_ -> false))
                .isFalse();

        restart(disk, TINY, PartMemory.ENDLESS);
        List<List<Value>> taken = takeOnce(disk, clients, 2);
        assertThat(taken.stream().flatMap(List::stream).distinct()).hasSize(2 * clients);
        disk.cluster.elect(0);
        disk.attach();
        assertThat(takeOnce(disk, clients, 2)).isEqualTo(taken);

        Service last = disk.cluster.open("out");
        disk.cluster.open("in", "late").put(Service.item(-1));
        last.take();
        restart(disk, TINY, PartMemory.WITHOUT_EXCESS);
        disk.cluster.host(0).engine.admin().retire(1, () -> {});
        restart(disk, TINY, PartMemory.WITHOUT_EXCESS);
        Service repeater = disk.cluster.openClosed("out", Operation.TAKE);
        repeater.take();
        disk.run(50);
        assertThat(repeater.taken).containsExactly(Service.item(-1));
    }

    /** Each client asks for its first so many takes, which may be repeats. */
    private static List<List<Value>> takeOnce(SteppedDisk disk, int clients, int count) {
        List<Service> readers = IntStream.range(0, clients)
                .mapToObj(number -> disk.cluster.open("out", "c" + number))
                .toList();
        readers.forEach(reader -> reader.takeAll(count));
        disk.run(100);
        return readers.stream().map(reader -> reader.taken).toList();
    }
}
