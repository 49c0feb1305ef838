package dev.tidelock.cluster.control.repair;

import com.google.common.collect.Sets;
import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.api.Membership;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.CatalogView;
import dev.tidelock.cluster.catalog.Edit;
import dev.tidelock.cluster.catalog.Enrolment;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.cluster.control.place.CopyPlacer;
import dev.tidelock.cluster.control.place.LiveServers;
import dev.tidelock.cluster.control.term.CatalogWriter;
import dev.tidelock.cluster.rpc.Deadline;
import dev.tidelock.cluster.rpc.Waiting;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Demotes, drains and removes servers. It only records the wish: leaders hand over, and {@link Repairs} moves the copies. */
public final class Departures {
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    private final CatalogWriter writer;
    private final CatalogView view;
    private final LiveServers liveServers;

    public Departures(CatalogWriter writer, CatalogView view, LiveServers liveServers) {
        this.liveServers = liveServers;
        this.writer = writer;
        this.view = view;
    }

    public Membership.Reply demote(Membership.Demote request) {
        String server = request.server();
        var _ = requireMember(server);
        writer.update(edit -> edit.setDemoted(server, !request.undo()));
        return new Membership.Reply(
                server, "server " + server + (request.undo() ? " may lead again" : " is demoted until this is undone"));
    }

    private Enrolment.State requireMember(String server) {
        Enrolment.State state = writer.committed().requireServer(server).state();
        if (state == Enrolment.State.REMOVED) {
            writer.confirm();
            throw refuse("server " + server + " was removed; to add it again, start it with an empty data folder");
        }
        return state;
    }

    public Membership.Reply drain(Membership.Drain request) {
        String server = request.server();
        Enrolment.State state = requireMember(server);
        if (request.undo()) {
            undoIfAsked(request);
            return new Membership.Reply(
                    server,
                    "server " + server + " takes copies again"
                            + (state == Enrolment.State.AWAY ? " once it is back" : ""));
        }
        empty(server);
        return new Membership.Reply(
                server, "server " + server + " holds no copies, and gets none until this is undone");
    }

    /** That also ends the wait of the call which began the drain. */
    public void undoIfAsked(Membership.Drain request) {
        writer.update(edit -> {
            Enrolment enrolment = edit.base().requireServer(request.server());
            if (request.undo() && enrolment.state() == Enrolment.State.DRAINING) {
                edit.put(enrolment.in(Enrolment.State.ACTIVE));
            }
        });
    }

    public Membership.Reply remove(Membership.Remove request) {
        String server = request.server();
        empty(server);
        writer.update(edit -> {
            requireLeaving(edit.base(), server);
            edit.put(edit.base().requireServer(server).in(Enrolment.State.REMOVED));
            edit.setDemoted(server, false);
            edit.base().shards().stream()
                    .filter(shard -> server.equals(shard.home()))
                    .forEach(shard -> edit.put(shard.withHome(null)));
        });
        return new Membership.Reply(server, "server " + server + " is removed, and stops if it is running");
    }

    private void empty(String server) {
        writer.update(edit -> begin(edit, server));
        Deadline deadline = Deadline.after(PATIENCE);
        while (true) {
            // Once this leader is deposed, the view moves on without its copy.
            long seen = view.get().version();
            Catalog catalog = writer.committed();
            if (held(catalog, server).isEmpty()) {
                return;
            }
            requireLeaving(catalog, server);
            if (deadline.passed()) {
                List<String> left = held(catalog, server).stream()
                        .map(shard -> Shard.label(shard.id()))
                        .toList();
                throw Waiting.unavailable(
                        "server " + server + " is still draining: it holds " + String.join(", ", left));
            }
            view.awaitAfter(seen, deadline.left());
        }
    }

    private void begin(Edit edit, String server) {
        Enrolment enrolment = edit.base().requireServer(server);
        if (leaving(enrolment)) {
            return;
        }
        held(edit.base(), server).forEach(shard -> requireMajority(edit.base(), shard));
        CopyPlacer placer = new CopyPlacer(edit.base(), liveServers.disksOnly());
        Set<String> others = edit.base().members().stream()
                .filter(Departures::leaving)
                .map(other -> other.server().id())
                .collect(Collectors.toSet());
        Set<String> all = Sets.union(others, Set.of(server));
        for (Shard shard : edit.base().shards().stream().toList()) {
            boolean own = shard.intended().contains(server);
            // It may also be the one place to which a drain that is under way can take a copy.
            if (!placer.canReplace(shard, all) && (own || placer.canReplace(shard, others))) {
                throw refuse("no other machine" + (shard.siteDurable() ? " at site " + shard.site() : "") + " can take "
                        + (own ? "server " + server + "'s" : "a draining server's") + " copy of "
                        + Shard.label(shard.id()) + (liveServers.chunkBytes(shard) > 0 ? ", with room on its disk" : "")
                        + "; add a server first");
            }
        }
        edit.put(enrolment.in(Enrolment.State.DRAINING));
    }

    /** Only a shard's leader can give up a copy. */
    private static void requireMajority(Catalog catalog, Shard shard) {
        List<String> away = shard.holders().stream()
                .map(catalog.servers()::get)
                .filter(known -> known != null && known.state() == Enrolment.State.AWAY)
                .map(known -> known.server().id())
                .toList();
        if (2 * (shard.holders().size() - away.size()) <= shard.copies().size()) {
            throw refuse(Shard.label(shard.id()) + " cannot move a copy while " + String.join(", ", away)
                    + " stay away; start them, or `recover` it first");
        }
    }

    private static ClusterException refuse(String message) {
        return new ClusterException(ClusterException.Kind.REFUSED, message);
    }

    private static void requireLeaving(Catalog catalog, String server) {
        if (!leaving(catalog.requireServer(server))) {
            throw refuse("the drain of server " + server + " was undone");
        }
    }

    private static boolean leaving(Enrolment enrolment) {
        return enrolment.state() == Enrolment.State.DRAINING || enrolment.state() == Enrolment.State.REMOVED;
    }

    private static List<Shard> held(Catalog catalog, String server) {
        return catalog.shards().stream()
                .filter(shard -> shard.holders().contains(server))
                .toList();
    }
}
