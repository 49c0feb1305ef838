package dev.tidelock.replication.host;

/** A copy has met another history than its own, and must start again. */
final class DivergedException extends Exception {
    private static final long serialVersionUID = 1;

    /** Whether its own is known to be the wrong one. */
    final boolean setsAside;

    DivergedException(String reason, boolean setsAside) {
        super(reason);
        this.setsAside = setsAside;
    }
}
