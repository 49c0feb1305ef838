package dev.tidelock.engine.store;

/** Where a part is in its life. Stored by name. */
public enum Stage {
    /** Its contents are still arriving, and it has never run. */
    FILLING,
    /** It has its stock, and waits for its clients' state. */
    STOCKED,
    RUNNING,
    /** It fires nothing, and its ports are open. */
    PAUSED,
    /** It fires nothing, and its ports are closed. */
    FROZEN,
    /** It belongs to another shard for good, and is kept unchanged until that has saved it. */
    LEFT,
    /** Frozen for good, and only its ports have anything to export. */
    DISCARDED;

    /** Whether some of what the part inherits has yet to arrive. */
    public boolean isIncomplete() {
        return this == FILLING || this == STOCKED;
    }
}
