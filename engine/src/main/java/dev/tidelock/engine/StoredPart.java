package dev.tidelock.engine;

/**
 * A part as a shard has saved it.
 *
 * @param origin the shard on which it was deployed
 * @param moves how many moves took it here
 */
public record StoredPart(String connector, long deployment, int origin, int moves, State state) {
    /** What it does here. */
    public enum State {
        RUNNING,
        FROZEN,
        /** It is still arriving, has left, or keeps only its clients' outcomes. No order makes it run. */
        IDLE
    }
}
