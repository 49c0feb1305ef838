package dev.tidelock.cluster.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.Catalogs;
import dev.tidelock.cluster.catalog.DataFolder;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.replication.raft.Position;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TenuresTest {
    private static final int SHARD = 7;

    private final Catalog backup = heldBy(Catalogs.crowd(2), "s1");
    private final Catalog later = heldBy(backup, "s0");
    private final Catalog restored =
            backup.merge(backup.resumedAt(backup.version() + 1000, List.of(backup), Position.EMPTY));

    @TempDir
    Path directory;

    private static Catalog heldBy(Catalog catalog, String server) {
        return Catalogs.edited(catalog, edit -> edit.put(Shard.of(SHARD, "a", false, server, List.of(server))));
    }

    @Test
    void onlyACatalogThatGaveTheCopyCanTakeItAway() throws IOException {
        try (var folder = new DataFolder(directory, "s0")) {
            new Tenures("s0", folder).review(later, true, Set.of(SHARD));
            var restarted = new Tenures("s0", folder);
            restarted.review(restored, true, Set.of(SHARD));

            assertThat(restarted.isKnownTo(backup, SHARD)).isFalse();
            assertThat(restarted.isKnownTo(restored, SHARD)).isFalse();
            assertThat(restarted.isKnownTo(heldBy(later, "s1"), SHARD)).isTrue();
        }
    }

    @Test
    void aRestoredCatalogThatGivesTheCopyAgainCanTakeItAway() throws IOException {
        try (var folder = new DataFolder(directory, "s0")) {
            var tenures = new Tenures("s0", folder);
            tenures.review(later, true, Set.of(SHARD));
            Catalog given = heldBy(restored, "s0");
            tenures.review(given, true, Set.of(SHARD));

            assertThat(tenures.isKnownTo(heldBy(given, "s1"), SHARD)).isTrue();
        }
    }
}
