package dev.tidelock.replication.raft;

import dev.tidelock.replication.storage.Entry;
import java.util.List;

/** A change to a copy's disk. */
public sealed interface Write {
    /** {@code votedFor} is empty if there is no vote in the term. */
    record Vote(long term, String votedFor) implements Write {}

    /** Consecutive entries, which replace whatever the log has from the first one on. */
    record Entries(List<Entry> entries) implements Write {}

    /** Drops the whole log, since a fetched snapshot replaces it. */
    record Restart(long nextIndex) implements Write {}

    /** A saved snapshot covers the entries before this one, and they will not be read again. */
    record Release(long firstIndex) implements Write {}

    /** The files of released entries are deleted, rather than kept for reuse. */
    record Shrink() implements Write {}

    /** See {@link KnownCommit}. */
    record Committed(Position position) implements Write {}

    /** The copy has got back what damage, or being put back, may have cost it. */
    record Complete() implements Write {}

    /** The copy begins or ceases to be {@link dev.tidelock.replication.raft.Hollow}. */
    record Hollow(boolean lacksChunks) implements Write {}

    /** The group has stopped, so this copy's {@link Gate} spares nobody; or that has been settled. */
    record Disputed(boolean stands) implements Write {}
}
