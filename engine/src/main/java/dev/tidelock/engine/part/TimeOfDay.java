package dev.tidelock.engine.part;

import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.KeyedStore;

/**
 * The time of day of a part's steps. It is the leader's, but stands still within a turn, and does not go back behind one that a step of
 * the part has used, whatever leader that had. Only a time that is {@linkplain #isFarAhead far ahead} is given up. It only dates items:
 * no wait is measured by it.
 */
public final class TimeOfDay {
    /** Clocks that are compared with each other differ by far less. */
    private static final long FAR_MILLIS = 5000;

    /** From this level on, logs and histories can note that their times have gone back. */
    private static final int GOING_BACK_LEVEL = 4;

    private final LivePart part;
    private long turnNanos;
    private long clockMillis;
    private long epochMillis;
    private boolean isRead;
    private boolean isOwedToLog;

    TimeOfDay(LivePart part) {
        this.part = part;
        this.epochMillis = part.store.epochMillis();
    }

    /** What a step would get now. It writes nothing. */
    public long peek() {
        if (!isRead || turnNanos != part.context.nowNanos) {
            isRead = true;
            turnNanos = part.context.nowNanos;
            clockMillis = Math.max(0, part.context.epochMillis());
            epochMillis = Math.max(atLeast(epochMillis), atLeast(part.store.epochMillis()));
        }
        return epochMillis;
    }

    /** For a step that is being made. It needs level 3. */
    public long use() {
        isOwedToLog = false;
        if (peek() != part.store.epochMillis()) {
            part.write(new Effect.TimeOfDay(epochMillis));
            part.logs.forEach(this::turnBackIfFarAhead);
        }
        return epochMillis;
    }

    /** Whether only a wrong clock can have given that time, if most of the cluster's clocks are right. */
    public boolean isFarAhead(long millis) {
        var _ = peek();
        return isFar(millis);
    }

    /** For a time that a history has brought from another leader or deployment. */
    public void raiseTo(long leastMillis) {
        epochMillis = Math.max(epochMillis, leastMillis);
    }

    /** A neighbour has recorded a step at that time. The items that it sends come later, also under this part's next leader. */
    public void hear(long millis) {
        long aheadMillis = millis > epochMillis ? millis - part.context.epochMillis() : 0;
        if (aheadMillis > 0 && aheadMillis <= FAR_MILLIS) {
            raiseTo(millis);
            isOwedToLog = true;
        }
    }

    /** Whether the next change must be dated, so that what it has {@linkplain #hear heard} is saved with it. */
    boolean isOwedToLog() {
        return isOwedToLog;
    }

    /** Each copy dates a log's item by the part's time as it applies the step, so that is set back for a step which is already past. */
    void backdate(long stepMillis, Runnable step) {
        long nowMillis = use();
        if (stepMillis < nowMillis) {
            part.write(new Effect.TimeOfDay(stepMillis));
        }
        step.run();
        var _ = use();
    }

    private void turnBackIfFarAhead(KeyedStore buffer) {
        if (buffer.log != null && isFar(buffer.log.newestMillis())) {
            part.write(new Effect.LogGoesBack(
                    buffer.face().index(), buffer.outer.getFirst().items().end(), epochMillis));
        }
    }

    private long atLeast(long usedMillis) {
        return isFar(usedMillis) ? clockMillis : Math.max(clockMillis, usedMillis);
    }

    private boolean isFar(long millis) {
        return millis > clockMillis + FAR_MILLIS
                && part.context.host.level() >= GOING_BACK_LEVEL
                && part.context.host.isTimeConfirmed();
    }
}
