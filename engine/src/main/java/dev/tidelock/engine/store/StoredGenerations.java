package dev.tidelock.engine.store;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.tidelock.engine.Opening;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The generations of one port's clients: of each that has a ledger, and the latest tombstones. */
public final class StoredGenerations {
    /** Part of the format, since each copy drops the oldest by itself. */
    public static final int TOMBSTONES = 1024;

    /** As the generation of a tombstone, it adds none, and pushes out the oldest. */
    public static final long PUSH_OUT = Opening.ANY_GENERATION;

    private final Map<Integer, Effect.Generation> byLane = new LinkedHashMap<>(0);
    private final Multiset<Long> ofLedgers = HashMultiset.create(0);
    private final Deque<Effect.Tombstone> tombstones = new ArrayDeque<>(0);
    private Effect.@Nullable Tombstone pushedOut;

    public long of(int lane) {
        Effect.Generation known = byLane.get(lane);
        return known == null ? Opening.FIRST_GENERATION : known.generation();
    }

    public long pins(int lane) {
        Effect.Generation known = byLane.get(lane);
        return known == null ? 0 : known.pins();
    }

    public boolean isOfLedger(long generation) {
        return ofLedgers.contains(generation);
    }

    public boolean holds(long generation) {
        return isOfLedger(generation)
                || tombstones.stream().anyMatch(tombstone -> tombstone.generation() == generation);
    }

    public Effect.@Nullable Tombstone tombstone(long key) {
        for (Effect.Tombstone tombstone : tombstones) {
            if (tombstone.key() == key) {
                return tombstone;
            }
        }
        return null;
    }

    public int tombstones() {
        return tombstones.size();
    }

    /** Erasures are the even negative generations, and watermarks the odd ones. */
    public static boolean isWatermark(long generation) {
        return generation < 0 && (generation & 1) == 1;
    }

    /** The generation of a name with neither ledger nor tombstone. It is newer than all that have been pushed out. */
    public long ofStrangers() {
        return tombstones.size() < TOMBSTONES && pushedOut == null
                ? Opening.FIRST_GENERATION
                : watermarks(tombstones.stream()).findFirst().orElse(Opening.FIRST_GENERATION);
    }

    public boolean hasWatermarkInNewerHalf() {
        return watermarks(tombstones.reversed().stream().limit(tombstones.size() / 2))
                .findAny()
                .isPresent();
    }

    private static LongStream watermarks(Stream<Effect.Tombstone> among) {
        return among.mapToLong(Effect.Tombstone::generation).filter(StoredGenerations::isWatermark);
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
        if (tombstone.generation() == PUSH_OUT) {
            pushedOut = tombstone;
            tombstones.poll();
            return;
        }
        if (!tombstones.removeIf(other -> other.key() == tombstone.key()) && tombstones.size() == TOMBSTONES) {
            tombstones.remove();
        }
        tombstones.add(tombstone);
    }

    void describe(Consumer<Effect> out) {
        byLane.values().forEach(out);
        if (pushedOut != null) {
            out.accept(pushedOut);
        }
        tombstones.forEach(out);
    }
}
