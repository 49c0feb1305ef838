package dev.tidelock.replication.host;

/** A copy has committed other entries than its group. */
final class DivergedException extends Exception {
    private static final long serialVersionUID = 1;

    DivergedException(String server) {
        super("its records are of a history that was given up, since those of " + server + " differ");
    }
}
