package dev.tidelock.bench;

/** A fault in a workload file or in the options of a run. The message is ready to print. */
public final class WorkloadException extends RuntimeException {
    private static final long serialVersionUID = 1;

    WorkloadException(String message) {
        super(message);
    }
}
