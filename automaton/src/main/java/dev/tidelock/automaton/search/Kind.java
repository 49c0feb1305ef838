package dev.tidelock.automaton.search;

/** What an atom of a {@link Circuit} does. An unmatched cut wire is a source or a sink that is never ready. */
public enum Kind {
    SOURCE,
    SINK,
    CELL,
    SYNC,
    SYNC_DRAIN,
    ASYNC_DRAIN,
    SPOUT,
    LOSSY,
    FILTER,
    TRANSFORMER,
    ROUTER,
    PRIORITY_MERGER,
    RULES
}
