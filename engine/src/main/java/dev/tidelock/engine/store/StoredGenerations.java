package dev.tidelock.engine.store;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.tidelock.engine.Opening;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The generations of one port's clients: of each that has a ledger, and the latest tombstones. */
public final class StoredGenerations {
    /** Part of the format, since each copy drops the oldest by itself. */
    public static final int TOMBSTONES = 1024;

    private final Map<Integer, Effect.Generation> byLane = new LinkedHashMap<>(0);
    private final Multiset<Long> ofLedgers = HashMultiset.create(0);
    private final Deque<Effect.Tombstone> tombstones = new ArrayDeque<>(0);

    public long of(int lane) {
        Effect.Generation known = byLane.get(lane);
        return known == null ? Opening.FIRST_GENERATION : known.generation();
    }

    public boolean isOfLedger(long generation) {
        return ofLedgers.contains(generation);
    }

    public Effect.@Nullable Tombstone tombstone(long key) {
        for (Effect.Tombstone tombstone : tombstones) {
            if (tombstone.key() == key) {
                return tombstone;
            }
        }
        return null;
    }

    /** The one that a tombstone with this key would push out. */
    public Effect.@Nullable Tombstone displacedBy(long key) {
        Effect.Tombstone same = tombstone(key);
        return same != null || tombstones.size() < TOMBSTONES ? same : tombstones.getFirst();
    }

    /** The first erasure since the tombstones that have been pushed out, if any may have been. */
    public Effect.@Nullable Tombstone erasureAfterDisplaced() {
        return tombstones.size() < TOMBSTONES
                ? null
                : tombstones.stream()
                        .filter(tombstone -> tombstone.generation() < 0)
                        .findFirst()
                        .orElse(null);
    }

    boolean hasTombstones() {
        return !tombstones.isEmpty();
    }

    void set(Effect.Generation generation) {
        release(byLane.put(generation.lane(), generation));
        ofLedgers.add(generation.generation());
    }

    void forget(int lane) {
        release(byLane.remove(lane));
    }

    private void release(Effect.@Nullable Generation replaced) {
        if (replaced != null) {
            ofLedgers.remove(replaced.generation());
        }
    }

    void add(Effect.Tombstone tombstone) {
        Effect.Tombstone displaced = displacedBy(tombstone.key());
        if (displaced != null) {
            tombstones.remove(displaced);
        }
        tombstones.add(tombstone);
    }

    void describe(Consumer<Effect> out) {
        byLane.values().forEach(out);
        tombstones.forEach(out);
    }
}
