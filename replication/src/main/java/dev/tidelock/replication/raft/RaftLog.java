package dev.tidelock.replication.raft;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import dev.tidelock.replication.storage.Entry;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A copy's log: every entry's term and every list of members in memory, the latest entries too, and the rest on disk.
 *
 * <pre>base <= snapshot <= commit <= last</pre>
 *
 * Entries after the base can be read. Those through the snapshot stay for a while, for followers that are a little behind.
 */
final class RaftLog {
    /** Saved entries beyond this are read back from the disk by whoever still needs them. */
    private static final long CACHED_BYTES = 16 << 20;

    private final Host host;
    private final Writes writes;
    private final Consumer<Members> onMembers;
    private final Tail tail = new Tail();

    // Both by the index from which they hold, and with a key at or before the base.
    private final NavigableMap<Long, Long> terms;
    private final NavigableMap<Long, Members> members;

    /** By index. They outlast the entries that held them. */
    private final NavigableMap<Long, Mark> marks;

    private long baseIndex;
    private Position snapshot;
    private long commitIndex;
    private Position last;
    private long savedIndex;
    private long unsavedBytes;

    /**
     * An operator's list of survivors, which holds until a leader after {@link #forcedInTerm} logs it, or changes the members.
     * A survivor that the operator has yet to reach may lead first, and log the old members.
     */
    private @Nullable Members forced;

    private long forcedInTerm;
    private long forcedUntilIndex = Long.MAX_VALUE;

    /** {@code expected} are the members of an empty log, and {@code onMembers} hears of each list that is added. */
    RaftLog(Host host, Writes writes, Stored stored, Members expected, Consumer<Members> onMembers) {
        this.onMembers = onMembers;
        this.host = host;
        this.writes = writes;
        Checkpoint start =
                stored.snapshot != null ? stored.snapshot : new Checkpoint(Position.EMPTY, expected, List.of());
        terms = stored.terms;
        members = stored.members;
        terms.put(start.index(), start.position().term());
        members.put(start.index(), start.members());
        snapshot = start.position();
        marks = stored.marks;
        start.marks().forEach(this::keep);
        baseIndex = start.index();
        commitIndex = start.index();
        last = positionAt(Math.max(start.index(), stored.lastIndex));
        savedIndex = last.index();
    }

    long baseIndex() {
        return baseIndex;
    }

    Position snapshot() {
        return snapshot;
    }

    long commitIndex() {
        return commitIndex;
    }

    Position last() {
        return last;
    }

    long savedIndex() {
        return savedIndex;
    }

    long unsavedBytes() {
        return unsavedBytes;
    }

    /** For an index from the base to the last. */
    Position positionAt(long index) {
        return new Position(requireNonNull(terms.floorEntry(index)).getValue(), index);
    }

    /** Whether another log that has this entry agrees with this one up to it. Committed entries always agree. */
    boolean matches(Position position) {
        return position.index() <= commitIndex
                || (position.index() <= last.index()
                        && positionAt(position.index()).equals(position));
    }

    /** Whether a log that has this entry differs from what is committed here, which only backups or an operator bring about. */
    boolean contradicts(Position position) {
        if (position.index() > commitIndex) {
            return false;
        }
        return position.index() < baseIndex
                ? position.term() > positionAt(baseIndex).term()
                : !positionAt(position.index()).equals(position);
    }

    /** The last index at which this log may agree with one that has {@code other}. It may lie before the base. */
    long lastPossibleMatch(Position other) {
        long index = Math.min(other.index(), last.index());
        while (index >= baseIndex && positionAt(index).term() > other.term()) {
            index = requireNonNull(terms.floorKey(index)) - 1;
        }
        return index;
    }

    /** The latest in the log, committed or not. */
    Members members() {
        return forced != null && last.index() < forcedUntilIndex
                ? forced
                : members.lastEntry().getValue();
    }

    boolean areMembersCommitted() {
        return members.lastKey() <= commitIndex;
    }

    void forceMembers(Members survivors, long term) {
        forced = survivors;
        forcedInTerm = term;
    }

    /** Every leader logs the members again, so this looks back past entries that change nothing. */
    Answer.Change lastChange() {
        Members latest = members();
        long index = members.lastKey();
        for (Map.Entry<Long, Members> earlier :
                members.headMap(index, false).reversed().entrySet()) {
            if (index <= snapshot.index() || earlier.getKey() == 0) {
                break;
            }
            if (!earlier.getValue().equals(latest)) {
                return new Answer.Change(positionAt(index), earlier.getValue());
            }
            index = earlier.getKey();
        }
        return Answer.Change.none(latest);
    }

    Checkpoint checkpointAt(long index) {
        return new Checkpoint(
                positionAt(index), requireNonNull(members.floorEntry(index)).getValue(), marksThrough(index));
    }

    /** The latest ones, in order. */
    List<Mark> marksThrough(long index) {
        return marks.headMap(index, true).descendingMap().values().stream()
                .limit(History.MAX_MARKS)
                .toList()
                .reversed();
    }

    private void keep(Mark mark) {
        marks.put(mark.index(), mark);
    }

    /** Takes entries that follow on from one that {@link #matches}. Those that it has already are left as they are. */
    void merge(List<Entry> entries) {
        int known = 0;
        while (known < entries.size() && matches(positionOf(entries.get(known)))) {
            known++;
        }
        if (known < entries.size()) {
            dropFrom(entries.get(known).index());
            append(entries.subList(known, entries.size()));
        }
    }

    void append(List<Entry> entries) {
        long before = tail.bytes();
        for (Entry entry : entries) {
            checkState(entry.index() == last.index() + 1 && entry.term() >= last.term(), "an entry is out of place");
            if (entry.term() != last.term()) {
                terms.put(entry.index(), entry.term());
            }
            if (entry.membership()) {
                Members listed = Members.ofPayload(entry.payload());
                boolean changed = !listed.equals(members.lastEntry().getValue());
                members.put(entry.index(), listed);
                Mark.of(entry, listed).ifPresent(this::keep);
                onMembers.accept(listed);
                if (entry.term() > forcedInTerm && (changed || listed.equals(forced))) {
                    forcedUntilIndex = Math.min(forcedUntilIndex, entry.index());
                }
            }
            tail.add(entry);
            last = positionOf(entry);
        }
        long bytes = tail.bytes() - before;
        Position written = last;
        unsavedBytes += bytes;
        writes.issue(new Write.Entries(entries));
        writes.afterSaved(() -> {
            unsavedBytes -= bytes;
            if (holds(written)) {
                savedIndex = Math.max(savedIndex, written.index());
            }
        });
    }

    void commitTo(long index) {
        checkState(index <= last.index(), "entry %s is committed, but the log ends at %s", index, last);
        commitIndex = Math.max(commitIndex, index);
    }

    /** Entries after the base, if the first is in memory. */
    List<Entry> cached(long firstIndex, long lastIndex, long maxBytes) {
        return tail.slice(firstIndex, lastIndex, maxBytes);
    }

    /** Reads entries that are not in memory. The result is empty if the log has changed meanwhile. */
    void load(long firstIndex, long lastIndex, long maxBytes, Consumer<List<Entry>> then) {
        host.read(
                firstIndex,
                Math.min(lastIndex, savedIndex),
                maxBytes,
                entries -> then.accept(
                        firstIndex > baseIndex
                                        && entries.stream()
                                                .map(RaftLog::positionOf)
                                                .allMatch(this::holds)
                                ? entries
                                : List.of()));
    }

    /** Frees memory, given that nobody wants the entries through one index and that those through another can wait. */
    void trim(long unwantedIndex, long spareIndex) {
        tail.dropThrough(Math.min(unwantedIndex, savedIndex), Math.min(spareIndex, savedIndex), CACHED_BYTES);
    }

    /** Notes a snapshot that is on the disk. One that the log does not lead up to replaces the log. */
    void snapshotSaved(Checkpoint saved) {
        if (saved.index() <= snapshot.index()) {
            return;
        }
        if (!matches(saved.position())) {
            tail.dropFrom(0);
            terms.clear();
            members.clear();
            marks.clear();
            saved.marks().forEach(this::keep);
            terms.put(saved.index(), saved.position().term());
            members.put(saved.index(), saved.members());
            onMembers.accept(saved.members());
            forcedUntilIndex = saved.position().term() > forcedInTerm ? saved.index() : Long.MAX_VALUE;
            last = saved.position();
            baseIndex = saved.index();
            savedIndex = saved.index();
            writes.issue(new Write.Restart(saved.index() + 1));
        }
        snapshot = saved.position();
        commitTo(saved.index());
    }

    /** Lets go of entries that the snapshot covers. */
    void releaseThrough(long index) {
        checkState(index <= snapshot.index(), "no snapshot covers entry %s", index);
        baseIndex = Math.max(baseIndex, index);
        terms.headMap(requireNonNull(terms.floorKey(baseIndex))).clear();
        members.headMap(requireNonNull(members.floorKey(baseIndex))).clear();
        marksThrough(baseIndex).stream()
                .findFirst()
                .ifPresent(oldest -> marks.headMap(oldest.index()).clear());
        writes.issue(new Write.Release(baseIndex + 1));
    }

    private boolean holds(Position position) {
        return position.index() >= baseIndex
                && position.index() <= last.index()
                && positionAt(position.index()).equals(position);
    }

    private void dropFrom(long index) {
        checkState(index > commitIndex, "entry %s is committed, and cannot be replaced", index);
        tail.dropFrom(index);
        terms.tailMap(index).clear();
        members.tailMap(index).clear();
        marks.tailMap(index).clear();
        forcedUntilIndex = forcedUntilIndex < index ? forcedUntilIndex : Long.MAX_VALUE;
        last = positionAt(index - 1);
        savedIndex = Math.min(savedIndex, index - 1);
    }

    static Position positionOf(Entry entry) {
        return new Position(entry.term(), entry.index());
    }
}
