package dev.tidelock.engine.store;

/** Where a part is in its life. Stored by name. */
public enum Stage {
    /** Its contents are still arriving, and it has never run. */
    FILLING,
    RUNNING,
    FROZEN,
    /** It belongs to another shard for good, and is kept unchanged until that has saved it. */
    LEFT,
    /** Frozen for good, and only its ports have anything to export. */
    DISCARDED
}
