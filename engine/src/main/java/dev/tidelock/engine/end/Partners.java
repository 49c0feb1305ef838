package dev.tidelock.engine.end;

import org.jspecify.annotations.Nullable;

/** Since when the requests, items and places that one step uses have been there, on the clock of {@code Context.ticket}. */
public final class Partners {
    /** For a step that needs no partner. */
    public static final long ALWAYS = Long.MIN_VALUE;

    private @Nullable LiveEnd latestEnd;
    private long latest = ALWAYS;
    private long secondLatest = ALWAYS;

    /**
     * To be called before the step holds anything.
     *
     * @param optional whether the step could do without a take at that end
     */
    public void add(LiveEnd end, @Nullable Lane lane, boolean optional) {
        long since = lane == null || optional || end.definition.lossy() ? ALWAYS : lane.freeSince;
        secondLatest = Math.max(secondLatest, Math.min(latest, since));
        if (since > latest) {
            latest = since;
            latestEnd = end;
        }
    }

    /** When the last partner of that end came. */
    public long since(LiveEnd end) {
        return end.equals(latestEnd) ? secondLatest : latest;
    }
}
