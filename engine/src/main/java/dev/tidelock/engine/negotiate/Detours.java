package dev.tidelock.engine.negotiate;

import dev.tidelock.engine.end.Region;
import dev.tidelock.engine.proto.Messages;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Finds a way round a mesh to a fragment that has gone out of sight. No step needs that, since its own wires are down. But a round
 * that they have left in doubt holds ends which other steps need. A search floods the mesh, and each fragment passes it on once.
 */
final class Detours {
    /** For a fragment that is down, a search is in vain until it is back. */
    private static final long REPEAT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final Negotiation negotiation;
    private final Region region;

    /** By the fragments that seek and are sought, the latest search that has come by. */
    private final Map<List<Integer>, Long> passed = new HashMap<>(0);

    // By the fragment that is sought from here.
    private final Map<Integer, List<Integer>> routes = new HashMap<>(0);
    private final Map<Integer, Long> soughtNanos = new HashMap<>(0);

    Detours(Negotiation negotiation) {
        this.negotiation = negotiation;
        this.region = negotiation.region;
    }

    /** The last route that was found, which may have failed since. The search goes on for as long as this is called. */
    @Nullable
    List<Integer> routeTo(int shard) {
        Long last = soughtNanos.get(shard);
        if (last == null || region.context.nowNanos - last >= REPEAT_NANOS) {
            soughtNanos.put(shard, region.context.nowNanos);
            spread(Messages.Search.newBuilder()
                    .setSought(shard)
                    .setBeganNanos(region.part.clock.stamp(region.context.ticket()))
                    .addRoute(region.own.shard())
                    .build());
        }
        return routes.get(shard);
    }

    void receive(Messages.Search search) {
        if (search.getFound()) {
            answer(search);
            return;
        }
        List<Integer> parties = List.of(search.getRoute(0), search.getSought());
        if (search.getBeganNanos() > passed.getOrDefault(parties, Long.MIN_VALUE)) {
            passed.put(parties, search.getBeganNanos());
            Messages.Search.Builder longer = search.toBuilder().addRoute(region.own.shard());
            if (search.getSought() == region.own.shard()) {
                answer(longer.setFound(true).build());
            } else {
                spread(longer.build());
            }
        }
    }

    private void spread(Messages.Search search) {
        negotiation.overlay.listeners().stream()
                .filter(neighbour -> !search.getRouteList().contains(neighbour))
                .forEach(neighbour -> send(neighbour, search));
    }

    private void answer(Messages.Search search) {
        int place = search.getRouteList().indexOf(region.own.shard());
        if (place > 0) {
            send(search.getRoute(place - 1), search);
        } else if (!search.getRouteList().equals(routes.put(search.getSought(), List.copyOf(search.getRouteList())))) {
            negotiation.commit.noteNewWay();
        }
    }

    private void send(int neighbour, Messages.Search search) {
        region.send(neighbour, Messages.Message.newBuilder().setSearch(search));
    }
}
