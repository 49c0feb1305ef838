package dev.tidelock.cluster.shard.chunk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.engine.Chunk;
import dev.tidelock.engine.ChunkIo;
import dev.tidelock.engine.store.ChunkFormat;
import dev.tidelock.model.Value;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ItemReaderTest {
    private final List<Value> items = IntStream.range(0, 100)
            .mapToObj(n -> Value.json("\"" + "x".repeat(3 * n) + "\""))
            .toList();
    private final byte[] intact = ChunkFormat.encode(items);
    private final byte[] onDisk = intact.clone();
    private final Chunk chunk = ChunkFormat.describe(items, intact);
    private int wholeReads;

    @Test
    void aChunkIsReadWholeOnlyTheFirstTimeAndIfAnItemIsDamaged() throws IOException {
        ItemReader reader = new ItemReader(
                (_, ranges) -> ranges.stream()
                        .map(range -> Arrays.copyOfRange(onDisk, range.from(), range.to()))
                        .toList(),
                _ -> {
                    wholeReads++;
                    return intact;
                });
        assertThat(reader.read(places(50))).containsExactly(items.get(50));
        assertThat(reader.read(places(0, 99))).containsExactly(items.getFirst(), items.getLast());
        assertThat(wholeReads).isOne();

        onDisk[onDisk.length - 2]++;
        assertThat(reader.read(places(99))).containsExactly(items.getLast());
        assertThat(wholeReads).isEqualTo(2);
    }

    private List<ChunkIo.Place> places(int... indexes) {
        return IntStream.of(indexes)
                .mapToObj(index -> new ChunkIo.Place(chunk, index))
                .toList();
    }
}
