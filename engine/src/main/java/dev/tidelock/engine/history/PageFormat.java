package dev.tidelock.engine.history;

import dev.tidelock.engine.Completion;

/**
 * The items of a block. They are <i>pages</i>, each followed by the values that it is the first to use. Later pages refer to the names
 * and the values of earlier ones, so both are stored once in a block. All numbers are varints.
 *
 * <pre>
 * page       = flags, time of its first step less the page before's, [DATED: its steps' time of day], group...
 * group      = first step's id less the group before's (signed), count of steps, count of completions, completion...
 * completion = number of its name and flags, [name], [OTHER_SEQ: first seq], [SPACED: first step's place, stride, count], [value...]
 * name       = kind, end, client. It follows if its number is the next.
 * value      = 0 for the next of the items that follow the page, or else how many values back it lies
 * </pre>
 *
 * Each step has the time after the one before. Without {@link #OTHER_SEQ} a name goes on with its next seq.
 */
final class PageFormat {
    static final int BEGINS_BLOCK = 1;

    /** The places of the page's steps are far ahead of their time of day. It needs level 4. */
    static final int DATED = 2;

    static final int OTHER_SEQ = 1;

    /** Not every step of the group has it. */
    static final int SPACED = 2;

    /** It has the values of the completion before it, which are left out. */
    static final int SAME_VALUES = 4;

    static final int FLAG_BITS = 3;
    static final int NEW_VALUE = 0;

    record Name(Completion.Kind kind, String end, String client) {}

    /** A name within one block. */
    static final class Numbered {
        final Name name;
        final int number;
        long nextSeq;

        Numbered(Name name, int number) {
            this.name = name;
            this.number = number;
        }
    }

    private PageFormat() {}
}
