package dev.tidelock.engine.move;

import dev.tidelock.engine.Mover;
import dev.tidelock.engine.PartId;
import dev.tidelock.engine.part.LivePart;
import dev.tidelock.engine.proto.Messages;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.PartStore;
import dev.tidelock.engine.store.Stage;
import dev.tidelock.engine.turn.Context;
import dev.tidelock.engine.turn.Counter;
import dev.tidelock.model.Part;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One leader's {@link Departure}s and {@link Arrival}s. The source's log decides who owns a part: it is the source until
 * that has saved {@link Stage#LEFT}, and the target from then on. To the other parts, a move is a failover.
 */
public final class Moves implements Mover {
    /** The parts that run on this leader. */
    public interface Residents {
        @Nullable
        LivePart find(long deployment);

        /** Whether it has kept breaking this shard's engines. */
        boolean isHalted(PartId part);

        void start(PartStore part);

        /** Takes a part to {@link Stage#LEFT}, and lets go of it. */
        void seal(long deployment);

        /** Erases whatever this shard has of a deployment. */
        void erase(long deployment);

        void relocate(long deployment, Effect.Locate location);

        /** What the parts that are arriving may take together. */
        long roomBytes();

        /** What {@link #peers} gives may have changed. */
        void keepLinks();
    }

    final Context context;
    final Residents residents;
    private final Map<Long, Departure> departures = new LinkedHashMap<>();
    private final Map<Long, Arrival> arrivals = new LinkedHashMap<>();
    /** The sightings so far, until somebody watches. */
    private final List<Sighting> unheard = new ArrayList<>();

    private Consumer<Sighting> listener = unheard::add;
    private long attempts;

    public Moves(Context context, Residents residents) {
        this.context = context;
        this.residents = residents;
    }

    /** Takes up a part that an earlier term left. Returns whether it is between shards, and so does not run here. */
    public boolean recover(PartStore part) {
        long deployment = part.part().deployment();
        if (part.stage() == Stage.LEFT) {
            runFor(part, () -> departures.put(deployment, Departure.resume(this, part)));
        } else if (part.location().moves() == 0) {
            return false;
        } else if (part.stage() == Stage.FILLING) {
            arrivals.put(deployment, new Arrival(this, part));
        } else {
            sightHere(part);
            return false;
        }
        return true;
    }

    /** The shards to keep links to. */
    public Stream<Integer> peers() {
        return Stream.concat(
                departures.values().stream().flatMap(Departure::peers),
                arrivals.values().stream().flatMap(Arrival::peers));
    }

    public void linkChanged(int peer) {
        departures.values().stream()
                .filter(departure -> departure.target == peer)
                .forEach(departure -> runFor(departure.store, departure::restart));
    }

    public void receive(int peer, Messages.Message message) {
        long deployment = message.getDeployment();
        Departure departure = departures.get(deployment);
        Arrival arrival = arrivals.get(deployment);
        LivePart resident = residents.find(deployment);
        if (message.hasReceipt()) {
            if (departure != null) {
                runFor(departure.store, () -> departure.receive(message.getReceipt()));
            }
        } else if (arrival != null) {
            context.owner.runFor(arrival.id, () -> arrival.receive(peer, message));
        } else if (resident != null
                && resident.partLocations.isAddressee(message)
                && message.getTransfer().getFirst()) {
            Arrival.confirm(context, peer, message);
        }
    }

    /** Erases a part that has left or is arriving. */
    public void remove(long deployment) {
        Departure departure = departures.remove(deployment);
        if (departure != null) {
            departure.close();
        }
        Arrival arrival = arrivals.remove(deployment);
        if (arrival != null) {
            arrival.erase();
        }
        residents.keepLinks();
    }

    @Override
    public void expect(Part part, int moves, int source, Consumer<Boolean> running) {
        long deployment = part.deployment();
        eraseStray(deployment, part.shard(), moves);
        LivePart resident = residents.find(deployment);
        Effect.Locate location = new Effect.Locate(part.shard(), moves, context.shard(), source);
        Arrival known = arrivals.get(deployment);
        if (resident == null && !departures.containsKey(deployment) && (known == null || !known.isFor(location))) {
            remove(deployment);
            arrivals.put(deployment, new Arrival(this, Arrival.install(context, part, location)));
            residents.keepLinks();
        }
        boolean runs = resident != null && resident.store.part().shard() == part.shard();
        context.afterCommit(() -> running.accept(runs));
    }

    @Override
    public void locate(long deployment, int origin, int moves, int shard, int next, Runnable saved) {
        residents.relocate(deployment, new Effect.Locate(origin, moves, shard, next));
        context.afterCommit(saved);
    }

    @Override
    public void send(long deployment, int target, Consumer<Boolean> arrived) {
        LivePart part = residents.find(deployment);
        if (!departures.containsKey(deployment) && part != null && part.isRunning() && !isHalted(part.store)) {
            departures.put(deployment, Departure.begin(this, part, target));
            residents.keepLinks();
        }
        Departure departure = departures.get(deployment);
        if (departure != null && departure.target == target) {
            departure.await(arrived);
        } else {
            context.afterCommit(() -> arrived.accept(false));
        }
    }

    @Override
    public void keep(long deployment, Consumer<Boolean> kept) {
        Departure departure = departures.get(deployment);
        boolean left = departure != null && departure.hasLeft();
        if (departure != null && !left) {
            callOff(deployment);
        }
        context.afterCommit(() -> kept.accept(!left));
    }

    @Override
    public void turnAway(long deployment, int origin, int moves, Consumer<Boolean> dropped) {
        if (arrivals.containsKey(deployment)) {
            remove(deployment);
        }
        LivePart resident = residents.find(deployment);
        boolean runs = resident != null && isStay(resident.store, origin, moves);
        context.afterCommit(() -> dropped.accept(!runs));
    }

    @Override
    public void watch(Consumer<Sighting> watcher) {
        listener = watcher;
        unheard.forEach(watcher);
        unheard.clear();
    }

    /**
     * A log that was put back from a backup can have a part that has left since. It must make way for the one that comes,
     * and never pass for it.
     */
    private void eraseStray(long deployment, int origin, int moves) {
        LivePart resident = residents.find(deployment);
        Departure departure = departures.get(deployment);
        PartStore found = resident != null ? resident.store : departure != null ? departure.store : null;
        if (found != null && !isStay(found, origin, moves)) {
            residents.erase(deployment);
        }
    }

    /** Whether it is the part named {@code origin}, after that move or a later one. */
    private static boolean isStay(PartStore part, int origin, int moves) {
        return part.location().origin() == origin && part.location().moves() >= moves;
    }

    /** A part runs on while it is copied, so it can outgrow the room that was set aside when its move began. */
    boolean isFull() {
        return arrivals.values().stream().mapToLong(Arrival::heapBytes).sum() > residents.roomBytes();
    }

    boolean isHalted(PartStore part) {
        return residents.isHalted(PartId.of(part.part()));
    }

    private void runFor(PartStore part, Runnable work) {
        context.owner.runFor(PartId.of(part.part()), work);
    }

    void callOff(long deployment) {
        context.count(Counter.MOVES_CALLED_OFF);
        remove(deployment);
    }

    void start(PartStore part) {
        context.count(Counter.PARTS_ARRIVED);
        arrivals.remove(part.part().deployment());
        residents.start(part);
        sightHere(part);
    }

    /** No other term has the same. */
    long newAttempt() {
        return (context.term() << Integer.SIZE) + ++attempts;
    }

    void sight(Sighting sighting) {
        listener.accept(sighting);
    }

    private void sightHere(PartStore part) {
        Effect.Locate own = part.location();
        sight(new Sighting(part.part().deployment(), own.origin(), own.moves(), own.shard(), true));
    }
}
