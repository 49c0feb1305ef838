package dev.tidelock.engine.end;

/**
 * Tells whether an end has changed since a look at it. Requests come and go between turns, when the time is not known, so
 * such a change is dated by the first look after it. Times are on the clock of {@code Context.ticket}.
 */
public final class History {
    /** How often a lane's first free position has come or gone other than by a step. */
    public int stirs;

    /** How many positions steps have used or held. */
    public int advances;

    /** The steps that have used the end took effect no later than this. */
    public long usedTicket;

    private int datedChanges = -1;
    private long datedTicket;

    /** A time since which the end has been as it is. */
    public long unchangedSince(long nowTicket) {
        if (datedChanges != stirs + advances) {
            datedChanges = stirs + advances;
            datedTicket = nowTicket;
        }
        return Math.max(datedTicket, usedTicket);
    }
}
