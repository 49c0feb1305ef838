package dev.tidelock.cluster.admin;

import dev.tidelock.cluster.AdminCall;
import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.api.Membership;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.CatalogView;
import dev.tidelock.cluster.catalog.Enrolment;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.cluster.control.Controller;
import dev.tidelock.cluster.control.Follower;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.rpc.Deadline;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.cluster.shard.CopyReport;
import dev.tidelock.cluster.shard.LeaderCalls;
import dev.tidelock.cluster.shard.Regrouping;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The operator's way out for a group that waits for copies, or for data, which are gone for good. */
final class Recovery {
    private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);
    private static final Duration PATIENCE = Duration.ofSeconds(20);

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
        Set<String> heard = follower.fetchFrom(everyone, Duration.ofSeconds(3));
        Catalog catalog = view.get();
        Shard shard = catalog.shards().get(id);
        if (shard == null) {
            throw new ClusterException(ClusterException.Kind.NOT_FOUND, "the cluster has no shard " + id);
        }
        Enrolment chosen = catalog.requireServer(request.server());
        Census census = Census.take(catalog, calls, everyone, false);
        for (String server : shard.holders()) {
            if (heard.contains(server) && !census.answered(server)) {
                throw Waiting.unavailable("server " + server + " answered just now, and then did not");
            }
        }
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
        boolean afresh = shard.holders().stream().noneMatch(census::answered);
        if (afresh && id == Shard.CATALOG) {
            throw refuse("no server of the catalog answers. Start one of " + String.join(", ", shard.holders())
                    + " with an empty folder, anywhere, and recover from that");
        }
        if (afresh && !census.copies(id).isEmpty()) {
            throw refuse("a copy of " + label + " that the catalog does not know is on "
                    + String.join(", ", census.copies(id).keySet())
                    + "; put back a later catalog, or move that copy away");
        }
        if (afresh && (chosen.state() != Enrolment.State.ACTIVE || !census.answered(request.server()))) {
            throw refuse(
                    "server " + request.server() + " cannot take " + label + "; name one that is active and answers");
        }
        if (!afresh && !survivors.contains(request.server())) {
            throw refuse("no copy of " + label + " answers on server " + request.server() + "; its copies are on "
                    + String.join(", ", shard.holders()));
        }
        if (lost.isEmpty() && !outdated && census.copies(id).values().stream().noneMatch(CopyReport::stranded)) {
            throw refuse("every copy of " + label + " answers, so none is lost; `status` says what it waits for");
        }
        if (id != Shard.CATALOG && census.leader(Shard.CATALOG).isEmpty()) {
            throw refuse("the catalog has no leader; recover it first, as shard 0");
        }
        String risk = risk(label, lost, afresh) + Membership.Recover.CONFIRM;
        if (!request.confirm() || (request.risk() != null && !request.risk().equals(risk))) {
            throw refuse(risk);
        }
        RecoveryVersion.require(call, List.of(id), catalog, census);

        List<String> kept = afresh ? List.of(request.server()) : survivors;
        LOG.warn("Recovering {} from {}, giving up {}", label, kept, lost);
        var force = new Regrouping.Force(id, kept);
        if (afresh) {
            // The server starts its copy when the catalog says so. That copy then waits for an operator, as any empty
            // one.
            leaders.call(Shard.CATALOG, Controller.FORCED, force, PATIENCE);
            awaitCopy(id, request.server());
        }
        if (!forced) {
            calls.all(kept, server -> calls.call(server, Regrouping.FORCE, force, PATIENCE));
        }
        leaders.call(Shard.CATALOG, Controller.FORCED, force, PATIENCE);
        return new Membership.Reply(
                request.server(),
                label + " runs on " + String.join(", ", kept) + ", and gets new copies by itself"
                        + (lost.isEmpty() ? "" : ". It has given up those on " + String.join(", ", lost)));
    }

    private static String risk(String label, List<String> lost, boolean afresh) {
        if (lost.isEmpty()) {
            return "recovering " + label + " goes on with what damage or a backup has left of it, which may be nothing:"
                    + " acknowledged items may vanish or be delivered twice.";
        }
        return "recovering " + label + " gives up its copies on " + String.join(", ", lost)
                + (afresh
                        ? ", which are all that it has. It starts empty, and all its items vanish."
                        : ". What only they saved is lost: acknowledged items may vanish or be delivered twice.")
                + " Those servers must never start again with their old data.";
    }

    private void awaitCopy(int shard, String server) {
        Deadline deadline = Deadline.after(PATIENCE);
        while (Census.take(view.get(), calls, List.of(server), false).copies(shard).values().stream()
                .noneMatch(copy -> copy.stranded() || copy.leading())) {
            if (deadline.passed()) {
                throw Waiting.unavailable("server " + server + " has yet to start its copy of " + Shard.label(shard));
            }
            Waiting.sleep(Duration.ofMillis(50));
        }
    }

    private static ClusterException refuse(String message) {
        return new ClusterException(ClusterException.Kind.REFUSED, message);
    }
}
