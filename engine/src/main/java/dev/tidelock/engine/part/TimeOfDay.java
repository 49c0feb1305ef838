package dev.tidelock.engine.part;

import dev.tidelock.engine.store.Effect;

/**
 * The time of day of a part's steps. It is the leader's, but stands still within a turn, and never goes back behind one that a step of
 * the part has used, whatever leader that had. It only dates items: no wait is measured by it.
 */
public final class TimeOfDay {
    private final LivePart part;
    private long turnNanos;
    private long epochMillis;
    private boolean isRead;

    TimeOfDay(LivePart part) {
        this.part = part;
        this.epochMillis = part.store.epochMillis();
    }

    /** What a step would get now. It writes nothing. */
    public long peek() {
        if (!isRead || turnNanos != part.context.nowNanos) {
            isRead = true;
            turnNanos = part.context.nowNanos;
            raiseTo(Math.max(part.store.epochMillis(), part.context.epochMillis()));
        }
        return epochMillis;
    }

    /** For a step that is being made. It needs level 3. */
    public long use() {
        if (peek() > part.store.epochMillis()) {
            part.write(new Effect.TimeOfDay(epochMillis));
        }
        return epochMillis;
    }

    /** For a time that a buffer has brought from another deployment. */
    public void raiseTo(long leastMillis) {
        epochMillis = Math.max(epochMillis, leastMillis);
    }
}
