package dev.tidelock.engine.store;

import dev.tidelock.engine.Opening;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The generations of one port's clients: of each that has a ledger, the latest tombstones, and the names of all earlier ones. */
public final class StoredGenerations {
    /** Each copy drops the oldest by itself. A later release may raise this, since a tombstone that lasts longer stays true. */
    public static final int TOMBSTONES = 1024;

    /** So few that they count as part of the port, and not against the shard's memory. */
    public static final int ASSURED_EXPIRIES = 256;

    /** The logs of release 0.4.0 drop none, so each copy must. */
    public static final int MOST_EXPIRIES = 1 << 16;

    /** As the generation of a tombstone, it adds none, and pushes out the oldest. */
    public static final long PUSH_OUT = Opening.ANY_GENERATION;

    private final Map<Integer, Effect.Generation> byLane = new LinkedHashMap<>(0);
    private final SequencedMap<Long, Effect.Tombstone> tombstones = new LinkedHashMap<>(0);
    private final Map<Integer, Effect.Ephemeral> ephemeral = new LinkedHashMap<>(0);
    private final SequencedMap<Long, Effect.Expiry> expiries = new LinkedHashMap<>(0);
    private final Map<Integer, Effect.EarlierNumbers> earlierNumbers = new LinkedHashMap<>(0);
    private final Map<Integer, Effect.Tenancy> tenancies = new LinkedHashMap<>(0);
    private final StoredNotes notes = new StoredNotes();
    private final FormerNames former = new FormerNames();

    public long of(int lane) {
        Effect.Generation known = byLane.get(lane);
        return known == null ? Opening.FIRST_GENERATION : known.generation();
    }

    /** A new partitioning also begins generations above the first, but pins only those names that were resumed before. */
    public boolean wasResumed(int lane) {
        return isOfResume(of(lane), pins(lane));
    }

    static boolean isOfResume(long generation, long pins) {
        return generation > Opening.FIRST_GENERATION && pins > 0;
    }

    public long pins(int lane) {
        Effect.Generation known = byLane.get(lane);
        return known == null ? 0 : known.pins();
    }

    public Effect.@Nullable Tombstone tombstone(long key) {
        return tombstones.get(key);
    }

    public boolean isEphemeral(int lane) {
        return !ephemeral.isEmpty() && ephemeral.containsKey(lane);
    }

    public Effect.@Nullable Tenancy tenancy(int lane) {
        return tenancies.get(lane);
    }

    public boolean hasEarlierNumbers(int lane) {
        return earlierNumbers.containsKey(lane);
    }

    public Effect.@Nullable Expiry expiry(long key) {
        return expiries.get(key);
    }

    public StoredNotes notes() {
        return notes;
    }

    public int tombstones() {
        return tombstones.size();
    }

    public int expiries() {
        return expiries.size();
    }

    public FormerNames former() {
        return former;
    }

    /** The memory that its tombstones and expiries take, counted in tombstones. */
    public long weight() {
        return (long) tombstones.size() + Math.max(0, expiries.size() - ASSURED_EXPIRIES);
    }

    boolean remembersErasedNames() {
        return !tombstones.isEmpty() || !expiries.isEmpty();
    }

    void set(Effect.Generation generation) {
        byLane.put(generation.lane(), generation);
    }

    void forget(int lane) {
        byLane.remove(lane);
        ephemeral.remove(lane);
        tenancies.remove(lane);
        earlierNumbers.remove(lane);
        notes.forget(lane);
    }

    void add(Effect.Ephemeral name) {
        ephemeral.put(name.lane(), name);
    }

    void add(Effect.Tenancy name) {
        tenancies.put(name.lane(), name);
    }

    void add(Effect.EarlierNumbers name) {
        earlierNumbers.put(name.lane(), name);
    }

    void add(Effect.Expiry expiry) {
        expiries.putLast(expiry.key(), expiry);
        keepExpiries(MOST_EXPIRIES);
    }

    void keepExpiries(int count) {
        while (expiries.size() > count) {
            expiries.pollFirstEntry();
        }
    }

    void add(Effect.Tombstone tombstone) {
        nameDroppedBy(tombstone).ifPresent(former::add);
        if (dropsOldest(tombstone)) {
            tombstones.pollFirstEntry();
        }
        if (tombstone.generation() != PUSH_OUT) {
            tombstones.putLast(tombstone.key(), tombstone);
        }
    }

    /** The key that would join the former names. A tombstone with the first generation stands for a generation that was replaced, and not for a name. */
    public Optional<Long> nameDroppedBy(Effect.Tombstone next) {
        return tombstones.values().stream()
                .findFirst()
                .filter(oldest -> dropsOldest(next) && oldest.generation() != Opening.FIRST_GENERATION)
                .map(Effect.Tombstone::key);
    }

    private boolean dropsOldest(Effect.Tombstone next) {
        return next.generation() == PUSH_OUT
                || (tombstones.size() >= TOMBSTONES && !tombstones.containsKey(next.key()));
    }

    void describe(int end, Consumer<Effect> out) {
        former.describe(end, out);
        byLane.values().forEach(out);
        tombstones.values().forEach(out);
        ephemeral.values().forEach(out);
        tenancies.values().forEach(out);
        earlierNumbers.values().forEach(out);
        expiries.values().forEach(out);
        notes.describe(out);
    }
}
