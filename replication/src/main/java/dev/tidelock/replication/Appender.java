package dev.tidelock.replication;

/** The end of a log, as its leader sees it. */
public interface Appender {
    /**
     * Appends a record, which may be empty, if this copy still leads in {@code expectedTerm}. The records that
     * survive from a term are always a prefix of those appended in it. The array must not be changed afterwards.
     *
     * <p>Blocks while {@link #hasRoom} is false, so the apply thread and network threads must ask that first.
     */
    void append(long expectedTerm, byte[] record, Group.Completion completion);

    /** Whether the outstanding records are few and small enough for {@link #append} to return at once. */
    boolean hasRoom();
}
