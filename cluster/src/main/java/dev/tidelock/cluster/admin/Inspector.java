package dev.tidelock.cluster.admin;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.tidelock.automaton.cel.Keys;
import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.api.Describe;
import dev.tidelock.cluster.api.Inspect;
import dev.tidelock.cluster.api.LogStatus;
import dev.tidelock.cluster.api.Port;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.Definition;
import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.cluster.catalog.Subject;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.rpc.Method;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.cluster.shard.copy.Copies;
import dev.tidelock.cluster.shard.copy.Copy;
import dev.tidelock.cluster.shard.query.Letters;
import dev.tidelock.cluster.shard.route.LeaderCalls;
import dev.tidelock.cluster.shard.route.Leaders;
import dev.tidelock.compiler.Plan;
import dev.tidelock.engine.PartReport.EndReport;
import dev.tidelock.model.Connector;
import dev.tidelock.model.End;
import dev.tidelock.model.Operation;
import dev.tidelock.net.environment.Time;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Looks inside a deployed connector, for {@code inspect} and {@code describe}. It names the shards that are silent. */
final class Inspector {
    private static final Duration PATIENCE = Duration.ofSeconds(2);
    private static final int DEFAULT_ITEMS = 20;
    private static final int MAX_ITEMS = 10_000;

    /** Asks any copy of the catalog for the definition of a layout. */
    private static final Method<Long, Definition> DEFINITION = new Method<>("definition", Long.class, Definition.class);

    private record EndName(End.Kind kind, String name) {}

    /** Each holds several copies of its items meanwhile. */
    private final Semaphore inspecting = new Semaphore(2, true);

    private final Calls calls;
    private final LeaderCalls leaderCalls;
    private final Leaders leaders;
    // A console asks again every second, and a layout's definition never changes.
    private final Cache<Key, Definition> definitions = CacheBuilder.newBuilder()
            .maximumSize(4)
            .softValues()
            .ticker(Time.TICKER)
            .expireAfterAccess(Duration.ofMinutes(1))
            .build();

    Inspector(Calls calls, LeaderCalls leaderCalls, Leaders leaders) {
        this.calls = calls;
        this.leaderCalls = leaderCalls;
        this.leaders = leaders;
    }

    void serve(Copies copies) {
        calls.serve(DEFINITION, layout -> {
            return Optional.ofNullable(copies.get(Shard.CATALOG))
                    .map(Copy::catalog)
                    .map(machine -> machine.definition(layout))
                    .orElseThrow(() -> Waiting.unavailable("this copy of the catalog does not have the connector"));
        });
    }

    Inspect.Reply inspect(Deployment deployment, Inspect request, ClosedPortCensus closed, boolean unconfirmed) {
        int limit = request.limit() == 0 ? DEFAULT_ITEMS : request.limit();
        if (limit < 0 || limit > MAX_ITEMS) {
            throw new ClusterException(
                    ClusterException.Kind.BAD_REQUEST, "the limit is " + limit + ", and must be 0 to " + MAX_ITEMS);
        }
        inspecting.acquireUninterruptibly();
        try {
            return inspect(deployment, limit, request, closed, unconfirmed);
        } finally {
            inspecting.release();
        }
    }

    private Inspect.Reply inspect(
            Deployment deployment, int limit, Inspect request, ClosedPortCensus closed, boolean unconfirmed) {
        Layout layout = deployment.layout();
        EndCensus ends = ends(layout);
        ItemCensus items = items(layout, ends, limit, request);
        List<Inspect.BufferContent> buffers = layout.buffers().stream()
                .map(buffer -> content(buffer, ends.fill(buffer.name()), ends, items, request))
                .toList();
        return new Inspect.Reply(
                deployment.name(),
                buffers.stream()
                        .filter(buffer -> !Layout.BufferPlace.isForDeadLetters(buffer.name()))
                        .toList(),
                ends.filledCells().stream()
                        .map(cell -> content(cell, 1L, ends, items, request))
                        .toList(),
                deadLetters(buffers.stream()
                        .filter(buffer -> Layout.BufferPlace.isForDeadLetters(buffer.name()))
                        .toList()),
                ends.all().stream()
                        .filter(end -> end.kind().port())
                        .map(Inspector::clients)
                        .toList(),
                closed.ports,
                Stream.concat(
                                inWords(ends, Stream.concat(ends.silent().stream(), items.silent().stream())).stream(),
                                closed.unreachable.stream())
                        .toList(),
                unconfirmed,
                request.key() == null ? null : items.next(),
                ends.historyBytes());
    }

    Letters letters(Layout layout) {
        return new Letters(leaderCalls, layout);
    }

    Describe.Reply describe(Catalog catalog, Deployment deployment, boolean unconfirmed) {
        Definition definition = definition(catalog, deployment.layout());
        Connector connector = definition.connector();
        // The plan names each part after the shard on which it was deployed.
        Map<Integer, Integer> shards = new HashMap<>();
        deployment.layout().parts().forEach(part -> shards.put(part.origin(), part.shard()));
        List<Describe.Node> nodes = IntStream.range(0, connector.nodes().size())
                .mapToObj(node -> {
                    Plan.Place place = definition.plan().nodes().get(node);
                    int shard = shards.getOrDefault(place.shard(), place.shard());
                    return new Describe.Node(connector.nodes().get(node), place.region(), shard, leaders.leader(shard));
                })
                .toList();
        Map<EndName, Integer> endNodes = endNodes(definition);
        EndCensus ends = ends(deployment.layout());
        List<Describe.Flow> flows = new ArrayList<>();
        for (EndReport end : ends.all()) {
            Long waiting = end.nextItem() == null ? Long.valueOf(end.waiting()) : ends.fill(end.name());
            if (waiting != null) {
                flows.add(new Describe.Flow(
                        end.kind().name().toLowerCase(Locale.ROOT),
                        end.name(),
                        end.region(),
                        endNodes.getOrDefault(new EndName(end.kind(), end.name()), End.NO_NODE),
                        end.flowed(),
                        end.refused(),
                        end.lastRefusal(),
                        waiting,
                        end.capacity(),
                        ends.fullness(end.name()),
                        end.contents()));
            }
        }
        return new Describe.Reply(
                deployment.name(),
                connector,
                definition.plan().settings(),
                nodes,
                flows,
                inWords(ends, ends.silent().stream()),
                Subject.connector(deployment.name()).versionIn(catalog),
                unconfirmed);
    }

    /** A restore brings another cluster's ids. */
    private record Key(long layout, String digest) {}

    private Definition definition(Catalog catalog, Layout layout) {
        var key = new Key(layout.id(), layout.digest());
        Definition known = definitions.getIfPresent(key);
        for (String server : known == null ? catalog.copies(Shard.CATALOG) : List.<String>of()) {
            try {
                known = calls.call(server, DEFINITION, layout.id(), PATIENCE);
                definitions.put(key, known);
                break;
            } catch (ClusterException e) {
                // The next copy may answer.
            }
        }
        if (known == null) {
            throw Waiting.unavailable("no copy of the catalog answered with the connector's definition");
        }
        return known;
    }

    /** A fragment numbers its own nodes; this gives each end's node as the connector numbers it. */
    private static Map<EndName, Integer> endNodes(Definition definition) {
        Map<String, Integer> indices = new HashMap<>();
        List<String> names = definition.connector().nodes();
        IntStream.range(0, names.size()).forEach(node -> indices.put(names.get(node), node));
        Map<EndName, Integer> nodes = new HashMap<>();
        definition.plan().parts().stream()
                .flatMap(part -> part.fragments().stream())
                .forEach(fragment -> fragment.ends().stream()
                        .filter(end -> end.node() != End.NO_NODE)
                        .forEach(end -> nodes.put(
                                new EndName(end.kind(), end.name()),
                                indices.getOrDefault(fragment.nodes().get(end.node()), End.NO_NODE))));
        definition
                .connector()
                .ports()
                .forEach(port -> nodes.put(
                        new EndName(port.operation() == Operation.PUT ? End.Kind.PUT : End.Kind.TAKE, port.name()),
                        port.node()));
        return nodes;
    }

    private ItemCensus items(Layout layout, EndCensus ends, int limit, Inspect request) {
        String key = request.key() == null ? null : Keys.named(request.key());
        ItemCensus items = new ItemCensus(
                layout,
                Stream.concat(layout.buffers().stream(), ends.filledCells().stream())
                        .sorted(Comparator.comparing(buffer -> !Layout.BufferPlace.isForDeadLetters(buffer.name())))
                        .toList(),
                ends,
                request.after());
        items.take(limit, key, calls, leaderCalls, PATIENCE);
        return items;
    }

    private EndCensus ends(Layout layout) {
        return new EndCensus(layout, layout.shards(), calls, leaderCalls, PATIENCE);
    }

    private List<String> inWords(EndCensus ends, Stream<Integer> silentShards) {
        return silentShards
                .distinct()
                .map(shard -> "shard " + shard
                        + ends.whyAsleep(shard)
                                .map(cause -> ", where " + cause)
                                .orElse(", last led by " + leaders.lastKnown(shard)))
                .toList();
    }

    private static Inspect.BufferContent content(
            Layout.BufferPlace buffer, @Nullable Long fill, EndCensus ends, ItemCensus items, Inspect request) {
        boolean searched = ends.hasKeys(buffer.name()) && (items.hasAnswered(buffer) || Objects.equals(fill, 0L));
        return new Inspect.BufferContent(
                buffer.name(),
                fill,
                buffer.capacity(),
                items.of(buffer).stream()
                        .map(item -> new Inspect.Item(item.json(request.asText()), item.opaque()))
                        .toList(),
                ends.itemsInGroups(buffer),
                request.key() == null ? null : searched,
                LogStatus.of(ends.get(End.Kind.POP, buffer.name()), Integer.MAX_VALUE),
                ends.contents(buffer.name()).orElse(null));
    }

    /** Each fragment that can fail has a buffer of its own for them. */
    private static Inspect.BufferContent deadLetters(List<Inspect.BufferContent> buffers) {
        List<Long> fills = buffers.stream()
                .map(Inspect.BufferContent::fill)
                .filter(Objects::nonNull)
                .toList();
        return new Inspect.BufferContent(
                Connector.DEAD_LETTER,
                fills.size() < buffers.size()
                        ? null
                        : fills.stream().mapToLong(Long::longValue).sum(),
                (int) Math.min(
                        Integer.MAX_VALUE,
                        buffers.stream()
                                .mapToLong(Inspect.BufferContent::capacity)
                                .sum()),
                buffers.stream().flatMap(buffer -> buffer.items().stream()).toList(),
                null,
                null,
                null,
                null);
    }

    private static Inspect.PortClients clients(EndReport end) {
        Port port = Port.of(end.name(), end.kind() == End.Kind.PUT ? Operation.PUT : Operation.TAKE);
        return new Inspect.PortClients(
                port.name(),
                port.operation(),
                end.clients().stream()
                        .map(client -> new Inspect.Client(
                                client.client(),
                                client.done(),
                                client.nextSeq(),
                                client.waiting(),
                                client.missingSeq(),
                                client.keptBytes()))
                        .toList());
    }
}
