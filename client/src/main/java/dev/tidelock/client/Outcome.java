package dev.tidelock.client;

import org.jspecify.annotations.Nullable;

/** How a put or a take ended. */
public sealed interface Outcome {
    long seq();

    /**
     * The step is saved.
     *
     * @param negotiated whether the step crossed a cut
     * @param value what was taken, or null for a put
     */
    record Completed(
            long seq,
            long step,
            boolean negotiated,
            @Nullable Payload value) implements Outcome {
        /** The step's id as HTTP and histories show it. */
        public String stepId() {
            return Long.toHexString(step);
        }

        /** The value of a take. */
        public Payload item() {
            if (value == null) {
                throw new IllegalStateException("the outcome of a put has no value");
            }
            return value;
        }
    }

    /** The operation did not happen and never will. */
    record Refused(long seq, String reason) implements Outcome {}

    /** The timeout passed while the cluster could not be asked or the step was in doubt. It may yet complete. */
    record Unknown(long seq, String reason) implements Outcome {}
}
