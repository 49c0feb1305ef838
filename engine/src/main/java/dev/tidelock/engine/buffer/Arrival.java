package dev.tidelock.engine.buffer;

import dev.tidelock.engine.proto.Messages.WayTraits;
import dev.tidelock.model.Value;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * How an attempt at a job comes to one place of a {@link Walk}, by all ways there that do not bar it.
 *
 * @param item null if it is not known what the ways make of it
 * @param clear it lies in no buffer of some way
 * @param held it may lie in a buffer of some way
 * @param lossy some way may lose it for want of a taker
 * @param routed each way passes a router, which may have sent it elsewhere
 * @param doubtful each way has a filter that could not be run on it
 * @param steered some way passes only certain items
 */
public record Arrival(
        @Nullable Value item,
        boolean clear,
        boolean held,
        boolean lossy,
        boolean routed,
        boolean doubtful,
        boolean steered) {
    /** A filter has dropped it on each way, or it has become a dead letter. */
    public static final Arrival BARRED = new Arrival(null, false, false, false, false, false, false);

    /** Release 0.6.0 sends no traits. */
    public static Arrival of(@Nullable Value item, boolean clear, WayTraits traits) {
        return traits.getBarred()
                ? BARRED
                : new Arrival(
                        item,
                        clear,
                        traits.getHeld() || !clear,
                        traits.getLossy(),
                        traits.getRouted(),
                        traits.getDoubtful(),
                        traits.getSteered());
    }

    public WayTraits traits() {
        return WayTraits.newBuilder()
                .setBarred(isBarred())
                .setHeld(held)
                .setLossy(lossy)
                .setRouted(routed)
                .setDoubtful(doubtful)
                .setSteered(steered)
                .build();
    }

    public boolean isBarred() {
        return !clear && !held;
    }

    public Arrival or(Arrival other) {
        if (isBarred() || other.isBarred()) {
            return isBarred() ? other : this;
        }
        return new Arrival(
                Objects.equals(item, other.item) ? item : null,
                clear || other.clear,
                held || other.held,
                lossy || other.lossy,
                routed && other.routed,
                doubtful && other.doubtful,
                steered || other.steered);
    }

    public Arrival as(@Nullable Value other) {
        return new Arrival(other, clear, held, lossy, routed, doubtful, steered);
    }

    Arrival behindBuffer(boolean mayLieThere) {
        return new Arrival(item, clear && !mayLieThere, held || mayLieThere, lossy, routed, doubtful, steered);
    }

    Arrival behind(Handling handling) {
        return new Arrival(
                handling.remakes() ? null : item,
                clear,
                held,
                lossy || handling.loses(),
                routed || handling.routes(),
                doubtful || handling.filters(),
                steered || handling.steers());
    }
}
