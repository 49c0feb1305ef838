package dev.tidelock.replication.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.HashCode;
import com.google.protobuf.ByteString;
import dev.tidelock.replication.Chunks;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChunkStoreTest {
    private static final Path FOLDER = Path.of("/copy/chunks");
    private static final byte[] CONTENT = "an item ".repeat(20).getBytes(UTF_8);

    private final FakeDisk disk = new FakeDisk(1, 16);

    @Test
    void aSyncedChunkOutlivesAPowerCutWhicheverCallFailedBefore() throws IOException {
        for (int seed = 0; seed < 500; seed++) {
            FakeDisk failing = new FakeDisk(seed, 16);
            ChunkStore store = new ChunkStore(failing, FOLDER);
            int failingCall = seed % 10;
            failing.inject(call -> call.number() == failingCall ? FakeDisk.Fault.ERROR : FakeDisk.Fault.NONE);
            HashCode hash;
            try {
                hash = save(store);
            } catch (IOException _) {
                hash = save(store);
            }
            failing.losePower();

            assertThat(new ChunkStore(failing, FOLDER).read(hash)).isEqualTo(CONTENT);
            assertThat(failing.list(FOLDER)).hasSize(1);
        }
    }

    @Test
    void aChunkIsPutAndReadInPiecesOnlyIfItIsWhole(@TempDir Path folder) throws IOException {
        byte[] content = new byte[Chunks.PIECE_BYTES + 10];
        HashCode hash = ChunkStore.nameOf(content);
        var first = new Chunks.Piece(0, ByteString.copyFrom(content, 0, Chunks.PIECE_BYTES));
        var last = new Chunks.Piece(first.end(), ByteString.copyFrom(new byte[10]));
        ChunkStore store = new ChunkStore(Disk.LOCAL, folder);

        assertThatThrownBy(() -> store.putPiece(hash, last)).hasMessageContaining("earlier piece");
        store.putPiece(hash, first);
        assertThatThrownBy(() -> store.putPiece(hash, new Chunks.Piece(first.end(), ByteString.EMPTY)))
                .isInstanceOf(DamagedException.class);
        assertThat(store.renew(hash)).isFalse();
        for (Chunks.Piece piece : List.of(first, first, last, last, first)) {
            store.putPiece(hash, piece);
        }

        assertThat(Disk.LOCAL.list(folder)).hasSize(1);
        assertThat(store.readPiece(hash, 0)).isEqualTo(first);
        assertThat(store.readPiece(hash, first.end())).isEqualTo(last);
        content[0]++;
        Files.write(folder.resolve(hash.toString()), content);
        assertThatThrownBy(() -> store.readPiece(hash, first.end())).isInstanceOf(DamagedException.class);
    }

    @Test
    void aDamagedChunkIsMissingUntilItIsPutAgain() throws IOException {
        ChunkStore store = new ChunkStore(disk, FOLDER);
        HashCode hash = save(store);
        disk.flipBit(FOLDER.resolve(hash.toString()), 70);

        assertThatThrownBy(() -> store.read(hash)).isInstanceOf(DamagedException.class);
        assertThat(store.renew(hash)).isFalse();
        assertThat(store.read(save(store))).isEqualTo(CONTENT);
    }

    @Test
    void aSweepKeepsWhatIsInUseOrPinnedOrWasPutSinceItsMark() throws IOException {
        ChunkStore store = new ChunkStore(disk, FOLDER);
        HashCode used = store.put(new byte[] {1});
        HashCode unused = store.put(new byte[] {2});
        HashCode pinned = store.put(new byte[] {3});
        var _ = store.pin(List.of(pinned));
        store.pin(List.of(unused, pinned)).run();
        var _ = store.put(CONTENT);
        long mark = store.mark();
        HashCode again = store.put(CONTENT);
        store.sweep(Set.of(used), mark);

        assertThat(Stream.of(used, unused, again, pinned).filter(new ChunkStore(disk, FOLDER)::renew))
                .containsExactly(used, again, pinned);
    }

    private static HashCode save(ChunkStore store) throws IOException {
        HashCode hash = store.put(CONTENT);
        store.sync();
        return hash;
    }
}
