package dev.tidelock.sim.cluster;

import dev.tidelock.engine.BacklogUse;
import dev.tidelock.engine.store.Items;
import dev.tidelock.engine.store.PartStore;
import dev.tidelock.model.End;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Does the hosts' part in the limits of storage: it tells each leader what the others hold, and how much of a disk a buffer may take. */
final class Limiter {
    private static final long PERIOD_NANOS = 40 * Clock.MILLISECOND;

    /** A leader hears of another's use up to a period after that was read, and goes by it for one more. The other half of a buffer then tells it. */
    private static final long WORD_NANOS = 3 * PERIOD_NANOS;

    private final World world;
    private final Map<Integer, List<BacklogUse>> uses = new TreeMap<>();
    private long diskBytes = Long.MAX_VALUE;
    private boolean isSavedAtLimit;
    private boolean records;
    private long heardUntilNanos = Long.MIN_VALUE;

    Limiter(World world) {
        this.world = world;
    }

    void start(long bufferDiskBytes) {
        diskBytes = bufferDiskBytes;
        exchange();
    }

    /** Whether a limit can close the end. A history closes the ports for puts. */
    boolean concerns(End end) {
        return end.kind() == End.Kind.PUSH || (end.kind() == End.Kind.PUT && records);
    }

    void noteHistory() {
        records = true;
    }

    void freeDisks() {
        diskBytes = Long.MAX_VALUE;
    }

    /** Whether the connector's {@code max-bytes} leaves less than a byte for each part. */
    boolean isReached() {
        return exceedsMaxBytes(uses.values().stream()
                .flatMap(List::stream)
                .mapToLong(use -> use.bytes() + 1)
                .sum());
    }

    /** Whether the connector is at {@code max-bytes} or lacks disk, or was so lately that a leader cannot know better. */
    boolean mayHoldWritersBack() {
        return isReached() || isSavedAtLimit || world.clock.nanos() <= heardUntilNanos;
    }

    /** To be called after each commit. */
    void review() {
        if (uses.isEmpty()) {
            return;
        }
        if (isSavedAtLimit) {
            noteLimit();
        }
        List<PartStore> parts = world.shards.keySet().stream()
                .flatMap(shard -> world.auditor.saved(shard, world.operator.deployment()).stream())
                .toList();
        IdentityHashMap<Items, Long> liveBytes = new IdentityHashMap<>();
        parts.stream()
                .flatMap(part -> part.ends().stream())
                .filter(stored ->
                        stored.end().kind() == End.Kind.PUSH || stored.end().kind() == End.Kind.POP)
                .forEach(stored -> liveBytes.put(stored.items(), stored.liveBytes()));
        long bytes = parts.size()
                + parts.stream()
                        .filter(PartStore::hasHistory)
                        .mapToLong(part -> part.history().bytes())
                        .sum()
                + liveBytes.values().stream().mapToLong(Long::longValue).sum();
        isSavedAtLimit =
                exceedsMaxBytes(bytes) || liveBytes.keySet().stream().anyMatch(items -> items.diskBytes() > diskBytes);
    }

    private boolean exceedsMaxBytes(long bytes) {
        return uses.values().stream().flatMap(List::stream).anyMatch(use -> bytes > use.maxBytes());
    }

    private void noteLimit() {
        heardUntilNanos = world.clock.nanos() + WORD_NANOS;
    }

    private void exchange() {
        if (isReached()) {
            noteLimit();
            world.count("max-bytes is reached");
        }
        if (uses.values().stream().flatMap(List::stream).anyMatch(BacklogUse::lacksDisk)) {
            world.count("disk is full");
        }
        world.shards.forEach((id, shard) -> shard.leader()
                .ifPresent(leader -> leader.input(engine -> {
                    List<BacklogUse> own = engine.admin().backlogUses();
                    uses.put(id, own);
                    if (isReached()) {
                        // The leader goes by these figures, even if the next one that is read lowers their sum.
                        noteLimit();
                    }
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
