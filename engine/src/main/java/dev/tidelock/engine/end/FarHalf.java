package dev.tidelock.engine.end;

import java.util.OptionalLong;

/** The reading half of a split buffer, as its writing end sees it where a step may rest on its being full. The end is told of each answer. */
public interface FarHalf {
    /** Asks for which items it has places. */
    void ask(long ticket);

    /** Whether that question is open, and the other half is expected to answer it. */
    boolean isAwaited(long ticket);

    /** At some instant between that question and now, the buffer had places for just the indexes below this. */
    OptionalLong limit(long ticket);
}
