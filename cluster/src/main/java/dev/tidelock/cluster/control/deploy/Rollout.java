package dev.tidelock.cluster.control.deploy;

import com.google.protobuf.ByteString;
import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.catalog.Definition;
import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.catalog.Deployment.GivenUp;
import dev.tidelock.cluster.catalog.Deployment.Stage;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.cluster.catalog.Pruning;
import dev.tidelock.cluster.control.carry.Inheritance;
import dev.tidelock.cluster.control.carry.Inheritance.Found;
import dev.tidelock.cluster.control.carry.Layouts;
import dev.tidelock.cluster.control.term.CatalogWriter;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.rpc.Deadline;
import dev.tidelock.cluster.rpc.Method;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.cluster.shard.order.Exports;
import dev.tidelock.cluster.shard.order.Orders;
import dev.tidelock.cluster.shard.query.PartPorts;
import dev.tidelock.cluster.shard.query.Queries;
import dev.tidelock.cluster.shard.query.Taps;
import dev.tidelock.cluster.shard.route.LeaderCalls;
import dev.tidelock.cluster.upgrade.Conversion;
import dev.tidelock.engine.Portion;
import dev.tidelock.engine.Space;
import dev.tidelock.engine.Stock;
import dev.tidelock.engine.deploy.Remains;
import dev.tidelock.model.Part;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes one connector through the stages of {@link Deployment} until it is settled. Each stage may be done again from
 * its start, and the next is recorded before any of its orders is given.
 */
public final class Rollout {
    private static final Logger LOG = LoggerFactory.getLogger(Rollout.class);
    static final Duration ORDER_PATIENCE = Duration.ofSeconds(10);

    private static final Duration FILL_PATIENCE = Duration.ofMinutes(5);
    /** The connector stands still meanwhile, so one that does not drain is let go again. */
    private static final Duration DRAIN_PATIENCE = Duration.ofSeconds(10);

    private static final Duration DRAIN_POLL = Duration.ofMillis(10);
    private static final Duration RETRY_AFTER = Duration.ofMillis(500);
    private static final int CAUSES_SHOWN = 5;

    /** What a frozen connector holds, and whether its parts agree on that. */
    record Frozen(List<Found> stocks, boolean drained) {}

    private final String name;
    private final CatalogWriter writer;
    private final Calls calls;
    private final LeaderCalls leaders;
    private final Room room;
    private long stamp;
    private @Nullable ClusterException refusal;
    private volatile boolean stranded;
    private volatile boolean copying;
    private volatile String hindrance = "its shards have not answered yet";

    Rollout(String name, CatalogWriter writer, Calls calls, LeaderCalls leaders, Room room) {
        this.room = room;
        this.name = name;
        this.writer = writer;
        this.calls = calls;
        this.leaders = leaders;
    }

    static boolean isNeeded(Deployment deployment) {
        return !deployment.stage().settled() || Conversion.isDue(deployment);
    }

    /** Why it is taking long. */
    String hindrance() {
        return hindrance;
    }

    /** Whether it is a change that can be neither finished nor called off. */
    boolean isStranded() {
        return stranded;
    }

    /** Whether the connector runs as it was asked to, and only its backlog is still being copied. */
    boolean isCopying() {
        return copying;
    }

    /** Returns how many items were dropped, or throws why the connector was left as it was. */
    long run() {
        while (true) {
            var deployments = writer.committed().deployments();
            Deployment deployment = Objects.requireNonNull(deployments.get(name));
            if (!isNeeded(deployment)) {
                room.release(name);
                if (refusal != null) {
                    throw refusal;
                }
                return deployment.dropped();
            }
            stamp = deployments.stamp(name);
            try {
                if (Conversion.isDue(deployment)) {
                    convert(deployment);
                } else {
                    record(orForcing(deployment.forced(), perform(deployment)), null);
                }
            } catch (ClusterException e) {
                Waiting.sleep(RETRY_AFTER);
                if (!hindrance.equals(e.getMessage())) {
                    hindrance = String.valueOf(e.getMessage());
                    LOG.warn(
                            "Connector {} is still {}: {}",
                            name,
                            deployment.stage().word(),
                            hindrance);
                }
            }
        }
    }

    private Deployment orForcing(@Nullable GivenUp forced, Deployment next) {
        if (forced == null || next.stage() != Stage.RUNNING) {
            return next;
        }
        refusal = null;
        return next.at(Stage.FORCING).withForced(forced);
    }

    private void convert(Deployment deployment) {
        try {
            var shards = new ConversionShards(this, calls, leaders);
            Conversion.Step step = new Conversion(shards, layout -> writer.definition(layout.id())).next(deployment);
            record(step.row(), step.definition());
        } catch (Conversion.AmbiguousException e) {
            stranded = true;
            throw Waiting.unavailable(String.valueOf(e.getMessage()));
        }
    }

    private void record(Deployment next, @Nullable Definition redefined) {
        writer.update(edit -> {
            // A forced undeploy may have changed the stage meanwhile.
            if (edit.base().deployments().stamp(name) == stamp) {
                edit.put(next);
                if (next.keepsNothing()) {
                    Pruning.review(edit);
                }
                if (redefined != null) {
                    edit.put(next.layout().id(), redefined);
                }
            }
        });
    }

    private Deployment perform(Deployment deployment) {
        Layout layout = deployment.layout();
        Layout other = deployment.other();
        Layout coming = deployment.coming();
        if (coming != null && !writer.hasDefinition(coming.id())) {
            return salvage(
                    deployment,
                    coming,
                    new ClusterException(ClusterException.Kind.REFUSED, "its definition was lost with the catalog"));
        }
        return switch (deployment.stage()) {
            case FREEZING, STOPPING, FORCING -> freezeOrRefuse(deployment);
            case INSTALLING, REPLACING -> install(deployment);
            case RETIRING -> switchOver(deployment);
            case ABANDONING -> {
                order(layout, Orders.REMOVE);
                yield new Deployment(name, Stage.ABANDONING, other == null ? layout : other, null).at(Stage.STOPPED);
            }
            case FORGETTING -> {
                order(layout, Orders.REMOVE);
                yield deployment.forgotten();
            }
            case THAWING -> {
                order(layout, Orders.THAW);
                yield deployment.at(Stage.RUNNING);
            }
            case CONCLUDING, DISCARDING -> {
                conclude(layout);
                yield deployment.at(Stage.CLEARING);
            }
            case CLEARING -> {
                order(layout, Orders.RETIRE);
                yield deployment.at(Stage.STOPPED);
            }
            case MOVING -> moveOrStay(deployment);
            case STAYING -> relocation(deployment).stay();
            case SETTLING -> {
                refusal = null;
                yield relocation(deployment).settle((from, to) -> awaitChunks(deployment, List.of(from), List.of(to)));
            }
            case RUNNING, STOPPED -> deployment;
        };
    }

    /** No new part fires before all have their clients, so none can pass over a request that an old part has saved. */
    private Deployment switchOver(Deployment deployment) {
        Layout layout = deployment.layout();
        Layout before = deployment.other();
        if (before != null && !before.hasRetired()) {
            Inheritance clients = closePorts(before, ports(layout));
            if (!layout.closedPorts().keySet().containsAll(clients.closedPorts().keySet())) {
                // A port that goes has had its first client since the stock was counted.
                return deployment.withLayout(layout.withClosedPorts(clients.closedPorts()));
            }
            calls.all(layout.shards(), shard -> fill(target(layout, shard), null, Portion.CLIENTS, before, clients));
            new RedirectedStreams(calls, leaders).await(before, layout);
        }
        if (before == null) {
            order(layout, Orders.THAW);
        } else {
            awaitChunks(deployment, before.shards(), layout.shards());
            order(before, Orders.REMOVE);
        }
        return deployment.at(Stage.RUNNING);
    }

    /**
     * Ends a deploy that a backup has made impossible to finish, since the catalog lacks its definition or a shard holds
     * other items than it did. Only the shards know how far it got.
     */
    private Deployment salvage(Deployment deployment, Layout coming, ClusterException cause) {
        Layout before = deployment.going();
        List<Orders.Held> parts = order(coming, Orders.LOOK);
        if (parts.stream().allMatch(held -> held.part() != null)) {
            return new Deployment(name, Stage.RETIRING, coming, before);
        }
        if (deployment.stage() == Stage.INSTALLING) {
            refusal = cause;
            return new Deployment(name, Stage.ABANDONING, coming, before);
        }
        // What has fired cannot be taken back.
        if (parts.stream().anyMatch(Orders.Held::runs)) {
            stranded = true;
            throw Waiting.unavailable("only some of its parts have changed, and " + cause.getMessage()
                    + ". Put back a later backup, or use `undeploy --force`");
        }
        order(coming, Orders.REMOVE);
        refusal = cause;
        return new Deployment(name, Stage.THAWING, Objects.requireNonNull(before), null);
    }

    private Deployment moveOrStay(Deployment deployment) {
        try {
            return relocation(deployment).move();
        } catch (ClusterException e) {
            if (Waiting.stopping()) {
                throw e;
            }
            if (refusal != null) {
                Waiting.sleep(RETRY_AFTER);
            }
            hindrance = String.valueOf(e.getMessage());
            LOG.warn("Calling off the move of {}: {}", name, hindrance);
            refusal = cannotMove(name, e);
            return deployment.moving(Stage.STAYING, deployment.layout());
        }
    }

    /**
     * New parts run as soon as they list their chunks, which their copies then fetch. The old parts may go only when this
     * returns, since theirs may be the only files until then.
     *
     * <p>A connector whose copy is given up stands still from then on, since a take would keep a chunk that nobody waits for.
     */
    private void awaitChunks(Deployment deployment, List<Integer> sources, List<Integer> shards) {
        Layout layout = deployment.layout();
        boolean withItems = deployment.forced() == null;
        if (withItems) {
            order(layout, Orders.THAW);
        }
        while (deployment.forced() != GivenUp.ITEMS_AND_OUTCOMES) {
            if (writer.committed().deployments().stamp(name) != stamp) {
                throw Waiting.unavailable("a forced undeploy has given its copy up");
            }
            if (!withItems) {
                var _ = drain(layout);
            }
            int lacking = calls
                    .all(
                            shards,
                            shard -> leaders.call(
                                    shard,
                                    Orders.AWAIT_CHUNKS,
                                    new Orders.Copying(target(layout, shard), sources, withItems),
                                    ORDER_PATIENCE))
                    .stream()
                    .mapToInt(Integer::intValue)
                    .sum();
            if (lacking == 0) {
                return;
            }
            copying = true;
            hindrance = "it runs, and about %d MiB of its %s have yet to be copied"
                    .formatted(lacking, withItems ? "backlog" : "kept outcomes");
        }
    }

    private Relocation relocation(Deployment deployment) {
        return new Relocation(deployment, stamp, () -> definition(deployment.layout()), calls, leaders);
    }

    private Deployment freezeOrRefuse(Deployment deployment) {
        try {
            Layout next = deployment.other();
            if (next != null) {
                // Once it is being replaced, the connector would stand still for as long as a new shard has no leader.
                calls.all(next.shards(), shard -> room.space(shard, next.id()));
            }
            Deployment decided = decide(deployment, pause(deployment));
            return decided.stage() == Stage.THAWING
                    ? decided
                    : deployment.endedBy(decided, countSteps(deployment.layout()));
        } catch (ClusterException e) {
            if (Waiting.stopping() || deployment.forced() != null) {
                throw e;
            }
            refusal = e.kind() == ClusterException.Kind.REFUSED ? e : cannotStop(name, e);
            return deployment.at(Stage.THAWING);
        }
    }

    private Deployment decide(Deployment deployment, Frozen frozen) {
        List<Found> stocks = frozen.stocks();
        Layout layout = deployment.layout();
        Layout next = deployment.other();
        if (next != null) {
            Definition after = definition(next);
            Inheritance inheritance =
                    new Inheritance(stocks, layout, writer.definitionBefore(layout, next, after), after);
            if (!inheritance.losses().isEmpty()) {
                refusal = unsafe(inheritance);
                return new Deployment(name, Stage.THAWING, inheritance.refused(layout), null);
            }
            requireRoom(inheritance, layout);
            rehearse(after);
            return new Deployment(name, Stage.REPLACING, next.withLineage(inheritance.lineage()), layout);
        }
        if (deployment.stage() == Stage.STOPPING) {
            requireStoppable(deployment, stocks);
        }
        List<Found> left = freeze(layout, layout.shards(), null);
        List<Stock> held = frozen.drained() ? Found.stocks(left) : remains(layout);
        long dropped = Inheritance.undelivered(held, layout).stream()
                .mapToLong(Stock::items)
                .sum();
        Stage stage = dropped > 0 ? Stage.DISCARDING : frozen.drained() ? Stage.CLEARING : Stage.CONCLUDING;
        return new Deployment(
                name,
                stage,
                layout.withClosedPorts(Layouts.closedPorts(left)),
                null,
                null,
                dropped,
                null,
                null,
                false,
                null);
    }

    private long countSteps(Layout layout) {
        return calls
                .all(
                        layout.shards(),
                        shard ->
                                leaders.call(shard, Taps.COUNT, new Queries.PartOf(shard, layout.id()), ORDER_PATIENCE))
                .stream()
                .mapToLong(Long::longValue)
                .sum();
    }

    private void conclude(Layout layout) {
        order(layout, Orders.CONCLUDE, decisions(layout));
    }

    /** What the buffers and cells of a connector that has not drained hold, and what is on its way to them. */
    List<Stock> remains(Layout layout) {
        List<ByteString> decisions = decisions(layout);
        return Remains.total(order(layout, Orders.REMAINS, decisions).stream()
                .flatMap(stocks -> stocks.all().stream())
                .toList());
    }

    private List<ByteString> decisions(Layout layout) {
        return order(layout, Orders.DECISIONS).stream()
                .map(Orders.Decided::record)
                .toList();
    }

    /** What is on its way to a part that is lost, or that does not fit its heap, never arrives. Only force gets past that. */
    Frozen pause(Deployment deployment) {
        Layout layout = deployment.layout();
        List<Orders.Drain> parts = drain(layout);
        boolean drained = !anyBusy(parts);
        if (!drained && deployment.stage() != Stage.FORCING) {
            if (!parts.contains(Orders.Drain.LOST) && !parts.contains(Orders.Drain.OUT_OF_STEP)) {
                throw Waiting.unavailable("a step stayed in doubt for " + DRAIN_PATIENCE.toSeconds() + " s"
                        + (deployment.stage() == Stage.STOPPING ? ", which `undeploy --force` would end" : ""));
            }
            throw refuse(
                    name + " has undelivered items",
                    List.of("they are on their way to a part that is lost"),
                    "drop them with `undeploy --force`");
        }
        return new Frozen(count(calls, leaders, layout, ORDER_PATIENCE), drained);
    }

    private List<Orders.Drain> drain(Layout layout) {
        Deadline deadline = Deadline.after(DRAIN_PATIENCE);
        List<Orders.Drain> parts = order(layout, Orders.PAUSE);
        while (anyBusy(parts) && !deadline.passed()) {
            Waiting.sleep(DRAIN_POLL);
            parts = order(layout, Orders.PAUSE);
        }
        return parts;
    }

    /** A recovered catalog may lack the definition, but each new part has its own. */
    private List<PartPorts> ports(Layout layout) {
        Definition definition = writer.definition(layout.id());
        if (definition != null) {
            return definition.plan().parts().stream().map(PartPorts::of).toList();
        }
        return calls.all(
                layout.shards(),
                shard -> leaders.call(shard, Queries.PORTS, new Queries.PartOf(shard, layout.id()), ORDER_PATIENCE));
    }

    private Inheritance closePorts(Layout before, List<PartPorts> after) {
        Set<String> saving =
                after.stream().flatMap(part -> part.saving().stream()).collect(Collectors.toSet());
        return new Inheritance(freeze(before, before.portShards(), saving), before, after);
    }

    /** Closes the ports on those shards, and returns what their parts then hold. */
    private List<Found> freeze(Layout layout, List<Integer> shards, @Nullable Set<String> savingPorts) {
        return gather(
                calls,
                shards,
                shard -> leaders.call(
                        shard, Orders.FREEZE, new Orders.Freeze(target(layout, shard), savingPorts), ORDER_PATIENCE));
    }

    private static List<Found> gather(Calls calls, List<Integer> shards, IntFunction<Exports.Stocks> ask) {
        return Found.joinHalves(
                calls
                        .all(
                                shards,
                                shard -> ask.apply(shard).all().stream()
                                        .map(stock -> new Found(shard, stock))
                                        .toList())
                        .stream()
                        .flatMap(List::stream)
                        .toList());
    }

    private static boolean anyBusy(List<Orders.Drain> parts) {
        return parts.contains(Orders.Drain.BUSY) || parts.contains(Orders.Drain.OUT_OF_STEP);
    }

    /** How much each end of a connector holds. */
    static List<Found> count(Calls calls, LeaderCalls leaders, Layout layout, Duration patience) {
        return gather(
                calls,
                layout.shards(),
                shard -> leaders.call(shard, Exports.COUNT, new Queries.PartOf(shard, layout.id()), patience));
    }

    private Deployment install(Deployment deployment) {
        Layout layout = deployment.layout();
        Layout before = deployment.other();
        Layout source = Objects.requireNonNullElse(before, layout);
        boolean replacing = deployment.stage() == Stage.REPLACING;
        List<Found> stocks = before == null
                ? List.of()
                : count(calls, leaders, before, ORDER_PATIENCE).stream()
                        .filter(held -> replacing || held.stock().kind().port())
                        .toList();
        Definition after = definition(layout);
        Inheritance inheritance = replacing
                ? new Inheritance(stocks, source, writer.definitionBefore(source, layout, after), after)
                : new Inheritance(stocks, source, null, after);
        try {
            if (!inheritance.losses().isEmpty()) {
                throw unsafe(inheritance);
            }
            // A replacement was weighed and rehearsed before it was recorded, but heaps may have shrunk since.
            if (replacing) {
                requireHandover(inheritance, shard -> room.space(shard, source.id()));
            } else {
                requireRoom(inheritance, source);
                rehearse(after);
            }
        } catch (ClusterException e) {
            if (e.kind() != ClusterException.Kind.REFUSED) {
                throw e;
            }
            if (replacing) {
                return salvage(deployment, layout, e);
            }
            refusal = e;
            return new Deployment(name, Stage.ABANDONING, layout, before);
        }
        return install(deployment, after, inheritance, replacing ? Portion.STOCK : Portion.ALL);
    }

    Deployment install(Deployment deployment, Definition after, Inheritance inheritance, Portion portion) {
        Layout layout = deployment.layout();
        Layout before = deployment.other();
        Layout source = Objects.requireNonNullElse(before, layout);
        calls.all(after.plan().parts(), part -> fill(target(layout, part.shard()), part, portion, source, inheritance));
        return new Deployment(name, Stage.RETIRING, layout.withClosedPorts(inheritance.closedPorts()), before);
    }

    private boolean fill(
            Orders.Target target, @Nullable Part part, Portion portion, Layout source, Inheritance inheritance) {
        List<Orders.Consignment> consignments = inheritance.consignments(target.shard());
        var order = new Orders.Install(target, part, portion, source.id(), consignments, inheritance.heirs());
        Duration patience = consignments.isEmpty() ? ORDER_PATIENCE : FILL_PATIENCE;
        String obstacle =
                leaders.call(target.shard(), Orders.INSTALL, order, patience).hindrance();
        if (obstacle != null) {
            throw Waiting.unavailable(obstacle);
        }
        return true;
    }

    private ClusterException unsafe(Inheritance inheritance) {
        return refuse(
                "the change to " + name + " would drop or misplace acknowledged items",
                inheritance.losses(),
                "take them first, or deploy with those flags");
    }

    private void requireRoom(Inheritance inheritance, Layout before) {
        List<String> fullDisks = DiskRoom.shortages(writer.committed(), calls, inheritance.diskBytes());
        if (!fullDisks.isEmpty()) {
            throw refuse(
                    "the change to " + name + " would fill a disk", fullDisks, "make room, or take some items first");
        }
        Map<Integer, Space> spaces = new HashMap<>();
        IntFunction<Space> space = shard -> spaces.computeIfAbsent(shard, _ -> room.space(shard, before.id()));
        requireHandover(inheritance, space);
        Map<Integer, Long> needs = inheritance.needs(shard -> space.apply(shard).usedBytes());
        List<String> shortages = room.reserve(name, before.id(), needs);
        if (!shortages.isEmpty()) {
            throw refuse(
                    "the change to " + name + " would exhaust a server's memory",
                    shortages,
                    "take some items first, or spread it over more servers");
        }
    }

    private void requireHandover(Inheritance inheritance, IntFunction<Space> space) {
        inheritance
                .carried()
                .asMap()
                .forEach((shard, buffers) -> requireHandover(name, space.apply(shard), buffers::contains));
    }

    public static void requireHandover(String name, Space source, Predicate<String> buffers) {
        if (!source.canHandOver(buffers)) {
            throw refuse(
                    name + " has more open groups or jobs than its servers' heaps can carry over",
                    Objects.requireNonNull(source.shelved()).keySet().stream()
                            .filter(buffers)
                            .sorted()
                            .toList(),
                    "restart the servers with larger heaps, or purge those buffers");
        }
    }

    private static void rehearse(Definition definition) {
        definition.plan().parts().forEach(TrialInstall::requireInstallable);
    }

    Definition definition(Layout layout) {
        Definition definition = writer.definition(layout.id());
        if (definition == null) {
            throw Waiting.unavailable("its definition was lost when the catalog was recovered");
        }
        return definition;
    }

    private <R> List<R> order(Layout layout, Method<Orders.Target, R> method) {
        return calls.all(layout.shards(), shard -> leaders.call(shard, method, target(layout, shard), ORDER_PATIENCE));
    }

    private <R> List<R> order(Layout layout, Method<Orders.Conclusion, R> method, List<ByteString> decisions) {
        return calls.all(
                layout.shards(),
                shard -> leaders.call(
                        shard, method, new Orders.Conclusion(target(layout, shard), decisions), ORDER_PATIENCE));
    }

    Orders.Target target(Layout layout, int shard) {
        return new Orders.Target(shard, name, layout.id(), stamp);
    }

    /** All the conditions of an undeploy without force. */
    static void requireStoppable(Deployment stopping, List<Found> stocks) {
        String name = stopping.name();
        List<String> full = Inheritance.undelivered(Found.stocks(stocks), stopping.layout()).stream()
                .map(Inheritance::holds)
                .toList();
        if (!full.isEmpty()) {
            throw refuse(name + " has undelivered items", full, "take them first, or drop them with --force");
        }
        if (stopping.toForget()) {
            requireDone(name, stocks);
        }
    }

    static void requireDone(String name, List<Found> stocks) {
        List<String> keeping = Found.stocks(stocks).stream()
                .filter(stock -> stock.kind().port() && stock.items() > 0)
                .map(stock -> "port " + stock.name() + " keeps " + Inheritance.items(stock.items()))
                .toList();
        if (!keeping.isEmpty()) {
            throw refuse(
                    name + " has taken items for which no client has said done", keeping, "drop them with --force");
        }
    }

    static ClusterException cannotStop(String name, ClusterException cause) {
        return refuse(name + " cannot be stopped now", List.of(String.valueOf(cause.getMessage())), "nothing changed");
    }

    public static ClusterException cannotMove(String name, ClusterException cause) {
        return refuse(
                name + " cannot be moved now", List.of(String.valueOf(cause.getMessage())), "it runs where it did");
    }

    private static ClusterException refuse(String problem, List<String> causes, String advice) {
        String shown = causes.stream().limit(CAUSES_SHOWN).collect(Collectors.joining("; "));
        String more = causes.size() > CAUSES_SHOWN ? "; and " + (causes.size() - CAUSES_SHOWN) + " more" : "";
        return new ClusterException(ClusterException.Kind.REFUSED, problem + " (" + shown + more + "); " + advice);
    }
}
