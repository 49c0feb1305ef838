package dev.tidelock.engine.turn;

/** What an engine counts. The rare ones let a simulation show that their paths ran. */
public enum Counter {
    STEPS,
    NEGOTIATED_STEPS,
    RESTORED_REQUESTS,
    LAPSED_REQUESTS,
    REFUSALS,
    ROUNDS,
    SHORT_PREFIXES,
    ABORTED_ROUNDS,
    VOIDED_ROUNDS,
    OVERDUE_ROUNDS,
    PREPARES,
    RECOVERED_PREPARES,
    RECOVERED_COMMITS,
    COMMITS_OUT_OF_ORDER,
    QUESTIONS,
    EARLY_VOTES,
    FENCED_VOTES,
    PLEDGE_RECOVERIES,
    RECOVERED_COPIES,
    CLAIMS,
    TREE_CHANGES,
    LINKS_LOST,
    PARCELS_PASSED
}
