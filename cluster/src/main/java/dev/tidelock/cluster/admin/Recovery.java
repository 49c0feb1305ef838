package dev.tidelock.cluster.admin;

import dev.tidelock.cluster.AdminCall;
import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.api.Membership;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.CatalogView;
import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.catalog.History;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.cluster.control.Controller;
import dev.tidelock.cluster.control.join.StartCheck;
import dev.tidelock.cluster.control.join.ViewKeeper;
import dev.tidelock.cluster.control.restore.Mending;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.rpc.Deadline;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.cluster.shard.query.LogReports;
import dev.tidelock.cluster.shard.route.LeaderCalls;
import dev.tidelock.cluster.shard.steward.Regrouping;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The operator's way out for shards that are stopped, or wait for copies which are gone for good. It needs no leader. */
final class Recovery {
    private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);
    private static final Duration PATIENCE = Duration.ofSeconds(20);
    private static final Duration MEND_PATIENCE = Duration.ofMinutes(2);

    private final CatalogView view;
    private final ViewKeeper viewKeeper;
    private final Calls calls;
    private final LeaderCalls leaders;

    Recovery(CatalogView view, ViewKeeper viewKeeper, Calls calls, LeaderCalls leaders) {
        this.view = view;
        this.viewKeeper = viewKeeper;
        this.calls = calls;
        this.leaders = leaders;
    }

    Membership.Recovered recover(Membership.Recover request, AdminCall call) {
        Integer id = request.shard();
        String from = request.server();
        Census census = census();
        History before = census.catalog().history();
        List<RecoveryPlan> plans = id == null || from == null
                ? needed(census, census.catalog().shards().stream())
                : List.of(judged(named(census, id, from), census));
        if (plans.isEmpty()) {
            return finish(request, List.of(), before);
        }
        String risk =
                plans.stream().map(RecoveryPlan::risk).collect(Collectors.joining("\n")) + Membership.Recover.CONFIRM;
        if (!request.confirm() || (request.risk() != null && !request.risk().equals(risk))) {
            throw RecoveryPlan.refuse(risk);
        }
        RecoveryVersion.require(call, plans.stream().map(RecoveryPlan::shard).toList(), census.catalog(), census);
        List<RecoveryPlan> done = new ArrayList<>();
        if (request.all() && plans.getFirst().shard() == Shard.CATALOG) {
            done.add(carryOut(plans.getFirst()));
            // The catalog may have learned from the views that copies are elsewhere.
            census = census();
            plans = needed(census, census.catalog().dataShards().stream());
        }
        done.addAll(calls.all(plans, this::carryOut));
        return finish(request, done, before);
    }

    /** It also finishes earlier calls, whose server may have died once their shards ran. */
    private Membership.Recovered finish(Membership.Recover request, List<RecoveryPlan> done, History before) {
        Membership.Recovered reply = reply(request.server(), done, before);
        Catalog catalog = view.get();
        History history = catalog.history();
        // Also those that have lost nothing, since that rests on disks which nobody can vouch for.
        List<String> touched = List.copyOf(catalog.deployments()
                .keptAt((name, shard) -> reply.shards().contains(shard)
                        || history.recoveredAt(shard) > catalog.deployments().stamp(name)));
        if (request.all() && request.confirm() && !touched.isEmpty()) {
            leaders.call(Shard.CATALOG, Controller.MEND, new Mending.Request(touched), MEND_PATIENCE);
        }
        return reply;
    }

    private Census census() {
        Set<String> heard = viewKeeper.fetchFrom(view.get().memberIds(), Duration.ofSeconds(3));
        Catalog catalog = view.get();
        Census census = Census.take(catalog, calls, catalog.memberIds());
        for (String server : catalog.memberIds()) {
            if (heard.contains(server) && !census.answered(server)) {
                throw Waiting.unavailable("server " + server + " answered just now, and then did not");
            }
        }
        return census;
    }

    private List<RecoveryPlan> needed(Census census, Stream<Shard> shards) {
        List<RecoveryPlan> plans = shards.filter(shard -> RecoveryPlan.isNeeded(shard, census))
                .map(shard -> RecoveryPlan.of(shard, census))
                .toList();
        return calls.all(plans, plan -> judged(plan, census));
    }

    private RecoveryPlan judged(RecoveryPlan plan, Census census) {
        return plan.inLightOf(census, LogReports.ask(calls, plan.shard(), plan.kept()));
    }

    private static RecoveryPlan named(Census census, int id, String from) {
        Shard shard = census.catalog().shards().get(id);
        if (shard == null) {
            throw new ClusterException(ClusterException.Kind.NOT_FOUND, "the cluster has no shard " + id);
        }
        RecoveryPlan plan = RecoveryPlan.of(shard, census, from);
        if (id != Shard.CATALOG
                && plan.way() != RecoveryPlan.Way.CLEAR
                && census.leader(Shard.CATALOG).isEmpty()) {
            throw RecoveryPlan.refuse(
                    "the catalog has no leader; recover it first, as shard 0, or use `recover --all`");
        }
        return plan;
    }

    private RecoveryPlan carryOut(RecoveryPlan plan) {
        int id = plan.shard();
        LOG.warn("Recovering {} from {}, giving up {}", Shard.label(id), plan.kept(), plan.lost());
        if (plan.way() == RecoveryPlan.Way.CLEAR) {
            calls.all(plan.kept(), server -> calls.call(server, StartCheck.CLEAR, id, PATIENCE));
            return plan;
        }
        var force = new Regrouping.Force(id, plan.kept(), plan.lossless());
        if (plan.way() == RecoveryPlan.Way.START_EMPTY) {
            // The new copy waits for an operator, as any empty one.
            if (id == Shard.CATALOG) {
                calls.call(plan.kept().getFirst(), Regrouping.START_CATALOG, true, PATIENCE);
            } else {
                leaders.call(Shard.CATALOG, Controller.FORCED, force, PATIENCE);
            }
            awaitCopy(id, plan.kept().getFirst());
        }
        if (plan.way() != RecoveryPlan.Way.RECORD) {
            calls.all(plan.kept(), server -> calls.call(server, Regrouping.FORCE, force, PATIENCE));
        }
        if (id == Shard.CATALOG) {
            leaders.call(Shard.CATALOG, Controller.RECOVER, true, PATIENCE);
        }
        long recorded = leaders.call(Shard.CATALOG, Controller.FORCED, force, PATIENCE);
        view.awaitAfter(recorded - 1, PATIENCE);
        return plan;
    }

    private Membership.Recovered reply(@Nullable String from, List<RecoveryPlan> done, History before) {
        List<Integer> shards = done.stream().map(RecoveryPlan::shard).toList();
        Catalog catalog = view.get();
        History history = catalog.history();
        List<Integer> lossy = done.stream()
                .filter(plan -> !plan.lossless())
                .map(RecoveryPlan::shard)
                .toList();
        List<Integer> lossless = done.stream()
                .filter(RecoveryPlan::lossless)
                .map(RecoveryPlan::shard)
                .toList();
        Set<String> now = catalog.deployments().keptAt((_, shard) -> lossy.contains(shard));
        Set<String> unchanged = catalog.deployments()
                .keptAt((name, shard) -> (lossless.contains(shard) ? before : history).mayHaveLostAt(shard)
                        > catalog.deployments().stamp(name));
        // Also those that keep nothing any more, since the loss may be why an undeploy found them empty.
        List<String> earlier = catalog.deployments().stream()
                .map(Deployment::name)
                .filter(name -> !now.contains(name) && (history.isDamaged(name) || unchanged.contains(name)))
                .toList();
        List<String> connectors = Stream.concat(now.stream(), earlier.stream()).toList();
        String message = done.isEmpty()
                ? "No shard needs to be recovered."
                : done.stream().map(RecoveryPlan::outcome).collect(Collectors.joining("\n"));
        if (!now.isEmpty()) {
            message += "\nThese connectors may have lost items, or may give some again: " + String.join(", ", now);
        }
        if (!earlier.isEmpty()) {
            message += "\nAn earlier recovery may have cost these connectors items: " + String.join(", ", earlier);
        }
        for (int shard : shards.contains(Shard.CATALOG) ? unlistedShards() : List.<Integer>of()) {
            message += "\nThe catalog has forgotten shard " + shard
                    + " and its connectors. Its files are kept for a later catalog.";
        }
        return new Membership.Recovered(from, shards, connectors, message);
    }

    private List<Integer> unlistedShards() {
        Catalog catalog = view.get();
        return Census.take(catalog, calls, catalog.memberIds()).unlistedShards();
    }

    private void awaitCopy(int shard, String server) {
        Deadline deadline = Deadline.after(PATIENCE);
        while (Census.take(view.get(), calls, List.of(server)).copies(shard).values().stream()
                .noneMatch(copy -> copy.stop() != null || copy.leading())) {
            if (deadline.passed()) {
                throw Waiting.unavailable("server " + server + " has yet to start its copy of " + Shard.label(shard));
            }
            Waiting.sleep(Duration.ofMillis(50));
        }
    }
}
