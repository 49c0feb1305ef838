package dev.tidelock.replication.raft;

import dev.tidelock.replication.storage.Entry;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What a copy finds on its disk when it starts. Only the outline of the log is kept. */
public final class Stored {
    final NavigableMap<Long, Long> terms = new TreeMap<>();
    final NavigableMap<Long, Members> members = new TreeMap<>();
    long lastIndex;
    long term;
    String votedFor = "";
    boolean incomplete;

    @Nullable
    Checkpoint snapshot;

    /** Takes the entries after the snapshot, in order. */
    public void add(Entry entry) {
        if (terms.isEmpty() || terms.lastEntry().getValue() != entry.term()) {
            terms.put(entry.index(), entry.term());
        }
        if (entry.membership()) {
            members.put(entry.index(), Members.ofPayload(entry.payload()));
        }
        lastIndex = entry.index();
    }

    /** Forgets the entries, which do not follow on from the snapshot. */
    public void clearLog() {
        terms.clear();
        members.clear();
        lastIndex = 0;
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
}
