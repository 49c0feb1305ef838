package dev.tidelock.cluster;

/** A request that was not carried out, with a message for people. */
public sealed class ClusterException extends RuntimeException permits StaleVersionException {
    private static final long serialVersionUID = 1L;

    /** What the caller can do about it. */
    public enum Kind {
        /** The request is wrong. Nothing changed. */
        BAD_REQUEST,
        /** It names a connector, port, server or shard that does not exist. Nothing changed. */
        NOT_FOUND,
        /** It would lose items, or a check failed. Nothing changed. */
        REFUSED,
        /** A server or the catalog did not answer. The request may yet take effect, and is safe to repeat. */
        UNAVAILABLE,
        /** This copy of a call will never act, and an earlier one may have. No server repeats it, though its caller may. */
        UNCERTAIN
    }

    private final Kind kind;

    public ClusterException(Kind kind, String message) {
        super(message, null, false, false);
        this.kind = kind;
    }

    public Kind kind() {
        return kind;
    }
}
