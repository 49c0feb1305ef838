package dev.tidelock.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.engine.Admin;
import dev.tidelock.engine.Chunk;
import dev.tidelock.engine.Stock;
import dev.tidelock.model.Value;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What lies in snapshots, and what many clients keep, is bounded by the disk too. */
class FullDiskTest {
    private static final String LOG = "(in, out) { log<\"1ms\", 1000>(in, out) }";
    private static final int SUBSCRIBERS = 40;
    private static final int ITEM_BYTES = 100_000;

    private static Value item(int number) {
        return Value.json("{\"id\":\"%d\",\"scan\":\"%s\"}".formatted(number, "x".repeat(ITEM_BYTES)));
    }

    private static long diskBytes(Lockstep cluster, int shard) {
        return cluster.chunksOf(shard).stream().mapToLong(Chunk::itemBytes).sum();
    }

    /** Each takes another number of items, up to five, and says no done. */
    private static List<Service> subscribe(SteppedDisk disk) {
        List<Service> subscribers = new ArrayList<>();
        for (int index = 0; index < SUBSCRIBERS; index++) {
            subscribers.add(disk.cluster.open("out", "s" + index));
            subscribers.getLast().takeAll(1 + index % 5);
        }
        disk.run(20);
        disk.cluster
                .open("in")
                .putAll(IntStream.range(0, 5).mapToObj(FullDiskTest::item).toList());
        disk.run(20);
        return subscribers;
    }

    private static void assertRepeatsGetTheSame(SteppedDisk disk, List<Service> subscribers) {
        for (int index = 0; index < SUBSCRIBERS; index++) {
            Service again = disk.cluster.open("out", "s" + index);
            again.takeAll(1 + index % 5);
            disk.run(30);
            assertThat(again.taken).hasSize(1 + index % 5).isEqualTo(subscribers.get(index).taken);
        }
    }

    @Test
    void anItemThatManyHaveTakenIsSealedOnce() throws IOException {
        SteppedDisk disk = new SteppedDisk(LOG, "") {
            @Override
            public long headBytes() {
                return ITEM_BYTES;
            }
        };
        List<Service> subscribers = subscribe(disk);
        disk.run(1000);

        assertThat(disk.cluster.count("outcome_chunks_sealed")).isGreaterThanOrEqualTo(SUBSCRIBERS);
        assertThat(diskBytes(disk.cluster, 0)).isLessThan(6L * ITEM_BYTES);
        List<Stock> stocks = new ArrayList<>();
        disk.cluster.host(0).engine.admin().count(1, stocks::addAll);
        disk.run(5);
        assertThat(stocks.stream().mapToLong(Stock::diskBytes).sum()).isEqualTo(diskBytes(disk.cluster, 0));
        var _ = disk.cluster.restart(0);
        disk.cluster.sweep();
        disk.attach();
        assertRepeatsGetTheSame(disk, subscribers);
    }

    @Test
    void snapshotsAndMovesHaveItOnceToo() throws IOException {
        SteppedDisk disk = new SteppedDisk(LOG, "");
        List<Service> subscribers = subscribe(disk);
        assertThat(disk.cluster.snapshot(0).size()).isLessThan(6 * ITEM_BYTES);

        Lockstep.Host target = disk.cluster.addShard(1);
        disk.attach();
        disk.cluster.move(1, _ -> {});
        disk.run(200);
        disk.cluster.movePorts(1);
        assertThat(target.receivedBytes).isLessThan(12L * ITEM_BYTES);
        assertRepeatsGetTheSame(disk, subscribers);
    }

    @Test
    void belowLevel4AllClientsTogetherGetTheDiskOfOneBuffer() {
        SmallChunks disk = new SmallChunks(LOG, "");
        disk.cluster.host(0).machine.level = 3;
        disk.cluster.host(0).engine.admin().limitBacklogs(10L * ITEM_BYTES, Map.of());
        List<Service> subscribers = subscribe(disk);
        disk.run(1000);

        assertThat(diskBytes(disk.cluster, 0)).isBetween(10L * ITEM_BYTES, 17L * ITEM_BYTES);
        assertRepeatsGetTheSame(disk, subscribers);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "(in, out) { bag<1000>(in, out) }",
                "(in, remove, ask, out) { pool<\"value.id\", \"true\", 1000>(in, remove, ask, out) }"
            })
    void aRackStopsAtTheDisksAllowanceAndCanBeEmptied(String definition) {
        SteppedDisk disk = new SteppedDisk(definition, "");
        disk.cluster.host(0).engine.admin().limitBacklogs(2 << 20, Map.of());
        Service writer = disk.cluster.open("in");
        for (int number = 0; number < 100; number++) {
            writer.put(item(number));
            disk.run(5);
        }
        assertThat(writer.completions()).isBetween(20, 40);

        disk.cluster.host(0).engine.admin().limitBacklogs(0, Map.of());
        Service reader = disk.cluster.open("out");
        Service asker = definition.contains("ask") ? disk.cluster.open("ask") : reader;
        disk.run(2000, () -> List.of(asker, reader).forEach(each -> each.keepOpen(1)));
        assertThat(reader.taken).hasSize(100);
    }

    @Test
    void theKeysOfATableStopAtAFullDisk() {
        SteppedDisk disk =
                new SteppedDisk("(in, out, unclaimed) { mailbox<\"value.to\", \"1h\", 10>(in, out, unclaimed) }", "");
        disk.cluster.host(0).engine.admin().limitBacklogs(0, Map.of());
        Service writer = disk.cluster.open("in");
        for (int batch = 0; batch < 60; batch++) {
            writer.putAll(IntStream.range(1000 * batch, 1000 * batch + 1000)
                    .mapToObj(name -> Value.json("{\"to\":\"%0200d\"}".formatted(name)))
                    .toList());
            disk.run(10);
        }
        assertThat(writer.completions()).isLessThan(40_000);

        disk.cluster.host(0).engine.admin().limitBacklogs(Long.MAX_VALUE, Map.of());
        disk.run(2000);
        assertThat(writer.completions()).isEqualTo(60_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void shortBuffersTogetherStopGrowingAtAFullDiskAndGoOnOnceTakenFrom(boolean diskIsFreed) {
        SteppedDisk disk = new SteppedDisk(
                "(in[1..100], out[1..100]) { for i = 1..100 { fifo1(in[i], x[i]) fifo1(x[i], out[i]) } }", "");
        Admin admin = disk.cluster.host(0).engine.admin();
        Runnable isFull = () -> admin.limitBacklogs(0, Map.of());
        List<Service> writers = new ArrayList<>();
        for (int index = 1; index <= 100; index++) {
            disk.run(10, isFull);
            writers.add(disk.cluster.open("in[" + index + "]"));
            writers.getLast().put(item(index));
        }
        disk.run(100, isFull);
        assertThat(writers.stream().mapToInt(Service::completions).sum()).isBetween(40, 45);

        if (diskIsFreed) {
            admin.limitBacklogs(Long.MAX_VALUE, Map.of());
            disk.run(100);
        } else {
            IntStream.rangeClosed(1, 100)
                    .forEach(index -> disk.cluster.open("out[" + index + "]").take());
            disk.run(500, isFull);
        }
        assertThat(writers).allMatch(writer -> writer.completions() == 1);
    }
}
