package dev.tidelock.replication.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.HashCode;
import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import dev.tidelock.replication.Chunks;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
        store.sweep(Set.of(used), mark, true);

        assertThat(Stream.of(used, unused, again, pinned).filter(new ChunkStore(disk, FOLDER)::renew))
                .containsExactly(used, again, pinned);
    }

    @Test
    void laterChunksAreWrittenOverSweptOnesUntilTheStoreIsAtRest() throws IOException {
        ChunkStore store = new ChunkStore(disk, FOLDER);
        long born = disk.times(pathOf(store.put(CONTENT))).bornMicros();
        for (int length : new int[] {100, 170, 90}) {
            store.sweep(Set.of(), store.mark(), true);
            byte[] content = Arrays.copyOf(CONTENT, length);
            HashCode hash = store.put(content);

            assertThat(disk.times(pathOf(hash)).bornMicros()).isEqualTo(born);
            assertThat(store.read(hash)).isEqualTo(content);
        }
        store.sweep(Set.of(), store.mark(), true);
        store.trimSpares(true);
        store.trimSpares(true);
        assertThat(disk.list(FOLDER)).hasSize(1);
        store.trimSpares(true);
        assertThat(disk.list(FOLDER)).isEmpty();
    }

    @Test
    void noSpareIsKeptWhileSpaceIsShort() throws IOException {
        ChunkStore store = new ChunkStore(disk, FOLDER);
        var _ = store.put(CONTENT);
        store.sweep(Set.of(), store.mark(), false);
        assertThat(disk.list(FOLDER)).isEmpty();

        var _ = store.put(CONTENT);
        store.sweep(Set.of(), store.mark(), true);
        store.trimSpares(false);
        assertThat(disk.list(FOLDER)).isEmpty();
    }

    @Test
    void noNameHasAnotherChunksContentAfterAPowerCutWhicheverCallFailedBefore() throws IOException {
        for (int seed = 0; seed < 1000; seed++) {
            FakeDisk failing = new FakeDisk(seed, 16);
            ChunkStore store = new ChunkStore(failing, FOLDER);
            var _ = save(store);
            int failingCall = seed % 20;
            failing.inject(call -> call.number() == failingCall ? FakeDisk.Fault.ERROR : FakeDisk.Fault.NONE);
            for (int length : new int[] {100, 170}) {
                try {
                    store.sweep(Set.of(), store.mark(), true);
                    var _ = store.put(("" + length).repeat(length / 3).getBytes(UTF_8));
                } catch (IOException _) {
                    // The next round goes on with what is left.
                }
            }
            failing.losePower();

            var _ = new ChunkStore(failing, FOLDER);
            for (Path file : failing.list(FOLDER)) {
                assertThat(file).as("seed %s", seed).isEqualTo(pathOf(ChunkStore.nameOf(failing.readAll(file))));
            }
        }
    }

    @Test
    void aFileThatIsSweptWhileItIsReadUncheckedIsNotWrittenOver() throws IOException {
        ChunkStore store = new ChunkStore(disk, FOLDER);
        HashCode hash = store.put(CONTENT);
        disk.inject(call -> {
            if (call.operation() == FakeDisk.Operation.READ) {
                assertThatNoException().isThrownBy(() -> {
                    store.sweep(Set.of(), store.mark(), true);
                    var _ = store.put(new byte[CONTENT.length]);
                });
            }
            return FakeDisk.Fault.NONE;
        });

        assertThat(store.readUnchecked(hash, List.of(new Chunks.Range(0, CONTENT.length))))
                .containsExactly(CONTENT);
        assertThat(store.renew(hash)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void neitherStoreWritesOverAFileThatTheyShare(boolean sourceSweeps, @TempDir Path folder) throws IOException {
        ChunkStore source = new ChunkStore(Disk.LOCAL, folder.resolve("source"));
        ChunkStore target = new ChunkStore(Disk.LOCAL, folder.resolve("target"));
        HashCode hash = source.put(CONTENT);
        assertThat(target.link(hash, source)).isTrue();
        ChunkStore sweeper = sourceSweeps ? source : target;
        HashCode other = sweeper.put(new byte[1000]);
        sweeper.sweep(Set.of(other), sweeper.mark(), true);
        var _ = sweeper.put(new byte[CONTENT.length]);

        assertThat((sourceSweeps ? target : source).read(hash)).isEqualTo(CONTENT);
    }

    @Test
    void norOverOneThatIsSharedJustAsItIsPutAgain(@TempDir Path folder) throws IOException {
        var afterRename = new AtomicReference<Callable<?>>(() -> false);
        Disk watched = Reflection.newProxy(Disk.class, (_, method, arguments) -> {
            Object result = method.invoke(Disk.LOCAL, arguments);
            if (method.getName().equals("rename")) {
                var _ = afterRename.getAndSet(() -> false).call();
            }
            return result;
        });
        ChunkStore source = new ChunkStore(watched, folder.resolve("source"));
        ChunkStore target = new ChunkStore(Disk.LOCAL, folder.resolve("target"));
        HashCode hash = source.put(CONTENT);
        afterRename.set(() -> target.link(hash, source));
        var _ = source.put(CONTENT);
        source.sweep(Set.of(), source.mark(), true);
        var _ = source.put(new byte[CONTENT.length]);

        assertThat(target.readUnchecked(hash, List.of(new Chunks.Range(0, CONTENT.length))))
                .containsExactly(CONTENT);
    }

    private static Path pathOf(HashCode hash) {
        return FOLDER.resolve(hash.toString());
    }

    private static HashCode save(ChunkStore store) throws IOException {
        HashCode hash = store.put(CONTENT);
        store.sync();
        return hash;
    }
}
