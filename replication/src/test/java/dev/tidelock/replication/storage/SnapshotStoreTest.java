package dev.tidelock.replication.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** The reuse of files. {@link StorageFaultsTest} has it meet failures and power cuts. */
class SnapshotStoreTest {
    private static final Path FOLDER = Path.of("/copy/snapshots");

    private final FakeDisk disk = new FakeDisk(1, 16);

    @Test
    void aSnapshotIsWrittenOverTheOneBeforeTheLatestAndShowsNoneOfIt() throws IOException {
        var store = new SnapshotStore(disk, FOLDER);
        long first = save(store, 1);
        long second = save(store, 2);

        assertThat(save(store, 3)).isEqualTo(first);
        assertThat(save(store, 4)).isEqualTo(second);
        try (SnapshotFile latest = requireNonNull(store.openLatest())) {
            requireWhole(latest, 4);
        }
    }

    @Test
    void anOpenSnapshotStaysWholeAlsoUnderALaterStore() throws IOException {
        var store = new SnapshotStore(disk, FOLDER);
        var _ = save(store, 1);
        try (SnapshotFile first = requireNonNull(store.openLatest())) {
            var _ = save(store, 2);
            var _ = save(store, 3);
            requireWhole(first, 1);
        }
        try (SnapshotFile third = requireNonNull(store.openLatest())) {
            store.close();
            var later = new SnapshotStore(disk, FOLDER);
            var _ = save(later, 4);
            var _ = save(later, 5);
            requireWhole(third, 3);
        }
    }

    @Test
    void theSpareGoesAtRestOrWhenSpaceIsShort() throws IOException {
        var store = new SnapshotStore(disk, FOLDER);
        var _ = save(store, 1);
        var _ = save(store, 2);
        store.trimSpare(true);
        assertThat(disk.list(FOLDER)).hasSize(2);
        store.trimSpare(true);
        assertThat(disk.list(FOLDER)).containsExactly(store.folder(2));

        var _ = save(store, 3);
        store.trimSpare(false);
        assertThat(disk.list(FOLDER)).containsExactly(store.folder(3));
    }

    /** Returns when its file was made. */
    private long save(SnapshotStore store, int index) throws IOException {
        store.save(index, content(index), output -> output.write(content(index)));
        return disk.times(store.folder(index).resolve("state")).bornMicros();
    }

    private static void requireWhole(SnapshotFile file, int index) throws IOException {
        file.verify();
        assertThat(file.label()).isEqualTo(content(index));
        assertThat(file.state().readAllBytes()).isEqualTo(content(index));
    }

    /** Each is shorter than the one before. */
    private static byte[] content(int index) {
        return ("at " + index).repeat(20 - index).getBytes(UTF_8);
    }
}
