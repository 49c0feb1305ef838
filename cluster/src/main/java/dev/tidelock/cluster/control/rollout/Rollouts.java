package dev.tidelock.cluster.control.rollout;

import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.api.Undeploy;
import dev.tidelock.cluster.catalog.Changing;
import dev.tidelock.cluster.catalog.Deploying;
import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.catalog.Fetching;
import dev.tidelock.cluster.catalog.Fetching.Fetch;
import dev.tidelock.cluster.catalog.Heirs;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.cluster.control.carry.Found;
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
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** The rollouts under way in one term: at most one for each connector. Callers hold the connector's lock. */
public final class Rollouts {
    private static final Duration PATIENCE = Duration.ofSeconds(25);
    private static final Duration LOOK_PATIENCE = Duration.ofSeconds(5);
    private static final Duration SPACE_PATIENCE = Duration.ofSeconds(10);

    private record Running(Rollout rollout, CompletableFuture<Optional<Heirs>> result) {}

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
    public void resume(String name) {
        Running running = latest.get(name);
        boolean busy = running != null && !running.result().isDone();
        Deployment deployment = writer.committed().deployments().get(name);
        if (!busy && deployment != null && Rollout.isNeeded(deployment)) {
            Rollout rollout = new Rollout(name, writer, calls, leaders, room);
            latest.put(name, new Running(rollout, CompletableFuture.supplyAsync(rollout::run, threads)));
        }
    }

    /** Ends an install, a fetch or a stranded change, which might otherwise hold the name for ever. */
    public void giveUp(Undeploy request) {
        String name = request.name();
        Deployment known = row(name);
        boolean fetching = known != null && isFetchingLong(known);
        if (known != null && fetching) {
            // A forced undeploy is refused if a shard does not answer.
            var _ = glance(name, known.layout());
        }
        writer.update(edit -> {
            Deployment present = edit.base().deployments().get(name);
            if (known == null || present == null) {
                return;
            }
            switch (present.state()) {
                case Fetching state
                when fetching && (request.forget() || !state.fetch().isForced()) ->
                    edit.put(present.in(state.with(request.forget() ? Fetch.GIVEN_UP : Fetch.WITHOUT_ITEMS)));
                case Deploying.Installing state ->
                    edit.put(present.in(new Deploying.Abandoning(state.layout(), state.earlier(), null)));
                case Changing state
                when !state.isCertain()
                        && known.state() instanceof Changing.Stranded stranded
                        && stranded.next().id() == state.next().id() ->
                    edit.put(present.in(new Deploying.Abandoning(state.next(), state.old(), null)));
                default -> {}
            }
        });
    }

    public Letters letters(Layout layout) {
        return new Letters(leaders, layout);
    }

    /**
     * Waits until the connector is settled, or only a long fetch is left. Returns as {@link Rollout#run} does, and throws why it
     * was refused.
     */
    public Optional<Heirs> finish(String name) {
        return await(name, true);
    }

    /** As {@link #finish} for each, side by side. It throws the first failure once all have ended. */
    public void finishAll(List<String> names) {
        calls.all(names, this::finish);
    }

    /** Asks the shards what those names would inherit. */
    public JointStart jointStart(List<String> names) {
        return new JointStart(writer, calls, this, names);
    }

    public JointStop jointStop() {
        return new JointStop(writer, calls, leaders, this);
    }

    private Optional<Heirs> await(String name, boolean mayBeFetching) {
        resume(name);
        Running running = latest.get(name);
        if (running == null) {
            return Optional.empty();
        }
        if (!Waiting.done(running.result(), PATIENCE)) {
            Deployment row = running.rollout().row();
            if (mayBeFetching && isFetchingLong(row)) {
                return Optional.empty();
            }
            throw Waiting.unavailable(outlook(row) + ": " + running.rollout().hindrance());
        }
        latest.remove(name);
        return Waiting.result(running.result());
    }

    /** With what only its rollout knows, before level 3. */
    private @Nullable Deployment row(String name) {
        Running running = latest.get(name);
        return running == null || running.result().isDone()
                ? writer.committed().deployments().get(name)
                : running.rollout().row();
    }

    private static boolean isFetchingLong(Deployment row) {
        return row.state() instanceof Fetching fetching && fetching.fetch() != Fetch.BEGUN;
    }

    private static String outlook(Deployment row) {
        if (Conversion.isDue(row)) {
            return "the conversion of " + row.name() + " from an earlier release's format will go on when it can";
        }
        return "the change to " + row.name() + " is recorded, "
                + (row.state().isCertain()
                        ? "and will go on when it can"
                        : "but may be called off, so repeat the command");
    }

    /** Waits for a rollout that an earlier request began, whose refusal is not this caller's. */
    public void settle(String name) {
        try {
            await(name, false);
        } catch (ClusterException e) {
            if (e.kind() != ClusterException.Kind.REFUSED) {
                throw e;
            }
        }
    }

    /** What a running connector holds just now, without the contents. Looking first spares it a needless freeze. */
    public List<Found> glance(String name, Layout layout) {
        try {
            return PartOrders.count(calls, leaders, layout, LOOK_PATIENCE);
        } catch (ClusterException e) {
            throw Waiting.stopping() ? e : Refusals.cannotStop(name, e);
        }
    }
}
