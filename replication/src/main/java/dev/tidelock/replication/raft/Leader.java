package dev.tidelock.replication.raft;

import static java.util.Objects.requireNonNull;

import dev.tidelock.replication.GroupStatus;
import dev.tidelock.replication.storage.Entry;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A copy's work as the leader of one term. Its first entry holds the members and a {@link Mark}, and commits all before it.
 *
 * <p>Members change through a joint entry, in which a majority of the old and one of the new both count. A leader never
 * logs a list that leaves it out, nor sends one to a server that it leaves out. So whoever is needed for a majority is
 * named by its own log, and may campaign.
 */
public final class Leader {
    static final long HEARTBEAT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Two followers can commit without the leader's disk, but what it has yet to write waits in memory. */
    private static final long MAX_UNSAVED_BYTES = 32 << 20;

    /** How long before it resigns for want of a majority it warns its clients. */
    private static final long WARNING_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

    private static final long CAUGHT_UP_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A copy takes over, or begins to count, only when it is at most this far behind. */
    private static final long CLOSE_BEHIND_NANOS = 2 * HEARTBEAT_NANOS;

    private static final long HANDOVER_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final long NOT_HELD = Long.MAX_VALUE;

    private final Raft raft;
    private final Host host;
    private final RaftLog log;
    private final long term;
    private final long firstIndex;
    private final Map<String, Progress> followers = new TreeMap<>();
    private long heartbeatNanos;
    private boolean warned;
    private @Nullable Members wanted;
    private long wantedAfterIndex;
    private @Nullable String successor;
    private long handoverEndsNanos;
    private long holds;
    private long holdEndsNanos = NOT_HELD;
    private boolean ended;

    Leader(Raft raft) {
        this.raft = raft;
        host = raft.host;
        log = raft.log;
        term = raft.term();
        firstIndex = log.last().index() + 1;
        heartbeatNanos = nextHeartbeatNanos();
    }

    void begin() {
        append(true, Mark.payload(log.members(), host.randomLong()));
    }

    public long term() {
        return term;
    }

    /** Once this entry is applied, so is every record of earlier terms. */
    public long firstIndex() {
        return firstIndex;
    }

    /** One that is elected while it is being removed only hands over: the gate will soon stop asking it. */
    public boolean isStaying() {
        return log.members().current().contains(raft.self);
    }

    /** Returns the record's index; or 0 during a handover, after which the term ends. */
    public long propose(ByteBuffer record) {
        return successor != null ? 0 : append(false, record);
    }

    /** Whether a follower could take over, or begin to count, without making anyone wait. */
    public boolean isCloseBehind(String server) {
        Progress follower = followers.get(server);
        return follower != null && follower.isWithin(CLOSE_BEHIND_NANOS);
    }

    /** Takes no more records, and resigns when all are committed and the successor has them, or the time is up. */
    public void handOver(String server) {
        if (successor == null) {
            successor = server;
            handoverEndsNanos = host.nowNanos() + HANDOVER_NANOS;
            advance();
        }
    }

    /** Keeps the commit index where it is, for this long at most. Returns the hold's number, or 0 if one is in force. */
    public long holdCommits(long nanos) {
        if (holdEndsNanos != NOT_HELD) {
            return 0;
        }
        holdEndsNanos = host.nowNanos() + nanos;
        return ++holds;
    }

    /** Whether the commit index has stood still since that hold began. */
    public boolean isHolding(long hold) {
        return !ended && hold == holds && holdEndsNanos != NOT_HELD;
    }

    public void releaseCommits() {
        holdEndsNanos = NOT_HELD;
        advance();
    }

    /** Changes the members to these, which include this one, once the new ones have caught up. Null gives that up. */
    public void seekMembers(@Nullable Members members) {
        if (ended) {
            return;
        }
        wanted = members;
        wantedAfterIndex = log.last().index();
        trackFollowers();
        advance();
    }

    /** It takes a new commit even if nothing has changed, since a successor may have been elected and changed them. */
    public boolean hasSettledOn(Members members) {
        return log.commitIndex() > wantedAfterIndex
                && log.areMembersCommitted()
                && log.members().equals(members);
    }

    /** When the follower last replied; or when it was first sent to, if it has not. */
    public long repliedNanos(String server) {
        Progress follower = followers.get(server);
        return follower == null ? host.nowNanos() : follower.repliedNanos();
    }

    void hear(String from, Message message) {
        Progress follower = followers.get(from);
        if (follower != null) {
            switch (message) {
                case Message.Saved saved -> follower.saved(saved);
                case Message.Mismatch mismatch -> follower.mismatch(mismatch);
                case Message.Absent _ -> follower.absent();
                default -> throw new IllegalArgumentException("not a follower's message: " + message);
            }
            advance();
        }
    }

    long dueNanos() {
        long due = Math.min(heartbeatNanos, quorumLostNanos() - (warned ? 0 : WARNING_NANOS));
        due = Math.min(due, holdEndsNanos);
        return successor == null ? due : Math.min(due, handoverEndsNanos);
    }

    void tick() {
        long now = host.nowNanos();
        if (now >= holdEndsNanos) {
            // That may end the term. If it does not, whatever else is due causes another tick.
            releaseCommits();
            return;
        }
        long lostNanos = quorumLostNanos();
        boolean endangered = now >= lostNanos - WARNING_NANOS;
        if (endangered && !warned) {
            // Members are sorted, and of two candidates the one with the greater id gives way.
            host.mayBeReplaced(raft.others());
        }
        warned = endangered;
        if (now >= lostNanos) {
            resign("", "no majority answers");
        } else if (successor != null && now >= handoverEndsNanos) {
            resign("", "the handover to " + successor + " took too long");
        } else if (now >= heartbeatNanos) {
            heartbeatNanos = nextHeartbeatNanos();
            followers.values().forEach(Progress::heartbeat);
            pairIfAlone();
            advance();
        }
    }

    private void pairIfAlone() {
        List<String> others = raft.others();
        List<String> present =
                others.stream().filter(server -> follower(server).isPresent()).toList();
        if (others.size() == 2 && present.size() == 1) {
            raft.pairing.want(present.getFirst());
            host.send(present.getFirst(), new Message.Pair(term));
        }
    }

    /** All of a server's groups beat together, and so share their writes. */
    private long nextHeartbeatNanos() {
        return (host.nowNanos() / HEARTBEAT_NANOS + 1) * HEARTBEAT_NANOS;
    }

    private long quorumLostNanos() {
        return log.members()
                .reachedByQuorum(server -> server.equals(raft.self)
                        ? Long.MAX_VALUE
                        : follower(server).lostFromNanos());
    }

    private long reachedByQuorum(ToLongFunction<Progress> index) {
        return log.members()
                .reachedByQuorum(
                        server -> server.equals(raft.self) ? log.savedIndex() : index.applyAsLong(follower(server)));
    }

    private Progress follower(String server) {
        return requireNonNull(followers.get(server));
    }

    private long append(boolean membership, ByteBuffer payload) {
        long index = log.last().index() + 1;
        if (membership) {
            // Before the entry, so that it is the first that a new follower is sent.
            Members.ofPayload(payload).all().forEach(this::track);
        }
        log.append(List.of(new Entry(index, term, membership, payload)));
        if (membership) {
            trackFollowers();
        }
        followers.values().forEach(Progress::stream);
        raft.writes.afterSaved(this::advance);
        return index;
    }

    private void appendMembers(Members members) {
        append(true, members.toPayload());
    }

    private void track(String server) {
        if (!server.equals(raft.self)) {
            followers.computeIfAbsent(server, _ -> new Progress(server, term, raft, () -> awaits(server)));
        }
    }

    /** Whether it can commit nothing until some members have fetched its snapshot, of which this is one. */
    private boolean awaits(String server) {
        return log.members().all().contains(server) && !hasQuorumOf(Progress::canAcknowledge);
    }

    private boolean hasQuorumOf(Predicate<Progress> able) {
        return log.members().isQuorum(server -> server.equals(raft.self) || able.test(follower(server)));
    }

    private void trackFollowers() {
        List<String> members = log.members().all();
        List<String> joining = wanted == null ? List.of() : wanted.current();
        joining.forEach(this::track);
        followers.entrySet().removeIf(follower -> {
            boolean gone = !members.contains(follower.getKey()) && !joining.contains(follower.getKey());
            if (gone) {
                follower.getValue().end();
            }
            return gone;
        });
    }

    /** Commits what a majority has, and takes the next step of a handover or a change of members. */
    private void advance() {
        if (ended) {
            return;
        }
        long reached = reachedByQuorum(Progress::matchIndex);
        if (log.unsavedBytes() > MAX_UNSAVED_BYTES) {
            reached = Math.min(reached, log.savedIndex());
        }
        // An entry of an earlier term can be on a majority, and yet be replaced.
        if (reached >= firstIndex && holdEndsNanos == NOT_HELD) {
            log.commitTo(reached);
            raft.knownCommit.raiseTo(new Position(term, reached));
            raft.hollow().noteWhole(Math.min(reached, reachedByQuorum(Progress::wholeIndex)));
        }
        if (successor != null) {
            advanceHandover(successor);
        } else if (log.areMembersCommitted()) {
            advanceMembers(log.members());
        }
    }

    private void advanceHandover(String server) {
        Progress follower = followers.get(server);
        long lastIndex = log.last().index();
        if (follower != null && follower.matchIndex() == lastIndex && log.commitIndex() == lastIndex) {
            resign(server, "it has handed over to " + server);
        }
    }

    private void advanceMembers(Members members) {
        Members next = wanted;
        if (!isStaying()) {
            furthestAhead(members.current()).ifPresent(this::handOver);
        } else if (members.isJoint()) {
            appendMembers(Members.of(members.current()));
        } else if (members.equals(next) && log.last().index() == wantedAfterIndex) {
            appendMembers(members);
        } else if (next != null
                && !next.equals(members)
                && next.current().stream().allMatch(id -> members.current().contains(id) || isCloseBehind(id))) {
            appendMembers(new Members(next.current(), members.current()));
        }
    }

    private Optional<String> furthestAhead(List<String> servers) {
        return servers.stream()
                .filter(this::isCloseBehind)
                .max(Comparator.comparingLong(server -> follower(server).matchIndex()));
    }

    /** The last entry that no follower which takes part has yet to be sent. */
    long sentToAllIndex() {
        long index = Long.MAX_VALUE;
        for (Progress follower : followers.values()) {
            index = follower.isPresent() ? Math.min(index, follower.sentIndex()) : index;
        }
        return index;
    }

    List<GroupStatus.Copy> copies() {
        boolean needsHollow = !hasQuorumOf(follower -> follower.canAcknowledge() && !follower.isHollow());
        return log.members().all().stream()
                .map(server -> server.equals(raft.self)
                        ? new GroupStatus.Copy(server, 0, true, false)
                        : new GroupStatus.Copy(
                                server,
                                Math.max(0, log.commitIndex() - follower(server).matchIndex()),
                                follower(server).isWithin(CAUGHT_UP_NANOS),
                                needsHollow
                                        && follower(server).isHollow()
                                        && follower(server).isPresent()))
                .toList();
    }

    /** {@code heir} may be empty. */
    void resign(String heir, String reason) {
        followers.keySet().forEach(server -> host.send(server, new Message.Resign(term, heir)));
        raft.stepDown(reason);
        if (!heir.isEmpty()) {
            raft.election.awaitHeir(heir);
        }
    }

    void end() {
        ended = true;
        followers.values().forEach(Progress::end);
    }
}
