package dev.tidelock.engine.keyed;

import dev.tidelock.engine.buffer.BufferEnd;
import dev.tidelock.engine.end.Region;
import dev.tidelock.engine.turn.Chore;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An output is stale while results are undecided, and their rounds may overlap for ever. So once a step waits for it, no further result is
 * admitted until those are decided and the output's region has run. Whether the step fires then does not matter, since it may need both ends.
 */
final class RightOfWay {
    private final List<BufferEnd> inputs;

    /** The buffer's work on results that have been decided. */
    private final Chore settling;

    private @Nullable BufferEnd claimant;
    private boolean inForce;

    RightOfWay(List<BufferEnd> inputs, Chore settling) {
        this.inputs = inputs;
        this.settling = settling;
    }

    /** A round that is overdue holds up no other results. */
    boolean stops(BufferEnd end) {
        return inForce && end.unreserved == 0 && inputs.contains(end);
    }

    void claim(BufferEnd output) {
        if (claimant == null && hasRounds()) {
            claimant = output;
            output.region.afterNextRun(_ -> review(output.region));
            output.region.schedule();
        }
    }

    void giveUp(BufferEnd output) {
        if (output.equals(claimant)) {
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

    private boolean hasRounds() {
        return inputs.stream().anyMatch(input -> input.uses + input.reserved > 0);
    }

    private void enforce(boolean now) {
        if (inForce != now) {
            inForce = now;
            inputs.forEach(BufferEnd::changed);
        }
    }
}
