package dev.tidelock.verify;

/**
 * A broken promise.
 *
 * @param count how many operations or items show it, at least
 * @param text one example, for people
 */
public record Violation(Kind kind, long count, String text) {
    /** The ways in which clients' records can contradict the promises. */
    public enum Kind {
        /** An acknowledged item never arrived. */
        LOST,
        /** An item arrived more often than the connector copies it. */
        DOUBLED,
        /** Items, or one client's operations, overtook each other. */
        REORDERED,
        /** Only some of the operations that make up one step completed in it. */
        HALF_DELIVERED,
        /** An item arrived changed. */
        CORRUPTED,
        /** An item arrived that nobody put, or at a port that it cannot reach. */
        INVENTED,
        /** An item arrived although its put was refused. */
        REFUSED_BUT_DELIVERED,
        /** Operations that cannot have fired together report the same step. */
        SHARED_STEP,
        /** A repeat got another answer than the first. */
        ANSWERS_DIFFER,
        /** More items were under way than the buffers hold. */
        OVERFULL,
        /** A put completed at a partition that is not its key's. */
        MISROUTED,
        /** No order of steps that the semantics allows explains the records. */
        NOT_ALLOWED
    }
}
