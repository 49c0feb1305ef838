package dev.tidelock.cluster.admin;

import com.google.common.cache.CacheBuilder;
import dev.tidelock.automaton.deadlock.Deadlocks;
import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.compiler.place.Planner;
import dev.tidelock.compiler.place.ShardSlot;
import dev.tidelock.model.Connector;
import dev.tidelock.net.environment.Threads;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Refuses connectors with a proven deadlock. Copies of one connector share one analysis. */
final class DeadlockCheck {
    private static final int STEPS_SHOWN = 10;

    // One at a time, since each may take 100 MB, and not on a virtual thread, whose carrier the heartbeats need.
    private final Executor thread = Threads.pool("deadlocks", 1);
    private final Map<String, CompletableFuture<Deadlocks.Report>> reports = CacheBuilder.newBuilder()
            .maximumSize(64)
            .<String, CompletableFuture<Deadlocks.Report>>build()
            .asMap();

    void require(String name, Connector connector, String digest) {
        Deadlocks.Report report = Waiting.result(
                reports.computeIfAbsent(digest, _ -> CompletableFuture.supplyAsync(() -> analyse(connector), thread)));
        if (report.verdict() == Deadlocks.Verdict.PROVEN) {
            List<String> path = report.path();
            String way = path.isEmpty()
                    ? "from its start"
                    : "after: " + String.join("; ", path.subList(0, Math.min(path.size(), STEPS_SHOWN)))
                            + (path.size() > STEPS_SHOWN ? "; ..." : "");
            throw new ClusterException(
                    ClusterException.Kind.REFUSED,
                    name + " has a deadlock: nothing can fire " + way
                            + ". `check` shows more; --force deploys it anyway");
        }
    }

    /** Placement does not change what a connector can do, so it is analysed whole. */
    private static Deadlocks.Report analyse(Connector connector) {
        return Deadlocks.analyse(Planner.plan("analysed", 1, connector, List.of(), ShardSlot.madeUp(List.of()))
                .parts());
    }
}
