package dev.tidelock.client;

import org.jspecify.annotations.Nullable;

/** How a put or a take ended. */
public sealed interface Outcome {
    /** Its number at its partition, or 0 if it ended before it had one. */
    long seq();

    /** Where it happened. 0 at a connector without partitions, and for a take that every partition has refused. */
    int partition();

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
            @Nullable Payload value,
            int partition) implements Outcome {
        public Completed(long seq, long step, boolean negotiated, @Nullable Payload value) {
            this(seq, step, negotiated, value, 0);
        }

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
    record Refused(long seq, String reason, int partition) implements Outcome {
        public Refused(long seq, String reason) {
            this(seq, reason, 0);
        }

        /** Whether a subscriber's filter has failed on an item, which this refusal takes the place of. */
        public boolean passedAnItem() {
            return reason.startsWith("the filter failed at offset ");
        }
    }

    /** The timeout passed while the cluster could not be asked or the step was in doubt. It may yet complete. */
    record Unknown(long seq, String reason, int partition) implements Outcome {
        public Unknown(long seq, String reason) {
            this(seq, reason, 0);
        }
    }
}
