package dev.tidelock.cluster.control.term;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.CatalogView;
import dev.tidelock.cluster.catalog.Edit;
import dev.tidelock.cluster.catalog.History;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.rpc.Codec;
import dev.tidelock.cluster.rpc.Method;
import dev.tidelock.cluster.shard.copy.CopyReport;
import dev.tidelock.cluster.shard.copy.LastOrder;
import dev.tidelock.cluster.shard.query.Queries;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the catalog's log with the servers' views, for one term of its leader. A view holds only what has committed, so one
 * that the log's {@link History} lacks shows that the log was rolled back. The catalog then stops: it changes nothing and confirms no
 * view, so no copy is deleted either. Only {@code recover} and {@code adopt} take rows from views.
 */
public final class Rollbacks {
    private static final Logger LOG = LoggerFactory.getLogger(Rollbacks.class);
    private static final Duration PATIENCE = Duration.ofSeconds(2);

    record LastOrders(List<LastOrder> all) {}

    private static final Method<Boolean, LastOrders> ORDERS =
            new Method<>("last-orders", Boolean.class, LastOrders.class);
    private static final Method<Boolean, Long> VERSION = new Method<>("version", Boolean.class, Long.class);
    private static final Method<Boolean, ByteString> VIEW = new Method<>("view", Boolean.class, ByteString.class);

    private final String self;
    private final CatalogWriter writer;
    private final CatalogView view;
    private final Calls calls;
    private final Supplier<List<String>> members;

    /** The servers that have looked for the catalog's leader. A log that was rolled back may not know them. */
    private final Set<String> callers = ConcurrentHashMap.newKeySet();

    /** @param members those of the catalog's Raft group */
    public Rollbacks(String self, CatalogWriter writer, CatalogView view, Calls calls, Supplier<List<String>> members) {
        this.self = self;
        this.members = members;
        this.writer = writer;
        this.view = view;
        this.calls = calls;
    }

    public static void serve(Calls calls, CatalogView view, Supplier<List<LastOrder>> lastOrders) {
        calls.serve(ORDERS, _ -> new LastOrders(lastOrders.get()));
        calls.serve(VERSION, _ -> view.get().version());
        calls.serve(VIEW, _ -> Codec.pack(view.get()));
    }

    public static void requireWorking(Catalog catalog) {
        String reason = catalog.whyStopped();
        if (reason != null) {
            throw new ClusterException(
                    ClusterException.Kind.UNCERTAIN, "the catalog waits for " + CopyReport.operator(reason));
        }
    }

    /**
     * Comes before all else in a term. A server that has followed a leader since its start, within this history, needs none of it,
     * nor does a new one while the cluster is being founded, unless most copies have {@code restarted} meanwhile.
     */
    public void beginTerm(Collection<String> waiting, boolean restarted) {
        callers.addAll(waiting);
        Catalog own = view.get();
        Catalog log = writer.committed();
        boolean isFounding = !view.wasStored() && log.dataShards().isEmpty();
        if (!view.known()
                || (!restarted
                        && (view.confirmed() || isFounding)
                        && log.history().contains(own.version()))) {
            return;
        }
        if (!own.clusterId().equals(log.clusterId())) {
            // An operator has adopted the folders, or has recovered a catalog of which no log was left.
            recover();
            return;
        }
        Map<String, Long> versions = askAll(VERSION);
        writer.updateEvenIfStopped(edit -> edit.markBeyond(latest(versions)));
        lackedViews(versions).forEach(this::stopUnlessGivenUp);
    }

    /**
     * Comes before the answer to a heartbeat, and returns the version after which the sender needs all rows.
     *
     * @param enrol lets the sender in, without which one at a new address cannot be asked
     */
    public long hear(Roster.Beat beat, Runnable enrol) {
        String server = beat.server().id();
        callers.add(server);
        replaceOwnView();
        boolean lacked = !writer.ahead().history().contains(beat.version());
        // A newcomer has only what another server gave it, and that one answers for it.
        if (lacked && !beat.newcomer()) {
            if (writer.committed().hasElsewhere(beat.server())) {
                enrol.run();
            }
            stopUnlessGivenUp(server, viewOf(server));
        }
        if (lacked) {
            // Views only move forward, also when they are replaced.
            writer.update(edit -> {
                if (beat.version() > edit.base().version()) {
                    edit.markBeyond(beat.version());
                }
            });
        }
        if (writer.committed().history().awaits(server)) {
            writer.update(edit -> edit.noteHeard(server));
        }
        return lacked ? 0 : beat.version();
    }

    /** On an operator's word: takes what the views that answer have beyond the log, and gives up all others. */
    public void recover() {
        Map<String, Long> versions = askAll(VERSION);
        Map<String, Catalog> views = lackedViews(versions);
        List<LastOrder> orders = askAll(ORDERS).values().stream()
                .flatMap(each -> each.all().stream())
                .toList();
        Namesakes namesakes =
                new Namesakes(Maps.transformValues(askAll(Queries.SURVEY, false), Queries.Survey::copies));
        Catalog own = view.get();
        writer.updateEvenIfStopped(edit -> {
            Catalog log = edit.base();
            edit.markBeyond(orders.stream().map(LastOrder::version).reduce(latest(versions), Math::max));
            Set<String> refuted = runAsLogged(orders, log.history());
            views.entrySet().stream()
                    .filter(each -> !log.history().hasGivenUp(each.getKey(), each.getValue()))
                    .map(Map.Entry::getValue)
                    .sorted(Comparator.comparingLong(Catalog::version))
                    .forEach(each -> {
                        edit.takeRowsOf(each, refuted);
                        namesakes.settle(edit, each);
                    });
            views.keySet().forEach(edit::noteHeard);
            edit.nameClusterAs(own);
            edit.noteRecovered(Shard.CATALOG);
            Catalog merged = log.merge(edit.entry().delta());
            Shard row = merged.shards().get(Shard.CATALOG);
            // Just after an election, the group's status may have yet to name its members.
            List<String> copies = Stream.concat(members.get().stream(), Stream.of(self))
                    .distinct()
                    .toList();
            if (row != null && !row.holders().containsAll(copies)) {
                edit.put(row.restingOn(copies));
            }
            if (log.version() > 0 && !log.clusterId().equals(own.clusterId())) {
                recordAdoption(edit, merged, own);
            }
        });
        replaceOwnView();
    }

    /** Other servers are answered from this one's view, so that must be of the log's history. Throws if the catalog is stopped. */
    private void replaceOwnView() {
        Catalog own = view.get();
        boolean lacked = !writer.ahead().history().contains(own.version());
        if (lacked) {
            stopUnlessGivenUp(self, own);
        }
        requireWorking(writer.committed());
        if (lacked) {
            view.follow(_ -> Codec.pack(writer.committed()));
        }
    }

    /** The connectors that run, and about which no copy has had an order from another history. */
    private static Set<String> runAsLogged(List<LastOrder> orders, History history) {
        Set<String> names = orders.stream()
                .filter(LastOrder::runs)
                .map(LastOrder::connector)
                .collect(Collectors.toCollection(HashSet::new));
        orders.stream()
                .filter(order -> !history.contains(order.version()))
                .forEach(order -> names.remove(order.connector()));
        return names;
    }

    /** The log's addresses may be those of the cluster that the folders were copied from. The adopted view has the true ones. */
    private static void recordAdoption(Edit edit, Catalog merged, Catalog adopted) {
        merged.servers().stream()
                .forEach(row -> edit.put(row.at(Objects.requireNonNullElse(
                        adopted.server(row.server().id()), row.server().withoutAddresses()))));
        merged.dataShards().forEach(shard -> edit.noteRecovered(shard.id()));
    }

    private void stopUnlessGivenUp(String server, Catalog viewed) {
        writer.updateEvenIfStopped(edit -> {
            History history = edit.base().history();
            if (edit.base().whyStopped() == null
                    && !history.contains(viewed.version())
                    && !history.hasGivenUp(server, viewed)) {
                String reason = "server " + server + " has seen changes that the catalog's log lacks";
                LOG.error("Stopping the catalog: {}", reason);
                edit.markBeyond(viewed.version());
                edit.stop(reason);
            }
        });
    }

    private <R> Map<String, R> askAll(Method<Boolean, R> method) {
        return askAll(method, true);
    }

    private <R> Map<String, R> askAll(Method<Boolean, R> method, boolean request) {
        Set<String> servers = new HashSet<>(callers);
        servers.addAll(view.get().memberIds());
        servers.addAll(writer.committed().memberIds());
        return calls.answers(servers, server -> calls.call(server, method, request, PATIENCE));
    }

    private Map<String, Catalog> lackedViews(Map<String, Long> versions) {
        History history = writer.ahead().history();
        return calls.answers(
                Maps.filterValues(versions, each -> !history.contains(each)).keySet(), this::viewOf);
    }

    private Catalog viewOf(String server) {
        return Codec.unpack(calls.call(server, VIEW, true, PATIENCE), Catalog.class);
    }

    private long latest(Map<String, Long> versions) {
        return versions.values().stream().reduce(view.get().version(), Math::max);
    }
}
