package dev.tidelock.cluster.shard.loss;

import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.History;
import dev.tidelock.cluster.catalog.SetAsideCopy;
import dev.tidelock.cluster.shard.state.ShardMachine;
import org.jspecify.annotations.Nullable;

/** Whether a shard may serve, by its log and a view of the catalog that was read before that. It has no effect. */
public sealed interface Serving {
    /** Nothing shows a loss that no operator has accepted. */
    record Allowed() implements Serving {}

    /** The shard lacks what the catalog has seen it save. So does a deposed leader, which must therefore commit before it stops. */
    record Doubted() implements Serving {}

    /** It waits for {@code recover}. The reason follows "since". */
    record Stopped(String reason) implements Serving {}

    /** Evidence that the shard has lost records, which a copy saw at that version of the catalog. */
    record Rollback(String reason, long version) {
        /** Whether no operator has had the shard go on since, in that catalog's history. */
        public boolean stands(int shard, Catalog catalog) {
            History history = catalog.history();
            return history.contains(version) && history.recoveredAt(shard) <= version;
        }
    }

    /** The rollback is one that still stands, if this copy has seen any. */
    static Serving judge(int shard, ShardMachine.Holdings holdings, Catalog catalog, @Nullable Rollback seen) {
        String stopped = whyStopped(shard, holdings, catalog, seen);
        if (stopped != null) {
            return new Stopped(stopped);
        }
        return Losses.knownToCatalog(shard, holdings, catalog).isPresent() ? new Doubted() : new Allowed();
    }

    /** The reason, if the verdict is {@link Stopped}. */
    static @Nullable String whyStopped(
            int shard, ShardMachine.Holdings holdings, Catalog catalog, @Nullable Rollback seen) {
        return Recoveries.stoppedFor(shard, holdings, catalog)
                .map(Losses::knownToNeighbour)
                .or(() -> SetAsideCopy.disputing(catalog, shard).map(Losses::knownToFormerCopy))
                .orElse(seen == null ? null : seen.reason());
    }
}
