package dev.tidelock.verify;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import dev.tidelock.model.Connector;
import dev.tidelock.model.Value;
import dev.tidelock.verify.meaning.Filters;
import dev.tidelock.verify.meaning.Wiring;
import java.util.HashMap;
import java.util.Map;

/** The routes through one connector, each worked out once. Thread-safe. */
final class Routes {
    private static final int KEPT = 4096;

    /**
     * A kind of item.
     *
     * @param fields those that decide its route
     */
    record Kind(Value fields, Route route) {}

    private record Start(int node, Value fields) {}

    /** By identity, since comparing connectors would cost as much as wiring them. */
    private static final LoadingCache<Connector, Routes> SHARED = CacheBuilder.newBuilder()
            .weakKeys()
            .weakValues()
            .build(CacheLoader.from(connector -> new Routes(new Wiring(connector))));

    final Wiring wiring;
    private final Filters filters;
    private final Map<Start, Kind> kinds = new HashMap<>();

    Routes(Wiring wiring) {
        this.wiring = wiring;
        filters = new Filters(wiring);
    }

    /** The same for all the copies that a workload deploys of a connector. */
    static Routes of(Connector connector) {
        return SHARED.getUnchecked(connector);
    }

    /** The kind of an item with these fields that sets out from {@code node}. */
    synchronized Kind kind(int node, Value fields) {
        Filters.Shape shape = filters.shape(fields);
        if (kinds.size() >= KEPT) {
            kinds.clear();
        }
        return kinds.computeIfAbsent(
                new Start(node, shape.fields()), _ -> new Kind(shape.fields(), RouteFinder.find(wiring, node, shape)));
    }
}
