package dev.tidelock.replication.raft;

import dev.tidelock.replication.raft.Message.Append;
import dev.tidelock.replication.raft.Message.Mismatch;
import dev.tidelock.replication.storage.Entry;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.BooleanSupplier;

/**
 * A leader's dealings with one follower. It streams entries without waiting for replies. When the follower lacks one,
 * or is away, it only probes, until a reply says where the logs agree.
 */
final class Progress {
    private static final long WINDOW_BYTES = 16 << 20;

    /** Smaller, since a copy that is catching up must leave both servers time for their clients. */
    private static final long WINDOW_FROM_DISK_BYTES = 2 << 20;

    private static final long MESSAGE_BYTES = 512 << 10;

    private record Flight(long lastIndex, long bytes) {}

    private final String server;
    private final long term;
    private final Host host;
    private final RaftLog log;
    private final Raft raft;
    private final BooleanSupplier awaited;
    private final Queue<Flight> flights = new ArrayDeque<>();
    private long bytesInFlight;
    private long matchIndex;

    /** As far as it has acknowledged while it was not hollow. */
    private long wholeIndex;

    private long nextIndex;
    private boolean probing;
    private boolean loading;
    private boolean absent;
    private boolean hollow;
    private boolean ended;
    private long repliedNanos;

    // It had at currentNanos all that was committed then. It will have that for goalNanos when it reaches goalIndex.
    private long currentNanos = Long.MIN_VALUE / 2;
    private long goalNanos = currentNanos;
    private long goalIndex;

    Progress(String server, long term, Raft raft, BooleanSupplier awaited) {
        this.server = server;
        this.term = term;
        this.raft = raft;
        host = raft.host;
        log = raft.log;
        this.awaited = awaited;
        nextIndex = log.last().index() + 1;
        repliedNanos = host.nowNanos();
    }

    long matchIndex() {
        return matchIndex;
    }

    long wholeIndex() {
        return wholeIndex;
    }

    /** The last entry that it will not be sent again, if all goes well. */
    long sentIndex() {
        return nextIndex - 1;
    }

    long repliedNanos() {
        return repliedNanos;
    }

    long lostFromNanos() {
        return absent ? 0 : Math.min(host.suspectedFromNanos(server), repliedNanos + Raft.LONGEST_SILENCE_NANOS);
    }

    boolean isPresent() {
        return host.nowNanos() < lostFromNanos();
    }

    boolean isHollow() {
        return hollow;
    }

    /** Whether it answers, and needs nothing but the log. */
    boolean canAcknowledge() {
        return isPresent() && nextIndex > log.baseIndex();
    }

    /** Whether it takes part, and holds what was committed at most that long ago. */
    boolean isWithin(long lagNanos) {
        return isPresent()
                && !hollow
                && !probing
                && matchIndex > 0
                && (matchIndex >= log.commitIndex() || host.nowNanos() - currentNanos <= lagNanos);
    }

    /** Sends what the window has room for. */
    void stream() {
        while (!probing && !loading && !ended && nextIndex <= log.last().index() && bytesInFlight < WINDOW_BYTES) {
            if (nextIndex <= log.baseIndex()) {
                probeAfter(nextIndex - 1);
                return;
            }
            List<Entry> entries = log.cached(nextIndex, log.last().index(), MESSAGE_BYTES);
            if (entries.isEmpty()) {
                load();
                return;
            }
            send(entries);
        }
    }

    private void load() {
        // A copy becomes hollow only when clients wait for it.
        if (bytesInFlight < WINDOW_FROM_DISK_BYTES || hollow) {
            loading = true;
            log.load(nextIndex, log.last().index(), MESSAGE_BYTES, entries -> {
                loading = false;
                if (!probing
                        && !ended
                        && !entries.isEmpty()
                        && entries.getFirst().index() == nextIndex) {
                    send(entries);
                }
                stream();
            });
        }
    }

    private void send(List<Entry> entries) {
        // A follower that keeps up has compared the two already.
        boolean shows = matchIndex == 0 || probing || (entries.isEmpty() && sentIndex() < log.commitIndex());
        History shown = shows ? raft.history() : null;
        host.send(
                server,
                new Append(
                        term,
                        log.positionAt(nextIndex - 1),
                        entries,
                        log.commitIndex(),
                        shown,
                        !raft.hollow().areCommitsWhole()));
        if (!entries.isEmpty()) {
            long bytes = 0;
            for (Entry entry : entries) {
                bytes += entry.weight();
            }
            flights.add(new Flight(entries.getLast().index(), bytes));
            bytesInFlight += bytes;
            nextIndex = entries.getLast().index() + 1;
        }
    }

    /** Its reply, or the mismatch, also makes up for any message that was lost. */
    void heartbeat() {
        if (probing || isPresent()) {
            probe();
        } else {
            probeAfter(nextIndex - 1);
        }
    }

    private void probe() {
        if (nextIndex <= log.baseIndex()) {
            host.send(
                    server,
                    new Message.Offer(
                            term,
                            log.snapshot(),
                            raft.history(),
                            log.baseIndex(),
                            awaited.getAsBoolean(),
                            raft.hollow().areCommitsWhole()));
        } else {
            send(List.of());
        }
    }

    private void probeAfter(long index) {
        probing = true;
        nextIndex = index + 1;
        flights.clear();
        bytesInFlight = 0;
        probe();
    }

    void saved(Message.Saved saved) {
        heard();
        hollow = saved.hollow();
        long index = saved.index();
        matchIndex = Math.max(matchIndex, index);
        if (!hollow) {
            wholeIndex = Math.max(wholeIndex, index);
        }
        if (matchIndex >= goalIndex) {
            currentNanos = matchIndex >= log.commitIndex() ? repliedNanos : goalNanos;
            goalNanos = repliedNanos;
            goalIndex = log.commitIndex();
        }
        while (!flights.isEmpty() && flights.element().lastIndex() <= index) {
            bytesInFlight -= flights.remove().bytes();
        }
        if (index >= nextIndex - 1) {
            probing = index < log.baseIndex();
            nextIndex = index + 1;
        }
        stream();
    }

    void mismatch(Mismatch mismatch) {
        heard();
        // While it probes, replies to what it streamed before are still coming.
        if (!probing || mismatch.previousIndex() == nextIndex - 1) {
            long index = log.lastPossibleMatch(mismatch.hint());
            // It may have come back with less than it had.
            matchIndex = Math.min(matchIndex, index);
            wholeIndex = Math.min(wholeIndex, index);
            currentNanos = Long.MIN_VALUE / 2;
            probeAfter(index);
        }
    }

    /** It will pass its gate before it next replies, and may have forgotten anything. */
    void absent() {
        absent = true;
    }

    void end() {
        ended = true;
    }

    private void heard() {
        absent = false;
        repliedNanos = host.nowNanos();
    }
}
