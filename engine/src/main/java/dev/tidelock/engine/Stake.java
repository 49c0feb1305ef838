package dev.tidelock.engine;

import org.jspecify.annotations.Nullable;

/**
 * Something that clients count on in a {@link Stock}, and that the number of its items does not tell.
 *
 * @param client null unless it is one client's
 * @param count as its kind says
 */
public record Stake(Kind kind, @Nullable String client, long count) {
    /** Servers send these by name, so a new one needs a new level of formats. */
    public enum Kind {
        /** A log's offsets, cursors and filters, once it has had an item or has a subscriber. It counts the subscribers. */
        OFFSETS,
        /** Items that every present subscriber has had, and that are kept for later ones. */
        REPLAY,
        /** Items that were taken for a reader which takes ahead, so that its program may never have seen them. */
        UNACKNOWLEDGED,
        /** Cancelled attempts whose handlers may still run, so that their keys' next jobs must wait. */
        CANCELLED_ATTEMPTS
    }
}
