package dev.tidelock.engine.store;

import dev.tidelock.engine.Opening;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The generations of one port's clients: of each that has a ledger, and the latest tombstones. */
public final class StoredGenerations {
    /** Each copy drops the oldest by itself. A later release may raise this, since a tombstone that lasts longer stays true. */
    public static final int TOMBSTONES = 65_536;

    /** As the generation of a tombstone, it adds none, and pushes out the oldest. */
    public static final long PUSH_OUT = Opening.ANY_GENERATION;

    private final Map<Integer, Effect.Generation> byLane = new LinkedHashMap<>(0);
    private final SequencedMap<Long, Effect.Tombstone> tombstones = new LinkedHashMap<>(0);

    public long of(int lane) {
        Effect.Generation known = byLane.get(lane);
        return known == null ? Opening.FIRST_GENERATION : known.generation();
    }

    public long pins(int lane) {
        Effect.Generation known = byLane.get(lane);
        return known == null ? 0 : known.pins();
    }

    public Effect.@Nullable Tombstone tombstone(long key) {
        return tombstones.get(key);
    }

    public int tombstones() {
        return tombstones.size();
    }

    boolean hasTombstones() {
        return !tombstones.isEmpty();
    }

    void set(Effect.Generation generation) {
        byLane.put(generation.lane(), generation);
    }

    void forget(int lane) {
        byLane.remove(lane);
    }

    void add(Effect.Tombstone tombstone) {
        if (tombstone.generation() != PUSH_OUT) {
            tombstones.putLast(tombstone.key(), tombstone);
        }
        if (tombstone.generation() == PUSH_OUT || tombstones.size() > TOMBSTONES) {
            tombstones.pollFirstEntry();
        }
    }

    void describe(Consumer<Effect> out) {
        byLane.values().forEach(out);
        tombstones.values().forEach(out);
    }
}
