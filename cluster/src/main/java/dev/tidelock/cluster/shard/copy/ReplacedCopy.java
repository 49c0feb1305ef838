package dev.tidelock.cluster.shard.copy;

import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.DataFolder;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.replication.ClosedCopy;
import dev.tidelock.replication.raft.History;
import dev.tidelock.replication.raft.LogReport;
import dev.tidelock.replication.raft.Members;
import dev.tidelock.replication.storage.DamagedException;
import java.io.IOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A copy that the catalog has moved elsewhere. More than three copies can start without one and then replace it. If they were rolled back,
 * that one is the only evidence, so it is deleted only once its shard is shown to have all that it does.
 */
public final class ReplacedCopy {
    /** Says whether a shard has all that a log knows to be committed, or throws if it cannot tell. */
    public interface Comparison {
        boolean isCovered(int shard, History log);
    }

    enum Fate {
        DELETE,
        KEEP,
        ASK_AGAIN
    }

    private final String self;
    private final DataFolder folder;
    private final int shard;
    private final @Nullable Copy running;

    ReplacedCopy(String self, DataFolder folder, int shard, @Nullable Copy running) {
        this.self = self;
        this.folder = folder;
        this.shard = shard;
        this.running = running;
    }

    /** It may close the copy, and wait for the shard's servers. */
    Fate fate(Catalog catalog, Comparison comparison) {
        boolean mayHaveBeenSpared = ownReport()
                .map(LogReport::members)
                .map(members -> members.isWide() && members.current().contains(self))
                .orElseGet(() -> Members.of(catalog.copies(shard)).isWide() || catalog.copyCount() > Shard.COPIES);
        if (!mayHaveBeenSpared) {
            return Fate.DELETE;
        }
        if (running != null) {
            running.group().close();
        }
        try {
            ClosedCopy files = ClosedCopy.read(folder.disk(), folder.groups().resolve(Shard.groupId(shard)));
            return comparison.isCovered(shard, files.history()) ? Fate.DELETE : Fate.KEEP;
        } catch (DamagedException damaged) {
            // What is left of it may still be more than its shard has.
            return Fate.KEEP;
        } catch (IOException | ClusterException unreadableOrTooFewAnswer) {
            return Fate.ASK_AGAIN;
        }
    }

    private Optional<LogReport> ownReport() {
        return Optional.ofNullable(running)
                .flatMap(copy -> Waiting.result(
                        copy.group().reportLog().thenApply(Optional::of).exceptionally(_ -> Optional.empty())));
    }
}
