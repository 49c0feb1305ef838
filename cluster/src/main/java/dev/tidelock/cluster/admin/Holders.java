package dev.tidelock.cluster.admin;

import com.google.common.base.Ascii;
import com.google.common.collect.Comparators;
import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.api.Dead;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.rpc.Deadline;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.cluster.shard.order.FirstItemOrders;
import dev.tidelock.cluster.shard.query.Letters;
import dev.tidelock.cluster.shard.query.Queries;
import dev.tidelock.cluster.shard.route.LeaderCalls;
import dev.tidelock.engine.FirstItem;
import dev.tidelock.model.Buffer;
import dev.tidelock.model.DeadLetter;
import dev.tidelock.model.NearNames;
import dev.tidelock.net.Levels;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Shows the first item of one of a connector's buffers, or a cell's, and sets it aside. The catalog takes no part. */
final class Holders {
    private static final Duration PATIENCE = Duration.ofSeconds(15);
    private static final Duration LOOK_PATIENCE = Duration.ofSeconds(2);
    private static final Duration RETRY_AFTER = Duration.ofMillis(100);
    private static final int CHARACTERS_SHOWN = 200;

    private record Found(Layout layout, String holder, FirstItemOrders.Answer answer) {}

    private final String connector;
    private final Supplier<Catalog> catalog;
    private final Calls calls;
    private final LeaderCalls leaders;

    Holders(String connector, Supplier<Catalog> catalog, Calls calls, LeaderCalls leaders) {
        this.connector = connector;
        this.catalog = catalog;
        this.calls = calls;
        this.leaders = leaders;
    }

    Dead.First first(Dead.Look request) {
        Found found = order(request.buffer(), null, PATIENCE);
        if (found.answer().state() != FirstItem.State.THERE) {
            throw refusal(found.holder() + " has no item that could leave now");
        }
        Queries.Item item = found.answer().item();
        return new Dead.First(
                found.holder(),
                found.answer().id(),
                (item == null ? new Queries.Item("null", false) : item).json(request.asText()),
                item != null && item.opaque(),
                item == null);
    }

    Dead.Added setAside(Dead.Addition request) {
        Found found = order(request.buffer(), null, PATIENCE);
        boolean wasFirst = found.answer().state() == FirstItem.State.THERE
                && found.answer().id().equals(request.item());
        if (wasFirst) {
            found = order(found.holder(), request.item(), PATIENCE);
        }
        if (found.answer().state() == FirstItem.State.NO_DEAD_LETTERS) {
            throw refusal("no expression reads " + found.holder()
                    + ", so it has no dead letters; take its items, or `purge` it");
        }
        if (found.answer().state() != FirstItem.State.SET_ASIDE && !hasLetter(found.layout(), request.item())) {
            // A leader may have carried the order out, and failed before it answered.
            throw new ClusterException(
                    wasFirst ? ClusterException.Kind.UNCERTAIN : ClusterException.Kind.REFUSED,
                    ("item %s is no longer the first in %s, and is no dead letter now: it has flowed, it was set aside "
                                    + "and its letter was taken, or the connector was changed")
                            .formatted(request.item(), found.holder()));
        }
        return new Dead.Added(found.holder(), request.item());
    }

    /** For {@code why}: the item that it offers a failing step, which in a bag or a pool may be any, and the command that sets that very item aside. Empty if that cannot be seen. */
    Optional<String> advice(String holder) {
        try {
            FirstItemOrders.Answer first = order(holder, null, LOOK_PATIENCE).answer();
            Queries.Item item = first.item();
            return Optional.of("%s offers %s to that step; if that is the bad one, `%s --item %s` sets it aside"
                            .formatted(
                                    holder,
                                    item == null
                                            ? "a large item"
                                            : Ascii.truncate(item.json(), CHARACTERS_SHOWN, "..."),
                                    Problems.deadAdd(connector, holder),
                                    first.id()))
                    .filter(_ -> first.state() == FirstItem.State.THERE);
        } catch (ClusterException _) {
            return Optional.empty();
        }
    }

    /** Follows the connector through a move or a change, and waits for a place among its dead letters. */
    private Found order(String name, @Nullable String id, Duration patience) {
        Deadline deadline = Deadline.after(patience);
        while (true) {
            Catalog known = catalog.get();
            Layout layout = known.requireDeployed(connector).layout();
            var ends = new EndCensus(layout, layout.shards(), calls, leaders, LOOK_PATIENCE);
            String holder = outputMeant(name, ends);
            Integer shard = ends.holders().get(holder);
            if (shard == null && ends.silent().isEmpty()) {
                throw new ClusterException(
                        ClusterException.Kind.NOT_FOUND,
                        connector + " has no buffer or cell '" + name + "'"
                                + NearNames.suggest(name, ends.holders().keySet().stream()));
            }
            FirstItemOrders.Answer answer = shard == null
                    ? null
                    : ask(
                            known,
                            new FirstItemOrders.Order(new Queries.PartOf(shard, layout.id()), holder, id),
                            deadline);
            boolean lacksRoom = answer != null && answer.state() == FirstItem.State.NO_ROOM;
            if (answer != null && !lacksRoom && answer.state() != FirstItem.State.NOT_RUNNING) {
                return new Found(layout, holder, answer);
            }
            Waiting.sleep(RETRY_AFTER);
            if (deadline.passed()) {
                throw lacksRoom
                        ? refusal(
                                "the dead letters are at a limit, or their shard is out of reach; `status` says which")
                        : Waiting.unavailable(
                                "the shard of " + name + " does not run " + connector + " now; `status` says why");
            }
        }
    }

    private FirstItemOrders.Answer ask(Catalog known, FirstItemOrders.Order order, Deadline deadline) {
        try {
            Duration patience = Comparators.max(deadline.left(), LOOK_PATIENCE);
            return leaders.call(order.part().shard(), FirstItemOrders.FIRST_ITEM, order, patience);
        } catch (ClusterException e) {
            throw known.level() >= Levels.TYPED || e.kind() != ClusterException.Kind.UNAVAILABLE
                    ? e
                    : Waiting.unavailable(e.getMessage() + "; if release 0.5.0 leads shard "
                            + order.part().shard() + ", upgrade that server first");
        }
    }

    /** A keyed buffer's own name is that of its first output. It stands for another, if only that one is blocked. */
    private static String outputMeant(String name, EndCensus ends) {
        Set<String> blocked = ends.blockages().stream()
                .flatMap(blockage -> blockage.holders().stream())
                .filter(holder -> !ends.isCell(holder) && Buffer.nameAt(holder).equals(name))
                .collect(Collectors.toSet());
        return blocked.size() == 1 ? blocked.iterator().next() : name;
    }

    /** Only a repeat, or an order that came too late, pays for this search. */
    private boolean hasLetter(Layout layout, String id) {
        for (var letters = new Letters(leaders, layout); letters.hasMore(); ) {
            if (letters.next().stream()
                    .map(letter -> letter.open().cause())
                    .anyMatch(cause -> cause != null && cause.error().startsWith(DeadLetter.byOperator(id)))) {
                return true;
            }
        }
        return false;
    }

    private static ClusterException refusal(String why) {
        return new ClusterException(ClusterException.Kind.REFUSED, why);
    }
}
