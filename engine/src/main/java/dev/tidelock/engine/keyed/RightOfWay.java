package dev.tidelock.engine.keyed;

import dev.tidelock.engine.buffer.BufferEnd;
import dev.tidelock.engine.end.Region;
import dev.tidelock.engine.turn.Chore;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * An end is stale while steps at some others are undecided, as an output is beside results, and their rounds may overlap for ever. So once a
 * step waits for it, no further one is admitted there until those are decided and the end's region has run. Whether the step fires then does
 * not matter, since it may need both ends.
 */
final class RightOfWay {
    private final List<BufferEnd> others;

    /** Whether the stale end waits for the rounds at one of those. */
    private final Predicate<BufferEnd> isAwaited;

    /** The buffer's work on results that have been decided. */
    private final Chore settling;

    private @Nullable BufferEnd claimant;
    private boolean inForce;

    RightOfWay(List<BufferEnd> others, Predicate<BufferEnd> isAwaited, Chore settling) {
        this.others = others;
        this.isAwaited = isAwaited;
        this.settling = settling;
    }

    /** A round that is overdue holds up no other results. */
    boolean stops(BufferEnd end) {
        return inForce && end.unreserved == 0 && others.contains(end);
    }

    void claim(BufferEnd stale) {
        if (claimant == null && hasRounds()) {
            claimant = stale;
            stale.region.afterNextRun(_ -> review(stale.region));
            stale.region.schedule();
        }
    }

    void giveUp(BufferEnd stale) {
        if (stale.equals(claimant)) {
            enforce(false);
        }
    }

    private void review(Region region) {
        boolean goesOn = hasRounds() || (inForce && (settling.isQueued() || region.search() == Region.Search.PENDING));
        enforce(goesOn);
        if (!goesOn) {
            claimant = null;
            return;
        }
        region.afterNextRun(_ -> review(region));
        if (settling.isQueued()) {
            region.schedule();
        }
    }

    boolean isClaimed() {
        return claimant != null;
    }

    boolean hasRounds() {
        return others.stream().anyMatch(isAwaited);
    }

    private void enforce(boolean now) {
        if (inForce != now) {
            inForce = now;
            others.forEach(BufferEnd::changed);
        }
    }
}
