package dev.tidelock.cluster.shard.copy;

import com.google.common.hash.HashCode;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.cluster.shard.chunk.ChunkRepair;
import dev.tidelock.cluster.shard.host.EngineHost;
import dev.tidelock.cluster.shard.loss.Losses;
import dev.tidelock.cluster.shard.state.ShardMachine;
import dev.tidelock.replication.GroupStatus;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Says how one copy is, and what it waits for. Any thread may ask. */
final class CopyReporter {
    private record Comparison(
            ShardMachine.Holdings holdings,
            Catalog catalog,
            @Nullable String waitingFor) {}

    /** What {@code recover} would end. */
    private record Wait(CopyReport.Stop kind, String words) {}

    private final Copy copy;
    private final int shard;
    private final Lead lead;
    private final CopyContext context;
    private volatile @Nullable Comparison compared;

    CopyReporter(Copy copy, Lead lead, CopyContext context) {
        this.copy = copy;
        this.shard = copy.shard();
        this.lead = lead;
        this.context = context;
    }

    CopyReport report() {
        if (!copy.started()) {
            return CopyReport.idle(shard, "its log to be read");
        }
        GroupStatus status = copy.group().status();
        boolean elected = status.role() == GroupStatus.Role.LEADER;
        String stopped = elected ? copy.whyStopped() : null;
        boolean checking = copy.host() != null && copy.openHost() == null;
        boolean serving = lead.hasBegun() && !lead.isBroken() && elected && stopped == null && !checking;
        if (!serving) {
            compared = null;
        }
        boolean gathering = copy.repair().isGathering();
        boolean hollow = copy.group().isHollow();
        HashCode unoffered = gathering || hollow ? copy.repair().unoffered() : null;
        Wait stop =
                hollow && unoffered != null && status.leader() == null ? unfillable(unoffered) : stop(status, stopped);
        String waitingFor = stop == null ? waitingFor(status, serving, checking, unoffered) : stop.words();
        return new CopyReport(
                shard,
                serving,
                !(copy.machine() instanceof ShardMachine data) || data.used(),
                status.term(),
                status.members(),
                lagging(status),
                status.logBytes(),
                stop == null ? null : stop.kind(),
                lead.isBroken() ? "a new leader, since the engine failed" : waitingFor,
                gathering,
                unoffered != null);
    }

    /** It votes for nobody until it has the chunk, so there may be no leader to say that the chunk is lost. */
    private Wait unfillable(HashCode chunk) {
        return new Wait(
                CopyReport.Stop.INCOMPLETE,
                "chunks that no server that answers has, such as " + Losses.fileOf(shard, chunk)
                        + "; start a server that has them, or run `recover`");
    }

    private @Nullable Wait stop(GroupStatus status, @Nullable String stopped) {
        if (status.role() == GroupStatus.Role.STRANDED) {
            return new Wait(
                    status.stop() == GroupStatus.Stop.FORKED ? CopyReport.Stop.FORKED : CopyReport.Stop.INCOMPLETE,
                    status.waitingFor() + "; put the right files back, or run `recover`");
        } else if (stopped != null) {
            return new Wait(CopyReport.Stop.ROLLED_BACK, CopyReport.operator(stopped));
        } else if (status.role() == GroupStatus.Role.LEADER
                && shard != Shard.CATALOG
                && !context.cleared().test(shard)) {
            return new Wait(
                    CopyReport.Stop.UNCLEARED,
                    "most of the catalog's servers to confirm its parts, since all its copies have restarted");
        }
        return null;
    }

    /** For a copy that has not stopped: the most pressing of its waits. */
    private @Nullable String waitingFor(
            GroupStatus status, boolean serving, boolean checking, @Nullable HashCode unoffered) {
        if (unoffered != null) {
            return "chunks of its leader's snapshot that no server that answers has, such as "
                    + Losses.fileOf(shard, unoffered);
        } else if (copy.repair().awaited() > 0) {
            return "%d chunks of its leader's snapshot, %s"
                    .formatted(copy.repair().awaited(), fromOtherCopies());
        } else if (checking) {
            return "its neighbours to confirm its state, since most of its copies have restarted";
        }
        if (!(copy.machine() instanceof ShardMachine data)) {
            return status.waitingFor();
        }
        // The view is read first, so that the shard has all that the view says of it.
        Catalog catalog = context.view().get();
        String waitingFor = serving ? waitingFor(data.holdings(), catalog) : status.waitingFor();
        if (waitingFor != null) {
            return waitingFor;
        }
        EngineHost host = copy.host();
        List<String> outOfStep = host == null ? List.of() : host.outOfStep();
        return outOfStep.isEmpty() ? waitingForChunks(data, serving) : Losses.waitingForOutOfStep(outOfStep);
    }

    private List<String> lagging(GroupStatus status) {
        return status.copies().stream()
                .filter(other ->
                        !other.caughtUp() || copy.repair().othersBehind().contains(other.serverId()))
                .map(GroupStatus.Copy::serverId)
                .toList();
    }

    /** It walks the whole catalog, so the answer is kept while neither has changed. */
    @SuppressWarnings("ReferenceEquality")
    private @Nullable String waitingFor(ShardMachine.Holdings holdings, Catalog catalog) {
        Comparison last = compared;
        if (last == null || last.holdings() != holdings || last.catalog() != catalog) {
            last = new Comparison(holdings, catalog, Losses.waitingFor(shard, holdings, catalog));
            compared = last;
        }
        return last.waitingFor();
    }

    /** Only a leader calls a chunk lost, since a follower may still list one that the others are done with. */
    private @Nullable String waitingForChunks(ShardMachine data, boolean serving) {
        ChunkRepair.Findings found = copy.repair().findings();
        if (serving && !found.lost().isEmpty()) {
            return Losses.waitingForChunks(shard, found.lost(), data.holdersOf(found.lost()));
        }
        if (found.missing() > 0) {
            return "%d of its %d chunks, %s".formatted(found.missing(), found.listed(), fromOtherCopies());
        }
        return found.caughtUp() || serving ? null : "its log to be applied";
    }

    private String fromOtherCopies() {
        return "from other copies" + (context.transfers().hasRoom() ? "" : ", and disk space for them");
    }
}
