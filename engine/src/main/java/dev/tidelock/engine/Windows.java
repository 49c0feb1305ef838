package dev.tidelock.engine;

import dev.tidelock.model.Value;

/** Bounds the bytes that a window of items puts on a link, without keeping a running total. */
final class Windows {
    private Windows() {}

    /** Whether an item may go that has {@code ahead} unacknowledged items before it. The first always may. */
    static boolean admits(long ahead, Value item, long bytes) {
        return ahead * item.size() < bytes;
    }
}
