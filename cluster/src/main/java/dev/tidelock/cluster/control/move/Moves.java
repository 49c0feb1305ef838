package dev.tidelock.cluster.control.move;

import com.google.common.collect.ImmutableTable;
import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.api.Move;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.catalog.Enrolment;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.cluster.catalog.Layout.PartPlace;
import dev.tidelock.cluster.catalog.Mobility;
import dev.tidelock.cluster.catalog.Moving;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.cluster.control.deploy.Deployer;
import dev.tidelock.cluster.control.deploy.Partitions;
import dev.tidelock.cluster.control.rollout.Capacity;
import dev.tidelock.cluster.control.rollout.DiskRoom;
import dev.tidelock.cluster.control.rollout.Refusals;
import dev.tidelock.cluster.control.rollout.Rollouts;
import dev.tidelock.cluster.control.term.Attempt;
import dev.tidelock.cluster.control.term.CatalogWriter;
import dev.tidelock.cluster.control.term.Roster;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.rpc.Deadline;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.cluster.shard.order.Exports;
import dev.tidelock.cluster.shard.query.Queries;
import dev.tidelock.cluster.shard.route.LeaderCalls;
import dev.tidelock.engine.Space;
import dev.tidelock.engine.Stock;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Moves running parts between shards, at the catalog's leader, for the balancer and for operators. */
public final class Moves {
    private static final Logger LOG = LoggerFactory.getLogger(Moves.class);
    private static final Duration LOOK_PATIENCE = Duration.ofSeconds(5);
    /** A server that has just started replays its log before it leads. */
    private static final Duration LEAD_PATIENCE = Duration.ofSeconds(30);

    private static final Duration LEAD_POLL = Duration.ofMillis(50);

    private record Trip(PartPlace part, Shard to) {}

    private final CatalogWriter writer;
    private final Roster roster;
    private final Deployer deployer;
    private final Rollouts rollouts;
    private final Calls calls;
    private final LeaderCalls leaders;

    public Moves(
            CatalogWriter writer,
            Roster roster,
            Deployer deployer,
            Rollouts rollouts,
            Calls calls,
            LeaderCalls leaders) {
        this.writer = writer;
        this.roster = roster;
        this.deployer = deployer;
        this.rollouts = rollouts;
        this.calls = calls;
        this.leaders = leaders;
    }

    /**
     * Returns once the connector's part on shard {@code from} runs on shard {@code to}. Moves of different connectors
     * run side by side.
     *
     * @throws ClusterException {@code REFUSED} if the part stays where it was, and {@code UNAVAILABLE} if the move may
     *     yet happen
     */
    void move(String connector, int from, int to) {
        deployer.whenSettled(connector, () -> {
            Catalog catalog = writer.committed();
            Deployment deployment = catalog.deployed(connector);
            Shard target = catalog.shards().get(to);
            PartPlace part = deployment == null ? null : deployment.layout().part(from);
            if (deployment == null
                    || part == null
                    || target == null
                    || deployment.layout().keptAt() != null
                    || !Mobility.allows(catalog, deployment.layout(), part, target)) {
                throw refuse(connector + " may not move from shard " + from + " to " + to);
            }
            travel(deployment, new Trip(part, target));
            return true;
        });
    }

    public Move.Reply answer(Move request, Attempt attempt) {
        String name = request.connector();
        Partitions.Results<Move.Reply> all = new Partitions(writer, calls)
                .ifDivided(
                        name, partition -> answerForOne(new Move(partition, request.to(), request.release()), attempt));
        if (all == null) {
            return answerForOne(request, attempt);
        }
        List<Move.Reply> replies = all.orRefuse(
                all.answers().stream().anyMatch(Move.Reply::moved)
                        ? "the other partitions of " + name + " have been moved"
                        : "");
        Move.Reply first = replies.getFirst();
        return new Move.Reply(
                name,
                first.keptAt(),
                replies.stream().anyMatch(Move.Reply::moved),
                first.message().replace(first.connector(), name));
    }

    private Move.Reply answerForOne(Move request, Attempt attempt) {
        String name = request.connector();
        String server = request.to();
        if ((server == null) != request.release()) {
            throw new ClusterException(ClusterException.Kind.BAD_REQUEST, "a move needs either 'to' or 'release'");
        }
        writer.committed().requireDeployed(name);
        return deployer.whenSettled(name, () -> {
            if (server != null) {
                return moveTo(name, server, attempt);
            }
            change(name, layout -> layout.withKeptAt(null));
            return new Move.Reply(name, null, false, "The balancer may move " + name + ".");
        });
    }

    private Move.Reply moveTo(String name, String server, Attempt attempt) {
        Catalog catalog = writer.committed();
        Layout layout = catalog.requireDeployed(name).layout();
        List<Shard> there = shardsOf(catalog, server);
        List<PartPlace> away = layout.parts().stream()
                .filter(part -> there.stream().noneMatch(shard -> shard.id() == part.shard()))
                .toList();
        List<PartPlace> loose =
                away.stream().filter(part -> Mobility.isLoose(catalog, part)).toList();
        Optional<Trip> trip = (loose.isEmpty() ? away : loose)
                .stream()
                        .filter(part -> Mobility.isLoose(catalog, part) || !Mobility.isSpread(part))
                        .flatMap(part -> there.stream().map(shard -> new Trip(part, shard)))
                        .filter(way -> Mobility.allows(catalog, layout, way.part(), way.to()))
                        .findFirst();
        boolean moves = !loose.isEmpty() || trip.isPresent();
        if (!moves && away.size() == layout.parts().size()) {
            return new Move.Reply(
                    name, layout.keptAt(), false, "Nothing moved: placement rules tie all of " + name + " elsewhere.");
        }
        Shard target = trip.map(Trip::to).orElse(there.getFirst());
        awaitLead(server, target, layout);
        if (moves) {
            writer.update(edit -> attempt.noteWork(edit, List.of()));
        }
        if (trip.isPresent() && loose.size() <= 1) {
            travel(writer.committed().requireDeployed(name), trip.get());
        } else if (moves) {
            deployer.placeAgain(name, server);
        }
        // This comes last, since a later leader that refuses the request's repeat could not take it back.
        change(name, kept -> kept.withKeptAt(server));
        takeLeadBack(target);
        boolean whole =
                writer.committed().requireDeployed(name).layout().parts().size() == 1;
        return new Move.Reply(
                name,
                server,
                moves || attempt.earlierWork().isPresent(),
                name + " runs on " + server + (whole ? "" : ", as far as its placement rules allow")
                        + ", and stays until `tidelock move " + name + " --release`.");
    }

    /** The shards that the server usually leads, its own first. */
    private List<Shard> shardsOf(Catalog catalog, String server) {
        Enrolment.State state = catalog.requireServer(server).state();
        if (state != Enrolment.State.ACTIVE || !roster.present(server)) {
            throw refuse(
                    "server " + server + (state == Enrolment.State.ACTIVE ? " is down" : " is drained or removed"));
        }
        if (catalog.isDemoted(server)) {
            throw refuse("server " + server + " is demoted; run `demote " + server + " --undo` first");
        }
        List<Shard> shards = Mobility.shardsOf(catalog, server);
        if (shards.isEmpty() || shards.getFirst().siteDurable()) {
            throw refuse("server " + server + " has no shard of its own; `status` shows those that have");
        }
        return shards;
    }

    /** The balancer may have lent it. */
    private void takeLeadBack(Shard shard) {
        writer.update(edit -> {
            Shard now = edit.base().shards().get(shard.id());
            if (now != null && now.lentTo() != null) {
                edit.put(now.ledBy(now.intended().getFirst()));
            }
        });
    }

    private void awaitLead(String server, Shard shard, Layout layout) {
        takeLeadBack(shard);
        Deadline deadline = Deadline.after(LEAD_PATIENCE);
        var part = new Queries.PartOf(shard.id(), layout.id());
        while (calls.answers(List.of(server), _ -> calls.call(server, Exports.SPACE, part, LOOK_PATIENCE))
                .isEmpty()) {
            if (deadline.passed()) {
                throw refuse("server " + server + " does not lead its shard yet; `status` says what it waits for");
            }
            Waiting.sleep(LEAD_POLL);
            takeLeadBack(shard);
        }
    }

    private void travel(Deployment deployment, Trip trip) {
        String name = deployment.name();
        int from = trip.part().shard();
        int to = trip.to().id();
        requireRoom(deployment, from, to);
        try {
            writer.update(edit -> edit.put(new Deployment(
                    name,
                    new Moving.Sending(edit.base().requireDeployed(name).layout(), new Moving.Trip(from, to), null))));
        } catch (RuntimeException e) {
            rollouts.room.release(name);
            throw e;
        }
        rollouts.finish(name);
        LOG.info("Moved {} from shard {} to {}", name, from, to);
    }

    /** Looking first also spares the connector a move that would be stuck from its start. */
    private void requireRoom(Deployment deployment, int from, int to) {
        long id = deployment.layout().id();
        List<Integer> shards = Stream.concat(Stream.of(from, to), deployment.layout().shards().stream())
                .distinct()
                .toList();
        List<String> shortages;
        try {
            List<Space> spaces = calls.all(
                    shards, shard -> leaders.call(shard, Exports.SPACE, new Queries.PartOf(shard, id), LOOK_PATIENCE));
            Capacity.requireHandover(deployment.name(), spaces.getFirst(), _ -> true);
            long diskBytes =
                    leaders.call(from, Exports.COUNT, new Queries.PartOf(from, id), LOOK_PATIENCE).all().stream()
                            .mapToLong(Stock::diskBytes)
                            .sum();
            Map<Integer, Long> heapBytes = Map.of(to, spaces.getFirst().usedBytes());
            shortages =
                    DiskRoom.shortages(writer.committed(), calls, ImmutableTable.of(to, from, diskBytes), heapBytes);
            if (shortages.isEmpty()) {
                shortages = rollouts.room.reserve(deployment.name(), id, heapBytes);
            }
        } catch (ClusterException e) {
            throw Waiting.stopping() || e.kind() == ClusterException.Kind.REFUSED
                    ? e
                    : Refusals.cannotMove(deployment.name(), e);
        }
        if (!shortages.isEmpty()) {
            throw refuse(deployment.name() + " holds too much: " + shortages.getFirst() + "; take some items first");
        }
    }

    /** A rollout that is still copying the backlog then does its last stage again. */
    private void change(String name, UnaryOperator<Layout> change) {
        writer.update(edit -> {
            Deployment deployment = edit.base().requireDeployed(name);
            Layout next = change.apply(deployment.layout());
            if (!next.equals(deployment.layout())) {
                edit.put(deployment.withLayout(next));
            }
        });
    }

    private static ClusterException refuse(String message) {
        return new ClusterException(ClusterException.Kind.REFUSED, message);
    }
}
