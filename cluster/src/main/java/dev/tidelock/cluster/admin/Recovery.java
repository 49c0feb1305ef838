package dev.tidelock.cluster.admin;

import dev.tidelock.cluster.AdminCall;
import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.api.Membership;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.CatalogView;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.cluster.control.Controller;
import dev.tidelock.cluster.control.Follower;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.cluster.shard.CopyReport;
import dev.tidelock.cluster.shard.LeaderCalls;
import dev.tidelock.cluster.shard.Regrouping;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The operator's way out for a group that waits for copies, or for data, which are gone for good. */
final class Recovery {
    private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);
    private static final Duration PATIENCE = Duration.ofSeconds(20);

    /** Longer than it takes to ask every server. A call that is older was held up, and its caller may have moved on. */
    private static final Duration FRESH = Duration.ofSeconds(15);

    private final CatalogView view;
    private final Follower follower;
    private final Calls calls;
    private final LeaderCalls leaders;

    Recovery(CatalogView view, Follower follower, Calls calls, LeaderCalls leaders) {
        this.view = view;
        this.follower = follower;
        this.calls = calls;
        this.leaders = leaders;
    }

    Membership.Reply recover(Membership.Recover request, AdminCall call) {
        int id = request.shard();
        String label = Shard.label(id);
        List<String> everyone = view.get().members().stream()
                .map(enrolment -> enrolment.server().id())
                .toList();
        follower.fetchFrom(everyone, Duration.ofSeconds(3));
        Catalog catalog = view.get();
        Shard shard = catalog.shards().get(id);
        if (shard == null) {
            throw new ClusterException(ClusterException.Kind.NOT_FOUND, "the cluster has no shard " + id);
        }
        catalog.requireServer(request.server());
        Census census = Census.take(catalog, calls, everyone, false);
        // A copy that joined during a move may be a member already, and the only survivor with the latest records.
        List<String> later = census.laterThanOldFolders(shard);
        List<String> survivors = later.isEmpty()
                ? shard.holders().stream()
                        .filter(census.copies(id)::containsKey)
                        .toList()
                : later;
        List<String> lost = shard.holders().stream()
                .filter(server -> !survivors.contains(server))
                .toList();
        // A repeat finds a leader that the first attempt brought about, and must still record it.
        boolean forced = census.leader(id)
                .map(census.copies(id)::get)
                .filter(report -> !lost.isEmpty() && survivors.containsAll(report.members()))
                .isPresent();
        boolean outdated = census.hasOutdatedMembers(shard);
        if (!forced && !outdated && census.leader(id).isPresent()) {
            throw refuse(label + " has a leader, and repairs itself");
        }
        if (!later.isEmpty() && !later.contains(request.server())) {
            throw refuse("the copy of " + label + " on " + later.getFirst() + " is newer; recover from there");
        }
        if (!survivors.contains(request.server())) {
            throw refuse("no copy of " + label + " answers on server " + request.server() + "; its copies are on "
                    + String.join(", ", shard.holders()));
        }
        if (lost.isEmpty() && !outdated && census.copies(id).values().stream().noneMatch(CopyReport::stranded)) {
            throw refuse("every copy of " + label + " answers, so none is lost; `status` says what it waits for");
        }
        if (id != Shard.CATALOG && census.leader(Shard.CATALOG).isEmpty()) {
            throw refuse("the catalog has no leader; recover it first, as shard 0");
        }
        if (!request.confirm() && lost.isEmpty()) {
            throw refuse("recovering " + label
                    + " goes on with what damage or a backup has left of it, which may be nothing:"
                    + " acknowledged items may vanish or be delivered twice. Confirm to go on");
        } else if (!request.confirm()) {
            throw refuse("recovering " + label + " gives up its copies on " + String.join(", ", lost)
                    + ". What only they saved is lost: acknowledged items may vanish or be delivered twice."
                    + " Those servers must never start again with their old data. Confirm to go on");
        }
        if (System.nanoTime() - call.arrivedNanos() > FRESH.toNanos()) {
            throw Waiting.unavailable("this call was held up, and did nothing");
        }

        LOG.warn("Recovering {} from {}, giving up {}", label, survivors, lost);
        var force = new Regrouping.Force(id, survivors);
        if (!forced) {
            calls.all(survivors, server -> calls.call(server, Regrouping.FORCE, force, PATIENCE));
        }
        leaders.call(Shard.CATALOG, Controller.FORCED, force, PATIENCE);
        return new Membership.Reply(
                request.server(),
                label + " runs on " + String.join(", ", survivors) + ", and gets new copies by itself");
    }

    private static ClusterException refuse(String message) {
        return new ClusterException(ClusterException.Kind.REFUSED, message);
    }
}
