package dev.tidelock.engine.store;

/**
 * How an effect that has two forms is stored. It keeps the one in which it was logged, so that a snapshot, a backup or a move never
 * needs a later level of formats than the log that it stands for.
 */
public enum Spelling {
    /** See {@link OldExpiries}. */
    AS_EXPIRY,
    OWN_TAG;

    private static final int OWN_TAG_LEVEL = 3;

    public static Spelling at(int level) {
        return level < OWN_TAG_LEVEL ? AS_EXPIRY : OWN_TAG;
    }
}
