package dev.tidelock.cluster.shard.loss;

import com.google.common.primitives.Longs;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.History;
import dev.tidelock.cluster.catalog.RestoreMark;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.cluster.shard.host.EngineHost;
import dev.tidelock.cluster.shard.state.ShardFact;
import dev.tidelock.cluster.shard.state.ShardMachine;
import dev.tidelock.net.environment.Chance;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a shard's step ids apart from those of the histories that {@code restore}, {@code adopt} and {@code recover} give up. Each
 * such <i>fork</i> is named by a version of the catalog. A leader whose log lacks the latest skips ids before it serves.
 */
public final class Renumbering {

    // Of the unused ids. The least clears the history that simply went on, and chance parts two forks from one state.
    private static final double LEAST_SHARE = 1.0 / 256;
    private static final double GREATEST_SHARE = 1.0 / 64;

    private record Skip(int engine, long fork) {}

    private @Nullable Skip last;
    private int engines;
    private long unrecordedFork;

    static double anyShare() {
        return Chance.random().nextDouble(LEAST_SHARE, GREATEST_SHARE);
    }

    public synchronized void noteNewEngine() {
        engines++;
    }

    /** An operator has the shard go on, and it will serve before the catalog can say so. */
    public synchronized void noteFork(Catalog catalog) {
        unrecordedFork = catalog.version() + 1;
    }

    public synchronized void review(EngineHost leader, ShardMachine.Holdings holdings, Catalog catalog) {
        History history = catalog.history();
        // A shard that is made after a fork may have had a namesake in the other history.
        long loaded = holdings.facts().loadedStamp();
        long restored = loaded > 0 ? loaded : RestoreMark.stampIn(catalog);
        // So may one whose id a mark picked: that id is its own, but its prefix need not be.
        long picked = leader.shard() >= Shard.STEP_PREFIXES ? 1 : 0;
        long fork =
                Longs.max(picked, unrecordedFork, restored, history.forkedAt(), history.recoveredAt(leader.shard()));
        var renumbered = new ShardFact.Renumbered(fork);
        if (holdings.facts().covers(renumbered)) {
            return;
        }
        var skip = new Skip(engines, fork);
        if (!skip.equals(last)) {
            last = skip;
            double share = anyShare();
            leader.submit(0, engine -> engine.admin().skipStepIds(share));
        }
        // A shard that was never used stays so.
        if (!holdings.facts().isUnused()) {
            leader.submit(0, engine -> engine.admin().saveStepIds(() -> leader.log(renumbered)));
        }
    }
}
