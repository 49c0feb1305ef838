package dev.tidelock.engine;

import static java.util.Objects.requireNonNull;

import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.EndStore;
import dev.tidelock.engine.store.Ledger;
import dev.tidelock.model.End;
import dev.tidelock.model.Operation;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A port. It has a lane for each client. */
final class PortEnd extends OwnEnd {
    /** A port is idle after a whole period without a request. */
    private static final long PERIOD_MILLIS = 1000;

    private final Map<String, Integer> clients = new HashMap<>();
    private final Map<Integer, ClientLane> lanes = new LinkedHashMap<>();
    private final Chore age;
    private int nextLane;
    private int periodsUntilIdle;

    /** Lanes that keep as many bytes as they may. */
    int lanesOverLimit;

    /** Lanes in which a later operation shows that an earlier one is on its way. */
    int lanesInterrupted;

    /** An earlier leader pledged the port, and what was committed under that is not known yet. */
    boolean recalling;

    PortEnd(EndStore store, Region region, int index) {
        super(store, region, index);
        age = new Chore(region.context.timers.afterMillis(PERIOD_MILLIS), this::age);
        for (Ledger ledger : store.ledgers()) {
            add(ledger);
        }
    }

    Operation operation() {
        return kind() == End.Kind.PUT ? Operation.PUT : Operation.TAKE;
    }

    /** The client's lane, which is made if need be; null if the port or its shard has all the clients it may. */
    @Nullable
    ClientLane laneOf(String client) {
        if (!clients.containsKey(client)) {
            if (clients.size() >= Limits.CLIENTS_PER_PORT || region.part.account.isClosed(Budget.Kind.CLIENTS)) {
                return null;
            }
            region.part.write(new Effect.AddClient(store.index(), nextLane, client, 0));
            add(store.ledger(nextLane));
        }
        return lanes.get(clients.get(client));
    }

    void forget(ClientLane lane) {
        clients.remove(lane.ledger.client());
        lanes.remove(lane.id);
        region.part.write(new Effect.ForgetClient(store.index(), lane.id));
    }

    void noteRequestEnded() {
        periodsUntilIdle = 2;
        age.schedule();
    }

    /** Whether no client would have anything to repeat here if the term ended now, and none is likely to ask soon. */
    boolean isIdle() {
        return periodsUntilIdle == 0
                && region.part.isRunning()
                && !region.part.repeats.areAwaitedAt(this)
                && region.context.isSaved(changedInRecord)
                && lanes.values().stream().allMatch(lane -> lane.waiting.count() == 0);
    }

    @Override
    Collection<ClientLane> lanes() {
        return lanes.values();
    }

    @Override
    @Nullable
    ClientLane lane(int id) {
        return lanes.get(id);
    }

    @Override
    boolean isBlocked() {
        return recalling || super.isBlocked();
    }

    /** Just after a failover, clients have yet to repeat what they were waiting for. */
    @Override
    boolean isKnown() {
        return !isOverLimit() && lanesInterrupted == 0 && (lanes.isEmpty() || !region.part.repeats.areAwaitedAt(this));
    }

    @Override
    boolean isOverLimit() {
        return lanesOverLimit > 0;
    }

    @Override
    void applied(Hold use, Effect.Use effect, boolean durable) {
        ((ClientLane) requireNonNull(use.lane())).settled(use.index(), effect, durable);
        super.applied(use, effect, durable);
    }

    private void age() {
        if (--periodsUntilIdle > 0) {
            age.schedule();
        }
    }

    private void add(Ledger ledger) {
        clients.put(ledger.client(), ledger.lane());
        lanes.put(ledger.lane(), new ClientLane(this, ledger));
        nextLane = Math.max(nextLane, ledger.lane() + 1);
    }
}
