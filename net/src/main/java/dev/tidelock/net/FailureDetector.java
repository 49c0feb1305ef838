package dev.tidelock.net;

/** Says when a server that ought to be sending counts as failed. It is a hint: nothing but progress may rest on it. */
@FunctionalInterface
public interface FailureDetector {
    /**
     * The time, on the {@linkplain Loop#nowNanos loop's clock}, from which the server is suspected unless more is heard
     * from it. It has passed if the connection was lost and nothing has been heard since. A stall of this server's own
     * puts it off. Any thread may ask.
     */
    long suspectedFromNanos(String serverId);
}
