package dev.tidelock.engine.keyed;

import com.google.common.collect.ImmutableList;

/**
 * What is known of who got a job's current attempt, and so whether that counts if its lease runs out.
 *
 * <pre>
 *   UNCLAIMED -> DELIVERED -> UNCONFIRMED -> COUNTED      (any may be skipped)
 * </pre>
 */
enum Standing {
    /** {@code result} has had its ticket, or it is a first attempt that a take has got or that cannot wait on its way. */
    COUNTED,
    /** A take that confirms has got the retry. Others may have read copies. */
    UNCONFIRMED,
    /** Only takes that do not confirm are known to have got it. */
    DELIVERED,
    /** No worker is known to have it: it lies in a buffer, a channel has dropped it, or a fault has lost the word. See {@link AttemptSearch}. */
    UNCLAIMED;

    /** Rows store the codes. */
    static final ImmutableList<Standing> BY_CODE = ImmutableList.of(COUNTED, UNCONFIRMED, DELIVERED, UNCLAIMED);

    Standing after(boolean takeConfirms, boolean isFirstAttempt) {
        Standing told = !takeConfirms ? DELIVERED : isFirstAttempt ? COUNTED : UNCONFIRMED;
        return compareTo(told) < 0 ? this : told;
    }
}
