package dev.tidelock.cluster.control.repair;

import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.MemberConfig;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.Changing;
import dev.tidelock.cluster.catalog.Deploying;
import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.catalog.Edit;
import dev.tidelock.cluster.catalog.Enrolment;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.cluster.control.place.RepairPlan;
import dev.tidelock.cluster.control.term.CatalogWriter;
import dev.tidelock.cluster.control.term.Roster;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.cluster.shard.route.LeaderCalls;
import dev.tidelock.cluster.shard.steward.Regrouping;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The catalog leader's care of the shards: makes them, notices servers that stay away, and sees moves through. */
public final class Repairs {
    private static final Logger LOG = LoggerFactory.getLogger(Repairs.class);

    /** One attempt. Copying goes on at the shard meanwhile, however long it takes. */
    private static final Duration MOVE_PATIENCE = Duration.ofSeconds(10);

    private static final Duration MOVE_RETRY = Duration.ofMillis(250);
    private static final Duration WAIT_FOR_STRAGGLERS = Duration.ofSeconds(60);

    private final MemberConfig config;
    private final CatalogWriter writer;
    private final Roster roster;
    private final Calls calls;
    private final LeaderCalls leaders;
    private final Executor threads;
    private final Set<Regrouping.Move> underWay = ConcurrentHashMap.newKeySet();

    public Repairs(
            MemberConfig config,
            CatalogWriter writer,
            Roster roster,
            Calls calls,
            LeaderCalls leaders,
            Executor threads) {
        this.config = config;
        this.writer = writer;
        this.roster = roster;
        this.calls = calls;
        this.leaders = leaders;
        this.threads = threads;
    }

    public void review() {
        writer.update(this::markAway);
        if (!gathered(writer.committed())) {
            return;
        }
        writer.update(RepairPlan::evict);
        if (roster.hasHeardAll()) {
            writer.update(edit -> RepairPlan.house(edit, roster));
        }
        writer.update(edit -> edit.base().dataShards().stream()
                .filter(shard -> cannotForm(shard) && !isToStartShort(shard))
                .forEach(shard -> edit.put(shard.movingTo(
                        shard.copies().stream().filter(roster::usable).toList()))));
        writer.committed().dataShards().stream().filter(this::isToStartShort).forEach(this::startShort);
        writer.update(edit -> RepairPlan.move(edit, roster));
        Catalog catalog = writer.committed();
        catalog.shards().stream().filter(Shard::moving).forEach(shard -> {
            var move = new Regrouping.Move(shard.id(), catalog.shards().stamp(shard.id()));
            // The move may have ended long ago, if the catalog was rolled back. The joiner would then know.
            boolean doubtful =
                    shard.joiners().stream().filter(shard.target()::contains).anyMatch(catalog.history()::awaits);
            if (!doubtful && underWay.add(move)) {
                threads.execute(() -> carryOut(shard, move));
            }
        });
    }

    /** A new cluster places no copy until its servers are all there, or some have kept it waiting too long. */
    private boolean gathered(Catalog catalog) {
        int expected =
                Math.max(config.expectedServers(), catalog.copies(Shard.CATALOG).size());
        int machines = catalog.copyCount() == Shard.MOST_COPIES ? Shard.MOST_COPIES : 0;
        return !catalog.dataShards().isEmpty()
                || catalog.members().size() >= Math.max(expected, machines)
                || roster.sinceLastJoin().compareTo(WAIT_FOR_STRAGGLERS) > 0;
    }

    private void markAway(Edit edit) {
        for (Enrolment enrolment : edit.base().members()) {
            String server = enrolment.server().id();
            if (enrolment.state() == Enrolment.State.ACTIVE
                    && roster.uselessFor(server, config.timing().replaceAfter())) {
                LOG.warn(
                        "Server {} {}; replacing its copies",
                        server,
                        roster.present(server) ? "cannot use its disk" : "stays silent");
                edit.put(enrolment.in(Enrolment.State.AWAY));
            }
        }
    }

    /** A group first forms with all its copies, so one that is away or has no disk from the start would block it for good. */
    private boolean cannotForm(Shard shard) {
        List<String> unusable =
                shard.copies().stream().filter(server -> !roster.usable(server)).toList();
        if (unusable.isEmpty()
                || roster.wasLed(shard)
                || 2 * unusable.size() >= shard.copies().size()) {
            return false;
        }
        List<Deployment> users = writer.committed().deployments().on(shard.id()).toList();
        // A deploy does not wait for a server that has itself said that its disk is unfit.
        boolean urgent =
                !users.isEmpty() && roster.hasHeardAll() && unusable.stream().anyMatch(roster::present);
        return users.stream().allMatch(user -> keepsNothingOn(user, shard))
                && (urgent
                        || unusable.stream()
                                .anyMatch(server -> roster.uselessFor(
                                        server, config.timing().replaceAfter())));
    }

    /** Whether only a layout that has never run is placed there. */
    private static boolean keepsNothingOn(Deployment user, Shard shard) {
        return switch (user.state()) {
            case Deploying.Installing _, Deploying.Abandoning _, Changing.Freezing _ ->
                !isOn(user.state().installed(), shard);
            default -> false;
        };
    }

    private static boolean isOn(@Nullable Layout layout, Shard shard) {
        return layout != null && layout.shards().contains(shard.id());
    }

    /** A move to only some of its copies, of a shard that has not formed, is the logged intent to start it on those. Any leader carries it out. */
    private boolean isToStartShort(Shard shard) {
        Catalog catalog = writer.committed();
        return shard.moving()
                && shard.target().size() < shard.copies().size()
                && shard.copies().containsAll(shard.target())
                && shard.target().stream().allMatch(roster::usable)
                // If the absent copy has returned, some of the others may already have been told to go on without it.
                && (cannotForm(shard)
                        || (shard.target().size() < catalog.copyCountOf(shard)
                                && roster.hasHeardAll()
                                && !roster.wasLed(shard)
                                && catalog.deployments().on(shard.id()).allMatch(user -> keepsNothingOn(user, shard))));
    }

    /** What {@code recover} does, but with no risk, since no connector has run on the shard. */
    private void startShort(Shard shard) {
        LOG.info("Starting {} on {} alone", Shard.label(shard.id()), shard.target());
        var force = new Regrouping.Force(shard.id(), shard.target());
        calls.all(shard.target(), server -> calls.call(server, Regrouping.FORCE, force, MOVE_PATIENCE));
        writer.update(edit -> edit.put(shard.restingOn(shard.target())));
    }

    private void carryOut(Shard shard, Regrouping.Move move) {
        LOG.info("Moving {} from {} to {}", Shard.label(shard.id()), shard.copies(), shard.target());
        try {
            while (!Waiting.stopping() && current(writer.committed(), move)) {
                try {
                    leaders.call(shard.id(), Regrouping.MOVE, move, MOVE_PATIENCE);
                    writer.update(edit -> {
                        if (current(edit.base(), move)) {
                            edit.put(shard.restingOn(shard.target()));
                        }
                    });
                } catch (ClusterException e) {
                    if (!Waiting.stopping()) {
                        LOG.info("Still moving {}: {}", Shard.label(shard.id()), e.getMessage());
                    }
                    Waiting.sleep(MOVE_RETRY);
                }
            }
        } finally {
            underWay.remove(move);
        }
    }

    private static boolean current(Catalog catalog, Regrouping.Move move) {
        return catalog.shards().stamp(move.shard()) == move.stamp();
    }
}
