package dev.tidelock.compiler;

/** A connector or placement that cannot be run. The message is ready to print. */
public final class PlanException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public PlanException(String message) {
        super(message);
    }
}
