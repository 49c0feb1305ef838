package dev.tidelock.cluster.control.rollout;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import dev.tidelock.cluster.catalog.Changing;
import dev.tidelock.cluster.catalog.Deploying;
import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.cluster.catalog.Moving;
import dev.tidelock.engine.Space;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The memory that is promised to moves and changes under way, in one term of the catalog's leader. A shard counts what
 * arrives only once it runs there, so its own figure alone would let any number of them in at once.
 */
public final class Room {
    /** Asks a shard's leader. */
    interface Gauge {
        Space space(int shard, long deployment);
    }

    private final Supplier<Stream<Deployment>> deployments;
    private final Gauge gauge;

    /** By connector and shard. */
    private final Table<String, Integer, Long> promised = HashBasedTable.create();

    Room(Supplier<Stream<Deployment>> deployments, Gauge gauge) {
        this.deployments = deployments;
        this.gauge = gauge;
    }

    Space space(int shard, long deployment) {
        return gauge.space(shard, deployment);
    }

    /**
     * Sets memory aside until {@link #release}, unless a shard lacks it.
     *
     * @param deployment the one whose contents are brought, and whose own memory is given up for them
     * @param needs the bytes that each shard is to get
     * @return in words, each shard whose servers would run out of memory
     */
    public List<String> reserve(String name, long deployment, Map<Integer, Long> needs) {
        // Promises are read before the shards are, so what arrives in between is counted twice rather than never.
        Map<Integer, Long> taken = new HashMap<>();
        List<Deployment> inherited;
        synchronized (this) {
            release(name);
            needs.forEach((shard, bytes) -> {
                taken.put(
                        shard,
                        promised.column(shard).values().stream()
                                .mapToLong(Long::longValue)
                                .sum());
                promised.put(name, shard, bytes);
            });
            inherited = deployments
                    .get()
                    .filter(other -> !other.name().equals(name) && !promised.containsRow(other.name()))
                    .filter(other -> !other.isSettled())
                    .toList();
        }
        boolean granted = false;
        try {
            inherited.forEach(other -> addArrivals(other, needs.keySet(), taken));
            List<String> shortages = new ArrayList<>();
            needs.forEach((shard, bytes) -> {
                Space space = gauge.space(shard, deployment);
                long room = Math.max(space.usedBytes(), space.roomBytes() - taken.getOrDefault(shard, 0L));
                if (bytes > room) {
                    shortages.add(Math.ceilDiv(bytes, 1 << 20) + " MiB would go to shard " + shard
                            + ", which has room for " + (room >> 20) + " MiB");
                }
            });
            granted = shortages.isEmpty();
            return shortages;
        } finally {
            if (!granted) {
                release(name);
            }
        }
    }

    public synchronized void release(String name) {
        promised.row(name).clear();
    }

    /** What an earlier leader let in. Any shard that it goes to may get all that it holds. */
    private void addArrivals(Deployment other, Set<Integer> shards, Map<Integer, Long> taken) {
        Layout before = other.state().installed();
        if (other.state() instanceof Moving.Sending move
                && shards.contains(move.trip().to())) {
            Moving.Trip trip = move.trip();
            taken.merge(trip.to(), gauge.space(trip.from(), move.layout().id()).usedBytes(), Long::sum);
        } else if ((other.state() instanceof Changing.Filling || other.state() instanceof Deploying.Installing)
                && before != null) {
            for (int shard : other.layout().shards()) {
                if (shards.contains(shard)) {
                    before.shards().stream()
                            .filter(source -> source != shard)
                            .forEach(source -> taken.merge(
                                    shard, gauge.space(source, before.id()).usedBytes(), Long::sum));
                }
            }
        }
    }
}
