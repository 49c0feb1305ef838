package dev.tidelock.engine;

/** What an engine counts. The rare ones let a simulation show that their paths ran. */
enum Counter {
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
    RECALLS,
    RECALLED_SHARES,
    CLAIMS,
    TREE_CHANGES,
    LINKS_LOST,
    PARCELS_PASSED
}
