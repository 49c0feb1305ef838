package dev.tidelock.client;

/** A {@link Caller}'s call was refused, or its time is up. */
public final class NoReplyException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final long seq;
    private final boolean refused;

    NoReplyException(long seq, boolean refused, String message) {
        super(message);
        this.seq = seq;
        this.refused = refused;
    }

    /** Of the request, which a late reply has too. */
    public long seq() {
        return seq;
    }

    /** Whether the request did not get in and never will. If not, it may yet be carried out, and a new call would be a second. */
    public boolean isRefused() {
        return refused;
    }
}
