package dev.tidelock.engine.buffer;

import dev.tidelock.model.Value;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** What a keyed buffer says of one of the {@link BufferEnd}s that steps use. That end's queue is only a part of what the buffer holds. */
public interface Coupling {
    /** How many more items an input has places for. */
    long room();

    /** See {@link dev.tidelock.automaton.search.Ends#groupRoom}. Any thread may ask, and then gets only a guess. */
    int groupRoom(Value item);

    /** See {@link BufferEnd#groupGauge}. */
    IntSupplier groupGauge(Value item);

    /** Whether the item would join a group that is open. Any thread may ask, and then gets only a guess. */
    boolean isPartner(Value item);

    /** Why an input turns down a put that would bring it this item, or null. */
    @Nullable
    String refusal(Value item);

    /** Whether an input must take no new work, since a queue behind it has met a limit of storage. */
    boolean isAtLimit();

    /** Whether it has so few places that its room depends on the item. */
    boolean isScarce();

    /** Whether an item that it does not accept may be accepted as soon as the steps under way are over. */
    boolean isCrowded();

    /** Whether more items or places may come in a moment, by themselves. */
    boolean hasMore();

    /** Whether the end is as it looks, so that it may be a reason. */
    boolean isExact();

    /** Whether an output's items may be in the wrong order, until the buffer has done its work. */
    boolean isStale();

    /** Whether an input admits no further step for now, so that a {@linkplain #isStale stale} output has its turn. */
    boolean givesWay();

    /** See {@link BufferEnd#needRefused}. */
    void needRefused();

    void needMet();

    /** Undecided rounds hold a place for that item so many times more, or fewer. */
    void expect(Value item, int change);

    void used(long stepId, @Nullable Value item);

    boolean takesRuns();

    void usedInRun();

    void holdsChanged();
}
