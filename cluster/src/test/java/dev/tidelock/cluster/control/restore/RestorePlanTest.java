package dev.tidelock.cluster.control.restore;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidelock.cluster.api.Backup;
import dev.tidelock.cluster.api.Restore;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.CatalogMachine;
import dev.tidelock.cluster.catalog.Catalogs;
import dev.tidelock.cluster.catalog.Edit;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.cluster.control.place.LiveServers;
import dev.tidelock.cluster.memory.MemoryPlan;
import dev.tidelock.cluster.rpc.Codec;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RestorePlanTest {
    private static final long HEAP_BYTES = 512 << 20;

    @Test
    void aTwinHasRoomForWhatARunningServerMayHold() {
        long limitBytes =
                new MemoryPlan(HEAP_BYTES).shardShare(1, 0, HEAP_BYTES).bytes();
        assertThatCode(() -> place(limitBytes, null)).doesNotThrowAnyException();
        assertThatCode(() -> place(HEAP_BYTES, null)).hasMessageContaining("larger heaps");
    }

    @Test
    void onlyATwinTakesQueuesThatLaterConnectorsHavePutOverTheirShare() {
        long itemBytes = MemoryPlan.queueBytes(0, HEAP_BYTES) + 1;
        assertThatCode(() -> place(itemBytes, HEAP_BYTES)).doesNotThrowAnyException();
        assertThatCode(() -> place(itemBytes, 2 * HEAP_BYTES)).hasMessageContaining("larger heaps");
    }

    /** Expected to fail, as the known issues say: when it stops throwing, keep only what is inside. */
    @Test
    void aTwinTakesThoseQueuesFromABackupAtTheFirstLevel() {
        assertThatThrownBy(() -> place(MemoryPlan.queueBytes(0, HEAP_BYTES) + 1, null))
                .hasMessageContaining("larger heaps");
    }

    @Test
    void aClusterWhoseShardHasThePrefixOfARestoredOneIsRefused() {
        assertThatThrownBy(() -> place(0, null, withShard(Shard.STEP_PREFIXES + 1)))
                .hasMessageContaining("restore into a new cluster");
    }

    private static Catalog withShard(int id) {
        return Catalogs.edited(Catalogs.crowd(1), edit -> edit.put(Shard.of(id, "a", false, "s0", List.of("s0"))));
    }

    private static void place(long itemBytes, @Nullable Long sourceHeapBytes) {
        place(itemBytes, sourceHeapBytes, withShard(1));
    }

    private static void place(long itemBytes, @Nullable Long sourceHeapBytes, Catalog target) {
        Catalog catalog = withShard(1);
        var source = new Restore.Source(new Backup.Capture(1, "s0", 1, true, itemBytes, sourceHeapBytes), 0);
        var request = new Restore("id", Restores.formatsAt(1), Map.of(), List.of(source));
        var backup = new BackupCatalog(Codec.write(new CatalogMachine.Entry(catalog, Map.of())), Map.of());
        new RestorePlan(request, backup, target, LiveServers.EVERYONE).place(new Edit(target), HEAP_BYTES);
    }
}
