package dev.tidelock.cluster.control;

import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.api.Membership;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.CatalogView;
import dev.tidelock.cluster.catalog.Edit;
import dev.tidelock.cluster.catalog.Enrolment;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.cluster.rpc.Deadline;
import dev.tidelock.cluster.rpc.Waiting;
import java.time.Duration;
import java.util.List;

/** Drains and removes servers. It only records the wish; {@link Repairs} moves the copies. */
final class Departures {
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    private final CatalogWriter writer;
    private final CatalogView view;

    Departures(CatalogWriter writer, CatalogView view) {
        this.writer = writer;
        this.view = view;
    }

    Membership.Reply drain(Membership.Drain request) {
        String server = request.server();
        if (request.undo()) {
            writer.update(edit -> {
                Enrolment enrolment = edit.base().requireServer(server);
                if (enrolment.state() == Enrolment.State.DRAINING) {
                    edit.put(enrolment.in(Enrolment.State.ACTIVE));
                }
            });
            return new Membership.Reply(server, "server " + server + " takes copies again");
        }
        empty(server);
        return new Membership.Reply(
                server, "server " + server + " holds no copies, and gets none until this is undone");
    }

    Membership.Reply remove(Membership.Remove request) {
        String server = request.server();
        empty(server);
        writer.update(edit -> {
            requireLeaving(edit.base(), server);
            edit.put(edit.base().requireServer(server).in(Enrolment.State.REMOVED));
            edit.base().shards().stream()
                    .filter(shard -> server.equals(shard.home()))
                    .forEach(shard -> edit.put(shard.withHome(null)));
        });
        return new Membership.Reply(server, "server " + server + " is removed, and stops if it is running");
    }

    private void empty(String server) {
        writer.update(edit -> begin(edit, server));
        Deadline deadline = Deadline.after(PATIENCE);
        for (Catalog catalog = writer.committed(); !held(catalog, server).isEmpty(); catalog = writer.committed()) {
            requireLeaving(catalog, server);
            if (deadline.passed()) {
                List<String> left = held(catalog, server).stream()
                        .map(shard -> Shard.label(shard.id()))
                        .toList();
                throw Waiting.unavailable(
                        "server " + server + " is still draining: it holds " + String.join(", ", left));
            }
            view.awaitAfter(catalog.version(), deadline.left());
        }
    }

    private static void begin(Edit edit, String server) {
        Enrolment enrolment = edit.base().requireServer(server);
        if (leaving(enrolment)) {
            return;
        }
        CopyPlacer placer = new CopyPlacer(edit.base(), Attendance.EVERYONE);
        for (Shard shard : held(edit.base(), server)) {
            if (shard.intended().contains(server)
                    && placer.without(shard.restingOn(shard.intended()), server).isEmpty()) {
                throw new ClusterException(
                        ClusterException.Kind.REFUSED,
                        "no other machine" + (shard.siteDurable() ? " at site " + shard.site() : "")
                                + " can take server " + server + "'s copy of " + Shard.label(shard.id())
                                + "; add a server first");
            }
        }
        edit.put(enrolment.in(Enrolment.State.DRAINING));
    }

    private static void requireLeaving(Catalog catalog, String server) {
        if (!leaving(catalog.requireServer(server))) {
            throw new ClusterException(ClusterException.Kind.REFUSED, "the drain of server " + server + " was undone");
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
