package dev.tidelock.engine.link;

import dev.tidelock.model.Value;

/** Bounds the bytes that a window of items puts on a link, without keeping a running total. */
public final class Windows {
    private Windows() {}

    /** Whether an item may go that has {@code ahead} unacknowledged items before it. The first always may. */
    public static boolean admits(long ahead, Value item, long bytes) {
        return ahead * item.size() < bytes;
    }
}
