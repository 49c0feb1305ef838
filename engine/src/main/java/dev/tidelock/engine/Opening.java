package dev.tidelock.engine;

import java.util.OptionalLong;

/**
 * How a session stands to the others of its name. Each resume, and each erasure, begins a <i>generation</i> of the name
 * and ends the sessions of earlier ones for good. Generations are told apart, and have no order.
 *
 * @param resume whether the client has restarted: its other sessions on the port are ended, its saved requests are
 *     withdrawn, and {@code opened} waits until none of its operations is in doubt
 * @param generation with {@code resume}, the one to begin, which is the same in each attempt; otherwise the one to go
 *     on in; or {@link #ANY_GENERATION}
 * @param arrivedNanos for a single request, whose client knows no generation: when it reached the cluster, on the
 *     turns' clock. If its generation is not the name's, it is {@linkplain Caller#askAgain asked for again}, unless it is
 *     older than the name's.
 * @param follows for a single request to resume, a generation that it is known to be newer than
 * @param repeatsPuts whether it is a stream of a session that would send its open puts again on the next
 */
public record Opening(boolean resume, long generation, OptionalLong arrivedNanos, long follows, boolean repeatsPuts) {
    public static final long ANY_GENERATION = 0;

    /** Of a name that has been neither resumed nor erased. */
    public static final long FIRST_GENERATION = 1;

    /** Why a single request ends that cannot be shown to be newer than its name's generation. */
    public static final String IN_DOUBT =
            "the server cannot rule out that the client has resumed or been erased since the request was sent";

    public Opening(boolean resume, long generation) {
        this(resume, generation, OptionalLong.empty());
    }

    public Opening(boolean resume, long generation, OptionalLong arrivedNanos) {
        this(resume, generation, arrivedNanos, ANY_GENERATION);
    }

    public Opening(boolean resume, long generation, OptionalLong arrivedNanos, long follows) {
        this(resume, generation, arrivedNanos, follows, false);
    }
}
