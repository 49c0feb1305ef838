package dev.tidelock.cluster.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidelock.engine.Chunk;
import dev.tidelock.engine.store.ChunkFormat;
import dev.tidelock.model.Value;
import dev.tidelock.replication.storage.ChunkStore;
import dev.tidelock.replication.storage.Disk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CopyChunksTest {
    private static final List<Value> ITEMS = List.of(Value.json("1"), Value.json("\"two\""));
    private static final Chunk CHUNK = ChunkFormat.describe(ITEMS, ChunkFormat.encode(ITEMS));

    private final List<Runnable> work = new ArrayList<>();

    @Test
    void aChunkThatNoWorkerHasWrittenIsReadableAndASnapshotSavesIt(@TempDir Path folder) throws IOException {
        CopyChunks chunks = open(folder);
        chunks.save(CHUNK, ITEMS);
        assertThat(folder).isEmptyDirectory();
        assertThat(read(chunks)).containsExactly(ITEMS);

        chunks.sync(Set.of(CHUNK));
        assertThat(read(open(folder))).containsExactly(ITEMS);
    }

    @Test
    void aMissingChunkFailsReadsAndSnapshots(@TempDir Path folder) throws IOException {
        CopyChunks chunks = open(folder);
        assertThat(read(chunks)).containsExactly("failed");
        assertThatThrownBy(() -> chunks.sync(Set.of(CHUNK)))
                .hasMessageContaining(CHUNK.hash().toString());
    }

    private CopyChunks open(Path folder) throws IOException {
        return new CopyChunks(new ChunkStore(Disk.LOCAL, folder), work::add);
    }

    private List<Object> read(CopyChunks chunks) {
        List<Object> answers = new ArrayList<>();
        chunks.forEngine(Runnable::run, () -> 1).read(CHUNK, answers::add, () -> answers.add("failed"));
        work.removeLast().run();
        return answers;
    }
}
