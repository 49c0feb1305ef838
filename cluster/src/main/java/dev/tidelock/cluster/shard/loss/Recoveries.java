package dev.tidelock.cluster.shard.loss;

import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.History;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.rpc.Method;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.cluster.shard.host.EngineHost;
import dev.tidelock.cluster.shard.route.LeaderCalls;
import dev.tidelock.cluster.shard.state.ShardFact;
import dev.tidelock.cluster.shard.state.ShardMachine;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Keeps stops and recoveries in a shard's own log, for the {@code Copy} that leads it. A recovery is named by the
 * {@linkplain History#recoveredAt version} at which an operator had the shard go on.
 *
 * <p>A logged stop binds every later leader, also if the neighbour that gave the evidence is gone. A logged recovery is reported to
 * the catalog, so a log that lacks it later was rolled back again.
 */
public final class Recoveries {
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    public record Resumed(int shard, long recovery) {}

    /** Tells the catalog that a shard has logged a recovery. */
    public static final Method<Resumed, Boolean> RESUMED = new Method<>("resumed", Resumed.class, Boolean.class);

    private final Calls calls;
    private final LeaderCalls leaders;
    private final Set<Resumed> beingReported = ConcurrentHashMap.newKeySet();

    public Recoveries(Calls calls, LeaderCalls leaders) {
        this.calls = calls;
        this.leaders = leaders;
    }

    public static long latest(int shard, ShardMachine.Holdings holdings, Catalog catalog) {
        return Math.max(holdings.facts().recovered(), catalog.history().recoveredAt(shard));
    }

    /** Whether the log lacks its latest recovery, although it had it once. */
    static boolean isLost(int shard, ShardMachine.Holdings holdings, Catalog catalog) {
        long resumed = catalog.history().resumedAt(shard);
        return holdings.facts().recovered() < resumed && catalog.history().recoveredAt(shard) <= resumed;
    }

    /** From the engine's thread: the shard has lost records of the connector that it saved under that recovery. */
    public static void logStop(EngineHost leader, String connector, long recovery) {
        leader.log(new ShardFact.Stop(connector, recovery + 1));
    }

    public static boolean isChecked(ShardMachine.Holdings holdings, long restartTerm) {
        return holdings.facts().covers(new ShardFact.Checked(restartTerm));
    }

    /** Spares later leaders the check. A shard that was never used stays so. */
    public static void logCheck(EngineHost leader, ShardMachine.Holdings holdings) {
        if (!holdings.facts().isUnused()) {
            leader.submit(0, _ -> leader.log(new ShardFact.Checked(leader.term())));
        }
    }

    /** The connector of a logged stop that no recovery has ended. */
    static Optional<String> stoppedFor(int shard, ShardMachine.Holdings holdings, Catalog catalog) {
        return holdings.facts().stoppedDespite(latest(shard, holdings, catalog));
    }

    /** Logs the latest recovery, and then reports it. A shard that was never used has nothing to lose, and stays so. */
    public void record(EngineHost leader, ShardMachine.Holdings holdings, Catalog catalog) {
        var resumed = new Resumed(leader.shard(), latest(leader.shard(), holdings, catalog));
        if (holdings.facts().isUnused()
                || resumed.recovery() <= catalog.history().resumedAt(leader.shard())) {
            return;
        }
        if (beingReported.add(resumed)) {
            leader.submit(0, _ -> leader.log(new ShardFact.Recovered(resumed.recovery())));
            var _ = calls.background(() -> {
                var _ = calls.answers(List.of(resumed), each -> report(leader, each));
                beingReported.remove(resumed);
            });
        }
    }

    private boolean report(EngineHost leader, Resumed resumed) {
        return Waiting.result(leader.commit()) && leaders.call(Shard.CATALOG, RESUMED, resumed, PATIENCE);
    }
}
