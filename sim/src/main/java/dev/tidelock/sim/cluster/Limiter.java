package dev.tidelock.sim.cluster;

import dev.tidelock.engine.BacklogUse;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Does the hosts' part in the limits of storage: it tells each leader what the others hold, and how much of a disk a buffer may take. */
final class Limiter {
    private static final long PERIOD_NANOS = 40 * Clock.MILLISECOND;

    private final World world;
    private final Map<Integer, List<BacklogUse>> uses = new TreeMap<>();
    private long diskBytes = Long.MAX_VALUE;

    Limiter(World world) {
        this.world = world;
    }

    void start(long bufferDiskBytes) {
        diskBytes = bufferDiskBytes;
        exchange();
    }

    void freeDisks() {
        diskBytes = Long.MAX_VALUE;
    }

    /** Whether the connector's {@code max-bytes} leaves less than a byte for each part. */
    boolean isReached() {
        List<BacklogUse> all = uses.values().stream().flatMap(List::stream).toList();
        long bytes = all.stream().mapToLong(use -> use.bytes() + 1).sum();
        return all.stream().anyMatch(use -> bytes > use.maxBytes());
    }

    private void exchange() {
        if (isReached()) {
            world.count("max-bytes is reached");
        }
        if (uses.values().stream().flatMap(List::stream).anyMatch(BacklogUse::lacksDisk)) {
            world.count("disk is full");
        }
        world.shards.forEach((id, shard) -> shard.leader()
                .ifPresent(leader -> leader.input(engine -> {
                    List<BacklogUse> own = engine.admin().backlogUses();
                    uses.put(id, own);
                    engine.admin()
                            .limitBacklogs(
                                    diskBytes,
                                    own.stream()
                                            .collect(Collectors.toMap(BacklogUse::deployment, use -> others(id, use))));
                })));
        world.clock.after(PERIOD_NANOS, this::exchange);
    }

    private List<BacklogUse> others(int shard, BacklogUse own) {
        return uses.entrySet().stream()
                .filter(other -> other.getKey() != shard)
                .flatMap(other -> other.getValue().stream())
                .filter(use -> use.deployment() == own.deployment())
                .toList();
    }
}
