package dev.tidelock.verify;

/** What a history says of a log's subscriber, beside its takes. */
public sealed interface SubscriberNote {
    /** As {@code CONNECTOR/PORT}. */
    String port();

    String client();

    /**
     * A seek that has, or may have, happened.
     *
     * @param nextSeq of the first take after it
     * @param to {@code oldest}, {@code newest}, an offset or a time of RFC 3339
     * @param where empty for no filter
     * @param offset as it was answered, or else {@link #UNKNOWN}
     */
    record Seek(
            String port,
            String client,
            long nextSeq,
            String to,
            String where,
            long offset,
            long sentNs,
            long answeredNs)
            implements SubscriberNote {
        public static final long UNKNOWN = -1;
    }

    /** Why a take was refused. One without this has timed out. */
    record Refusal(String port, String client, long seq, String reason) implements SubscriberNote {}

    /** The log keeps nothing for this name. */
    record Throwaway(String port, String client) implements SubscriberNote {}
}
