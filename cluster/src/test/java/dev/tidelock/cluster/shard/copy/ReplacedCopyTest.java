package dev.tidelock.cluster.shard.copy;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.Catalogs;
import dev.tidelock.cluster.catalog.DataFolder;
import dev.tidelock.cluster.catalog.SetAsideCopy;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.replication.storage.Disk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplacedCopyTest {
    private final Catalog catalog = Catalogs.edited(
            Catalogs.crowd(6), edit -> edit.put(Shard.of(1, "a", false, "s1", List.of("s1", "s2", "s3", "s4", "s5"))));

    @TempDir
    Path directory;

    @Test
    void oneOfFiveThatCannotBeReadStaysUntilItCanBeCompared() throws IOException {
        var failing = new AtomicBoolean();
        Disk disk = Reflection.newProxy(Disk.class, (_, method, arguments) -> {
            if (failing.get()) {
                throw new IOException("Input/output error");
            }
            return method.invoke(Disk.LOCAL, arguments);
        });
        try (var folder = new DataFolder(disk, directory, "s0")) {
            var copy = new ReplacedCopy("s0", folder, 1, null);

            failing.set(true);
            assertThat(copy.fate(catalog, (_, _) -> true)).isEqualTo(ReplacedCopy.Fate.ASK_AGAIN);
            failing.set(false);
            assertThat(copy.fate(catalog, (_, _) -> false)).isEqualTo(ReplacedCopy.Fate.KEEP);
            assertThat(copy.fate(catalog, (_, _) -> true)).isEqualTo(ReplacedCopy.Fate.DELETE);
        }
    }

    @Test
    void oneThatProvesARollbackStopsTheCatalogUnlessThatWasRecoveredSince() {
        var copy = new SetAsideCopy("id", "s0", Shard.CATALOG, "folder", List.of(), catalog.version());
        Catalog stopped = Catalogs.edited(catalog, edit -> copy.record(edit, false));
        Catalog recovered = Catalogs.edited(catalog, edit -> edit.noteRecovered(Shard.CATALOG));

        assertThat(stopped.whyStopped()).contains("server s0 has a former copy");
        assertThat(Catalogs.edited(recovered, edit -> copy.record(edit, false)).whyStopped())
                .isNull();
    }
}
