package dev.tidelock.sim.servers.world;

import static dev.tidelock.sim.cluster.Clock.MILLISECOND;

import dev.tidelock.net.WakingClock;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The wires between addresses. A cut holds bytes up, as TCP would. They are lost only with their connection. */
public final class Network {
    private static final long LONGEST_DELAY_MILLIS = 1000;

    private final World world;
    private final Map<String, Endpoint> listeners = new TreeMap<>();

    /** By the two addresses, from and to. */
    private final Map<String, Map<String, Long>> cutUntilNanos = new HashMap<>();

    Network(World world) {
        this.world = world;
        tick();
    }

    private void tick() {
        List.copyOf(listeners.values()).forEach(Endpoint::tick);
        world.clock.after(WakingClock.TICK_NANOS, this::tick);
    }

    void listen(Endpoint endpoint) {
        listeners.put(endpoint.address(), endpoint);
    }

    @Nullable
    Endpoint at(String address) {
        return listeners.get(address);
    }

    /** Holds up what the ones send to the others. */
    public void cut(Collection<Machine> from, Collection<Machine> to, long nanos) {
        for (Machine sender : from) {
            Map<String, Long> ends = cutUntilNanos.computeIfAbsent(sender.address(), _ -> new HashMap<>());
            to.forEach(receiver -> ends.merge(receiver.address(), world.clock.nanos() + nanos, Math::max));
        }
    }

    /** For how much longer. */
    long cutNanos(String from, String to) {
        return Math.max(0, cutUntilNanos.getOrDefault(from, Map.of()).getOrDefault(to, 0L) - world.clock.nanos());
    }

    /** How long bytes take that are sent now. */
    long delayNanos(String from, String to) {
        boolean late = world.stormy && world.chance(world.mix.lateness);
        return cutNanos(from, to) + MILLISECOND / 20 + world.span(late ? LONGEST_DELAY_MILLIS : world.mix.linkMillis);
    }
}
