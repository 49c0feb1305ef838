package dev.tidelock.replication.raft;

import com.google.common.primitives.ImmutableIntArray;
import dev.tidelock.replication.storage.Entry;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What a copy finds on its disk when it starts. Only the outline of the log is kept. */
public final class Stored {
    final NavigableMap<Long, Long> terms = new TreeMap<>();
    final NavigableMap<Long, Members> members = new TreeMap<>();
    final NavigableMap<Long, Mark> marks = new TreeMap<>();

    /** Of the entries before the first mark. */
    ImmutableIntArray.Builder checksums = ImmutableIntArray.builder();

    long lastIndex;
    long term;
    String votedFor = "";
    boolean incomplete;
    boolean putBack;
    boolean hollow;
    boolean disputed;
    Position committed = Position.EMPTY;

    @Nullable
    Checkpoint snapshot;

    /** Takes the entries after the snapshot, in order. */
    public void add(Entry entry) {
        if (terms.isEmpty() || terms.lastEntry().getValue() != entry.term()) {
            terms.put(entry.index(), entry.term());
        }
        if (entry.membership()) {
            Members listed = Members.ofPayload(entry.payload());
            members.put(entry.index(), listed);
            Mark.of(entry, listed).ifPresent(mark -> marks.put(mark.index(), mark));
        }
        if (marks.isEmpty()) {
            checksums.add(Fingerprints.checksum(entry));
        }
        lastIndex = entry.index();
    }

    /** Forgets the entries, which do not follow on from the snapshot. */
    public void clearLog() {
        terms.clear();
        members.clear();
        marks.clear();
        checksums = ImmutableIntArray.builder();
        lastIndex = 0;
    }

    public History history() {
        Position last = snapshot == null ? Position.EMPTY : snapshot.position();
        NavigableMap<Long, Mark> all = new TreeMap<>(marks);
        if (snapshot != null) {
            snapshot.marks().forEach(mark -> all.put(mark.index(), mark));
        }
        if (lastIndex > last.index()) {
            last = new Position(terms.lastEntry().getValue(), lastIndex);
        }
        return new History(List.copyOf(all.values()), last, committed);
    }

    public void setSnapshot(Checkpoint snapshot) {
        this.snapshot = snapshot;
    }

    public void setVote(long term, String votedFor) {
        this.term = term;
        this.votedFor = votedFor;
    }

    /** Damage has cost it records, and it has not caught up since. */
    public void setIncomplete(boolean incomplete) {
        this.incomplete = incomplete;
    }

    /** See {@link Answer#putBack}. */
    public void setPutBack(boolean putBack) {
        this.putBack = putBack;
    }

    /** See {@link Hollow}. */
    public void setHollow(boolean hollow) {
        this.hollow = hollow;
    }

    /** The last {@link Write.Disputed}. */
    public void setDisputed(boolean disputed) {
        this.disputed = disputed;
    }

    /** The last {@link Write.Committed}. */
    public void setCommitted(Position committed) {
        this.committed = committed;
    }
}
