package dev.tidelock.compiler.compare;

/** A kind of difference between two connectors, as an item meets it. The catalog stores these names. */
public enum EditKind {
    /** A branch that leads only to new take ports. */
    NEW_READER,

    /** The same, with an expression that can fail, and would then stop the item for all its readers. */
    NEW_CHECK,

    /** A branch that led only to take ports that are gone. */
    LOST_READER,

    /** The only such branch, with an expression ahead that could have stopped the item for all its readers. */
    LOST_CHECK,

    /** More time or tries. An item that has them still ahead gets what either connector promises. */
    LONGER_WAIT,

    /** Less time or fewer tries. An item that has passed them got what either connector promises. */
    SHORTER_WAIT,

    /** It alters how an item arrives, but not where. */
    FORM,

    OTHER;

    /** Whether an item that has passed this as it was may pass that part of the same change as it will be. */
    boolean allows(EditKind ahead) {
        return switch (this) {
            case NEW_READER, NEW_CHECK -> ahead == NEW_READER;
            case LOST_READER -> ahead == LOST_READER || ahead == LOST_CHECK;
            case LONGER_WAIT -> ahead == FORM || ahead == LOST_READER;
            case LOST_CHECK, SHORTER_WAIT, FORM, OTHER -> false;
        };
    }

    /** The same for a later change. An item that has passed only a lost reader ends as in the newest connector at all that stay. */
    boolean allowsLater(EditKind ahead) {
        return this == LOST_READER ? ahead == LOST_READER || ahead == FORM || ahead == SHORTER_WAIT : allows(ahead);
    }
}
