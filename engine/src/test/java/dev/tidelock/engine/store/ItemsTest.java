package dev.tidelock.engine.store;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidelock.engine.Chunk;
import dev.tidelock.model.Value;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ItemsTest {
    private final Map<Chunk, List<Value>> files = new HashMap<>();
    private final SplittableRandom random = new SplittableRandom(1);
    private final Items leader = new Items(new Sharing());
    private final Items follower = new Items(new Sharing());
    private final List<Items> both = List.of(leader, follower);
    private final List<Value> expected = new ArrayList<>();

    @Test
    void aChunksBytesNeverChange() throws IOException {
        List<Value> items = List.of(Value.json("17"), Samples.BYTES);
        byte[] file = HexFormat.of().parseHex("01" + "00023137" + "010300ff07");
        assertThat(ChunkFormat.encode(items)).isEqualTo(file);
        assertThat(ChunkFormat.decode(file)).isEqualTo(items);
        assertThatThrownBy(() -> ChunkFormat.decode(new byte[] {2})).hasMessageContaining("format 2");
    }

    @Test
    void aLeaderThatLoadsAndAFollowerThatDoesNotBothMatchAList() {
        for (int step = 0; step < 20_000; step++) {
            change(Value.json(Integer.toString(step)));
            assertThat(contents(follower)).isEqualTo(expected);
            assertThat(leader.describe(0, leader.start(), leader.end()))
                    .containsExactlyElementsOf(follower.describe(0, follower.start(), follower.end()));
            assertThat(leader.bytes()).isEqualTo(follower.bytes());
            for (long index = leader.start(); index < leader.loadedEnd(); index++) {
                assertThat(leader.at(index)).isEqualTo(expected.get((int) (index - leader.start())));
            }
        }
        for (Items items : both) {
            items.restart(-3);
            assertThat(List.of(items.size(), items.bytes(), items.heapBytes())).containsOnly(0L);
        }
    }

    @Test
    void aWeekOfStampsIsThinnedAndStillDatesEveryItemWithinATenth() {
        int seconds = 7 * 24 * 3600;
        for (int second = 0; second < seconds; second += 10) {
            leader.add(Value.NULL);
            leader.stamp(0, 1000L * second);
        }
        assertThat(leader.describe(0, leader.start(), leader.end()))
                .filteredOn(Effect.Stamp.class::isInstance)
                .hasSize(256);
        for (int second = 0; second < seconds; second += 10) {
            long age = seconds - leader.oldestEpochMillis().orElseThrow() / 1000;
            assertThat(age).isBetween((long) seconds - second, (seconds - second) * 11L / 10);
            leader.dropBefore(leader.start() + 1);
        }
        assertThat(leader.oldestEpochMillis()).isEmpty();
    }

    private void change(Value item) {
        switch (random.nextInt(12)) {
            case 0 -> {
                int count = random.nextInt(expected.size() + 1);
                both.forEach(items -> items.dropBefore(items.start() + count));
                expected.subList(0, count).clear();
            }
            case 1, 2 -> {
                if (leader.tailStart() < leader.end()) {
                    long first = random.nextLong(leader.tailStart(), leader.end());
                    Chunk chunk = write(leader.copyOfLoose(first, random.nextLong(first, leader.end()) + 1));
                    both.forEach(items -> items.seal(first, chunk));
                }
            }
            case 3 -> {
                Chunk chunk = write(List.of(Value.NULL, item, Samples.BYTES, Value.NULL));
                both.forEach(items -> items.add(chunk, 1, 2));
                expected.addAll(List.of(item, Samples.BYTES));
            }
            case 4 -> {
                for (Segment segment : leader.segments()) {
                    if (!segment.isLoaded() && random.nextBoolean()) {
                        leader.load(segment, requireNonNull(files.get(segment.chunk())), Long.MAX_VALUE);
                    }
                }
            }
            default -> {
                both.forEach(items -> items.add(item));
                expected.add(item);
            }
        }
    }

    private Chunk write(List<Value> items) {
        Chunk chunk = ChunkFormat.describe(items, ChunkFormat.encode(items));
        files.put(chunk, items);
        return chunk;
    }

    private List<Value> contents(Items items) {
        List<Value> values = new ArrayList<>();
        for (Effect effect : items.describe(0, items.start(), items.end())) {
            if (effect instanceof Effect.AppendChunk(int _, Chunk chunk, int skip, int count)) {
                values.addAll(requireNonNull(files.get(chunk)).subList(skip, skip + count));
            } else {
                values.add(((Effect.Append) effect).value());
            }
        }
        return values;
    }
}
