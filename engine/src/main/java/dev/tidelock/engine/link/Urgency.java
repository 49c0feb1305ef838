package dev.tidelock.engine.link;

/** How long a message may wait for company. */
public enum Urgency {
    /** It only confirms what its receiver expects, so the next heartbeat is soon enough. */
    EVENTUALLY,
    SOON,
    /** It is worth a frame of its own. */
    NOW;

    public Urgency atLeast(Urgency other) {
        return compareTo(other) < 0 ? other : this;
    }
}
