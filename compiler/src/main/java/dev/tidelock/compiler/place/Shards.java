package dev.tidelock.compiler.place;

import dev.tidelock.compiler.PlanException;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The shards on offer, in the order in which they should get work. */
final class Shards {
    private static final Comparator<ShardSlot> PREFERENCE = Comparator.comparing(ShardSlot::siteDurable)
            .thenComparingLong(ShardSlot::load)
            .thenComparingInt(ShardSlot::id);

    private static final Comparator<ShardSlot> AS_MEETING_PLACE = Comparator.comparing(ShardSlot::siteDurable)
            .thenComparing(ShardSlot::remote)
            .thenComparing(PREFERENCE);

    private final List<ShardSlot> preferred;
    private final Map<Integer, ShardSlot> byId = new HashMap<>();

    Shards(List<ShardSlot> slots) {
        preferred = slots.stream().sorted(PREFERENCE).toList();
        slots.forEach(slot -> byId.put(slot.id(), slot));
    }

    Set<String> sites() {
        return preferred.stream().map(ShardSlot::site).collect(Collectors.toCollection(TreeSet::new));
    }

    boolean isSiteDurable(int shard) {
        return slot(shard).siteDurable();
    }

    /** The site that has all of its copies, if one does. */
    @Nullable
    String onlySite(int shard) {
        return isSiteDurable(shard) ? slot(shard).site() : null;
    }

    /** A shard that survives whatever either of those does, and the first if it will do. Two single sites need one with copies at several. */
    int safer(int first, int second) {
        if (!isSiteDurable(first)) {
            return first;
        }
        if (!isSiteDurable(second)) {
            return second;
        }
        String site = slot(first).site();
        if (site.equals(slot(second).site())) {
            return first;
        }
        List<ShardSlot> durable = matching(null, false);
        return durable.stream()
                .filter(slot -> slot.site().equals(site))
                .findFirst()
                .orElse(durable.getFirst())
                .id();
    }

    /** The shards of one kind at a site, or at any if it is null, least loaded first. Never empty. */
    List<ShardSlot> matching(@Nullable String site, boolean siteDurable) {
        List<ShardSlot> matching = preferred.stream()
                .filter(slot -> slot.siteDurable() == siteDurable
                        && (site == null || slot.site().equals(site)))
                .toList();
        if (matching.isEmpty()) {
            throw new PlanException(
                    siteDurable
                            ? "no shard keeps all its copies at site '" + site
                                    + "'; 'durability: site' needs three machines there"
                            : "the cluster has no shard" + (site == null ? "" : " that runs at site '" + site + "'"));
        }
        return matching;
    }

    /** The shard with the most votes, and of those the least loaded that is not remote. */
    int winner(Map<Integer, Long> votes) {
        return Collections.min(
                votes.keySet(),
                Comparator.<Integer>comparingLong(shard -> -votes.getOrDefault(shard, 0L))
                        .thenComparing(this::slot, AS_MEETING_PLACE));
    }

    /** The least loaded shard of the same kind and site that is none of those. */
    Optional<Integer> spareBeside(int shard, Set<Integer> used) {
        return matching(slot(shard).site(), isSiteDurable(shard)).stream()
                .map(ShardSlot::id)
                .filter(id -> !used.contains(id))
                .findFirst();
    }

    private ShardSlot slot(int shard) {
        return Objects.requireNonNull(byId.get(shard));
    }
}
