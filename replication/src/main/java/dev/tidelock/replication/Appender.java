package dev.tidelock.replication;

/** The end of a log, as its leader sees it. */
public interface Appender {
    /**
     * Appends a record, which may be empty, if this copy still leads in {@code expectedTerm}. The records that
     * survive from a term are always a prefix of those appended in it. The array must not be changed afterwards.
     * It never blocks, so the caller must limit what it has outstanding.
     */
    void append(long expectedTerm, byte[] record, Group.Completion completion);
}
