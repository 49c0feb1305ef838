package dev.tidelock.cluster.control.deploy;

import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.api.Undeploy;
import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.catalog.Deployment.GivenUp;
import dev.tidelock.cluster.catalog.Deployment.Stage;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.cluster.control.carry.Inheritance;
import dev.tidelock.cluster.control.term.CatalogWriter;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.cluster.shard.order.Exports;
import dev.tidelock.cluster.shard.query.Letters;
import dev.tidelock.cluster.shard.query.Queries;
import dev.tidelock.cluster.shard.route.LeaderCalls;
import dev.tidelock.cluster.upgrade.Conversion;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;

/** The rollouts under way in one term: at most one for each connector. Callers hold the connector's lock. */
public final class Rollouts {
    private static final Duration PATIENCE = Duration.ofSeconds(25);
    private static final Duration LOOK_PATIENCE = Duration.ofSeconds(5);
    private static final Duration SPACE_PATIENCE = Duration.ofSeconds(10);

    private record Running(Rollout rollout, CompletableFuture<Long> result) {}

    public final Room room;

    private final CatalogWriter writer;
    private final Calls calls;
    private final LeaderCalls leaders;
    private final Executor threads;
    private final Map<String, Running> latest = new ConcurrentHashMap<>();

    public Rollouts(CatalogWriter writer, Calls calls, LeaderCalls leaders, Executor threads) {
        this.writer = writer;
        this.calls = calls;
        this.leaders = leaders;
        this.threads = threads;
        this.room = new Room(
                () -> writer.committed().deployments().unfinished(),
                (shard, id) -> leaders.call(shard, Exports.SPACE, new Queries.PartOf(shard, id), SPACE_PATIENCE));
    }

    /** Makes sure that a connector which is not settled is being worked on. */
    void resume(String name) {
        Running running = latest.get(name);
        boolean busy = running != null && !running.result().isDone();
        Deployment deployment = writer.committed().deployments().get(name);
        if (!busy && deployment != null && Rollout.isNeeded(deployment)) {
            Rollout rollout = new Rollout(name, writer, calls, leaders, room);
            latest.put(name, new Running(rollout, CompletableFuture.supplyAsync(rollout::run, threads)));
        }
    }

    /** For a forced undeploy, which would be refused if a shard did not answer. */
    void giveUpCopy(Undeploy request) {
        String name = request.name();
        Running running = latest.get(name);
        Deployment row = writer.committed().deployed(name);
        if (row != null
                && running != null
                && !running.result().isDone()
                && running.rollout().isCopying()) {
            var _ = glance(name, row.layout());
            writer.update(edit -> {
                Deployment now = edit.base().deployed(name);
                if (now != null
                        && (now.stage() == Stage.RETIRING || now.stage() == Stage.SETTLING)
                        && (now.forced() == null || request.forget())) {
                    edit.put(now.withForced(request.forget() ? GivenUp.ITEMS_AND_OUTCOMES : GivenUp.ITEMS));
                }
            });
        }
    }

    Letters letters(Layout layout) {
        return new Letters(leaders, layout);
    }

    boolean isStranded(String name) {
        Running running = latest.get(name);
        return running != null
                && !running.result().isDone()
                && running.rollout().isStranded();
    }

    /**
     * Waits until the connector is settled, or has long been {@linkplain Rollout#isCopying copying}. Returns how many items that
     * dropped, or throws why it was refused.
     */
    public long finish(String name) {
        return await(name, true);
    }

    private long await(String name, boolean mayBeCopying) {
        resume(name);
        Running running = latest.get(name);
        if (running == null) {
            return 0;
        }
        if (!Waiting.done(running.result(), PATIENCE)) {
            if (mayBeCopying && running.rollout().isCopying()) {
                return 0;
            }
            throw Waiting.unavailable(outlook(name) + ": " + running.rollout().hindrance());
        }
        latest.remove(name);
        return Waiting.result(running.result());
    }

    private String outlook(String name) {
        Deployment row = Objects.requireNonNull(writer.committed().deployments().get(name));
        if (Conversion.isDue(row)) {
            return "the conversion of " + name + " from an earlier release's format will go on when it can";
        }
        return "the change to " + name + " is recorded, "
                + (row.stage().isCertain() || row.forced() != null
                        ? "and will go on when it can"
                        : "but may be called off, so repeat the command");
    }

    /** Waits for a rollout that an earlier request began, whose refusal is not this caller's. */
    void settle(String name) {
        try {
            await(name, false);
        } catch (ClusterException e) {
            if (e.kind() != ClusterException.Kind.REFUSED) {
                throw e;
            }
        }
    }

    /** What a running connector holds just now, without the contents. Looking first spares it a needless freeze. */
    List<Inheritance.Found> glance(String name, Layout layout) {
        try {
            return Rollout.count(calls, leaders, layout, LOOK_PATIENCE);
        } catch (ClusterException e) {
            throw Waiting.stopping() ? e : Rollout.cannotStop(name, e);
        }
    }
}
