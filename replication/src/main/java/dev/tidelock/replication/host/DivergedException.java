package dev.tidelock.replication.host;

/** A copy has committed other entries than its group, or cannot tell that it has not. */
final class DivergedException extends Exception {
    private static final long serialVersionUID = 1;

    DivergedException(String server) {
        super("its records may be of a history that was given up, so those of " + server + " replace them");
    }
}
