package dev.tidelock.automaton;

import dev.tidelock.model.Value;
import java.util.HashSet;
import java.util.Set;

/** A patience with which a few items of any size may be read, any number of times, before their size counts as work. */
public final class FreeReading implements Patience {
    /** Four of the largest values. */
    private static final int FREE_BYTES = 8 << 20;

    private final Patience limit;
    private final Set<Long> fingerprints = new HashSet<>(0);
    private int leftBytes = FREE_BYTES;

    public FreeReading(Patience limit) {
        this.limit = limit;
    }

    @Override
    public boolean runsOut(long aheadNanos) {
        return limit.runsOut(aheadNanos);
    }

    @Override
    public boolean chargesFor(Value item) {
        if (item.size() <= leftBytes && fingerprints.add(item.fingerprint())) {
            leftBytes -= item.size();
        }
        return !fingerprints.contains(item.fingerprint());
    }
}
