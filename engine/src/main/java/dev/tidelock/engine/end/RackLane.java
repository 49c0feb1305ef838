package dev.tidelock.engine.end;

import static java.util.Objects.requireNonNull;

import dev.tidelock.automaton.match.Rack;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Value;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The one lane at the output of a bag or pool. It has one position free while there is any item, and the step that uses it {@linkplain #choose says} which
 * leaves. Its region is never cut, so no round holds it.
 */
public final class RackLane extends Lane {
    /** The buffer that stores the items. */
    public interface Keeper {
        Rack.@Nullable Held oldest();

        /** Ends the item's stay, and calls {@link #remove}. */
        void give(Rack.Held held);

        /** None of the items that it has now fits any of these. */
        void saveMisfits(List<Value> asking);
    }

    private final Rack rack;
    private @Nullable Keeper keeper;
    private Rack.@Nullable Held chosen;
    private Rack.@Nullable Held suspect;
    private long given;
    private long numberLimit = Rack.START;

    public RackLane(LiveEnd end, Primitive.Keyed definition) {
        super(end, 0);
        rack = new Rack(definition);
    }

    public void keepBy(Keeper buffer) {
        keeper = buffer;
    }

    public Rack rack() {
        return rack;
    }

    /** The end must be {@linkplain #refresh refreshed} and told afterwards, and likewise after {@link #remove}. */
    public Rack.Held add(long number, Value item) {
        Rack.Held held = rack.add(number, item);
        numberLimit = Math.max(numberLimit, number + 1);
        if (end.listener != null) {
            end.listener.arrived(new Waiter(this, held));
        }
        return held;
    }

    public void remove(Rack.Held held) {
        rack.remove(held);
        end.history.stirs += held.equals(chosen) ? 0 : 1;
        suspect = held.equals(suspect) ? null : suspect;
        if (end.listener != null) {
            end.listener.left(new Waiter(this, held));
        }
    }

    /** The item of the step that is about to fire. */
    public void choose(Rack.Held held) {
        chosen = held;
    }

    /** That step fires. It may have removed the item by another end already. */
    void give() {
        Rack.Held held = requireNonNull(chosen);
        given++;
        if (rack.contains(held)) {
            requireNonNull(keeper).give(held);
        }
        chosen = null;
    }

    /** See {@link Keeper#saveMisfits}. */
    public void saveMisfits(List<Value> asking) {
        requireNonNull(keeper).saveMisfits(asking);
    }

    /** An expression has failed on that item, which stays. */
    public void suspect(Rack.Held held) {
        suspect = held;
    }

    /** Its items have numbers below this, and later ones will not. */
    public long numberLimit() {
        return numberLimit;
    }

    public boolean isOldest(Rack.Held held) {
        return held.equals(requireNonNull(keeper).oldest());
    }

    /** What an operator can set aside: the item that blocks a step, or else the oldest. */
    public Rack.@Nullable Held front() {
        return suspect == null ? requireNonNull(keeper).oldest() : suspect;
    }

    @Override
    public long position() {
        return given;
    }

    @Override
    public long limit() {
        return rack.isEmpty() ? given : given + 1;
    }

    @Override
    public Value item(long index) {
        return requireNonNull(rack.after(null)).item;
    }
}
