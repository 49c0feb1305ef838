package dev.tidelock.verify;

/** What a client learned of an operation. An operation that was never answered counts as {@link #UNKNOWN}. */
public enum Outcome {
    COMPLETED,
    REFUSED,
    UNKNOWN
}
