package dev.tidelock.engine;

import org.jspecify.annotations.Nullable;

/**
 * How a session stands to the others of its name. Each resume, and each erasure, begins a <i>generation</i> of the name
 * and ends the sessions of earlier ones for good. Generations are told apart, and have no order.
 *
 * @param resume whether the client has restarted: its other sessions on the port are ended, its saved requests are
 *     withdrawn, and {@code opened} waits until none of its operations is in doubt
 * @param generation with {@code resume}, the one to begin, which is the same in each attempt; otherwise the one to go
 *     on in; or {@link #ANY_GENERATION}
 * @param follows the generation that the name must be in, unless it is in {@code generation} already; or
 *     {@link #ANY_GENERATION}. It keeps out a late copy of a session's first opening.
 * @param owner what all streams of one library's session show, or 0
 * @param seek with {@code resume}, at a log's port: the generation begins only if the cursor can be set, and together with that.
 *     Without, it is only tried.
 * @param renumber with {@code resume}, at a port that stamps: the name's numbers begin anew, at one that the generation picks
 */
public record Opening(
        Kind kind,
        boolean resume,
        long generation,
        long follows,
        long owner,
        @Nullable Seek seek,
        boolean renumber,
        Tenant tenant) {

    public static final long ANY_GENERATION = 0;

    /** Stands for any generation of a name that has been neither resumed nor erased. */
    public static final long FIRST_GENERATION = 1;

    /** No name is ever in it. */
    public static final long NO_GENERATION = Long.MIN_VALUE;

    /** What the session is opened for. */
    public enum Kind {
        STREAM,
        /** A stream of a session that would send its open puts again on the next. */
        REPEATING_STREAM,
        /** A worker's stream. If it is the first at its name, the name is erased once it is gone. */
        EPHEMERAL_STREAM,
        /** The last word of its owner, which ends that one's streams and withdraws their requests. */
        WITHDRAWAL,
        /** One put or take. In a generation that has ended, it still gets the outcome of a settled operation. */
        OPERATION,
        /** Any other single request. */
        CALL;

        public boolean isStream() {
            return this == STREAM || this == REPEATING_STREAM || this == EPHEMERAL_STREAM;
        }
    }

    public Opening by(Tenant opener) {
        return new Opening(kind, resume, generation, follows, owner, seek, renumber, opener);
    }

    public Opening(
            Kind kind,
            boolean resume,
            long generation,
            long follows,
            long owner,
            @Nullable Seek seek,
            boolean renumber) {
        this(kind, resume, generation, follows, owner, seek, renumber, Tenant.NONE);
    }

    public Opening(Kind kind, boolean resume, long generation, long follows, long owner, @Nullable Seek seek) {
        this(kind, resume, generation, follows, owner, seek, false);
    }

    public Opening(Kind kind, boolean resume, long generation, long follows, long owner) {
        this(kind, resume, generation, follows, owner, null);
    }

    public Opening(boolean resume, long generation) {
        this(Kind.STREAM, resume, generation, ANY_GENERATION, 0);
    }
}
