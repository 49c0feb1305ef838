package dev.tidelock.cli;

/** Ends a command with a message for people and no stack trace. */
public final class Failure extends RuntimeException {
    public static final int REFUSED = 1;
    public static final int BAD_INPUT = 2;
    public static final int UNKNOWN = 3;

    private static final long serialVersionUID = 1L;

    private final int exitCode;

    Failure(int exitCode, String message) {
        super(message, null, false, false);
        this.exitCode = exitCode;
    }

    /** A check failed, or the cluster said no. */
    public static Failure refused(String message) {
        return new Failure(REFUSED, message);
    }

    public static Failure badInput(String message) {
        return new Failure(BAD_INPUT, message);
    }

    /** The cluster could not be reached, or the outcome is not known. */
    public static Failure unknown(String message) {
        return new Failure(UNKNOWN, message);
    }

    public int exitCode() {
        return exitCode;
    }
}
