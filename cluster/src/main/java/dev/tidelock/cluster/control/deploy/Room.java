package dev.tidelock.cluster.control.deploy;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.catalog.Layout;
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
                    .filter(other -> !other.stage().settled())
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
        Deployment.Move move = other.move();
        Layout before = other.other();
        if (other.stage() == Deployment.Stage.MOVING && move != null && shards.contains(move.to())) {
            taken.merge(move.to(), gauge.space(move.from(), other.layout().id()).usedBytes(), Long::sum);
        } else if ((other.stage() == Deployment.Stage.REPLACING || other.stage() == Deployment.Stage.INSTALLING)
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
