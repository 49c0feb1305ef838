package dev.tidelock.engine.fold;

import dev.tidelock.engine.end.Lane;
import dev.tidelock.engine.part.Budget;
import dev.tidelock.engine.port.ClientLane;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * The lanes of a fold that each stand for one client. An id follows from the client's port and lane, so a share that was planned on an
 * earlier leader's offer names the same client. Ids are not negative.
 */
final class ProxyLanes<L extends Lane> {
    /** A lane with its entries here, beside the client's own. */
    private static final long LANE_BYTES = 384;

    private final Map<Integer, L> byId = new LinkedHashMap<>();
    private final Map<Lane, L> byClient = new HashMap<>();
    private final BiFunction<ClientLane, Integer, L> maker;

    ProxyLanes(BiFunction<ClientLane, Integer, L> maker) {
        this.maker = maker;
    }

    Collection<L> all() {
        return byId.values();
    }

    @Nullable
    L get(int id) {
        return byId.get(id);
    }

    /** It is made if need be. */
    L of(Lane client) {
        L lane = byClient.get(client);
        if (lane == null) {
            int id = client.id * client.end.piece.ends.size() + client.end.index;
            while (byId.containsKey(id & Integer.MAX_VALUE)) {
                id++;
            }
            lane = maker.apply((ClientLane) client, id & Integer.MAX_VALUE);
            byId.put(lane.id, lane);
            byClient.put(client, lane);
            client.end.region.part.account.of(Budget.Kind.CLIENTS).add(LANE_BYTES);
        }
        return lane;
    }

    void forget(Lane client) {
        L lane = byClient.remove(client);
        if (lane != null) {
            byId.remove(lane.id);
            client.end.region.part.account.of(Budget.Kind.CLIENTS).add(-LANE_BYTES);
        }
    }
}
