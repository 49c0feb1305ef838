package dev.tidelock.replication.raft;

import static com.google.common.base.Preconditions.checkState;

import dev.tidelock.replication.GroupStatus;
import dev.tidelock.replication.GroupStatus.Role;
import dev.tidelock.replication.raft.Message.Absent;
import dev.tidelock.replication.raft.Message.Append;
import dev.tidelock.replication.raft.Message.Ballot;
import dev.tidelock.replication.raft.Message.InTerm;
import dev.tidelock.replication.raft.Message.Mismatch;
import dev.tidelock.replication.raft.Message.Offer;
import dev.tidelock.replication.raft.Message.Question;
import dev.tidelock.replication.raft.Message.Reply;
import dev.tidelock.replication.raft.Message.Resign;
import dev.tidelock.replication.raft.Message.Saved;
import dev.tidelock.replication.raft.Message.VoteRequest;
import dev.tidelock.replication.storage.Entry;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One copy's Raft, from a start to a stop. It has no thread, socket, disk or clock: messages, ticks and news of saved
 * writes go in, and what comes out goes to its {@link Host}. After each input the host looks at {@link #commitIndex},
 * {@link #leading} and {@link #dueNanos}.
 *
 * <pre>
 * asking ({@link Gate}) -> following <-> campaigning ({@link Election}) -> leading ({@link Leader}) -> following
 * </pre>
 *
 * Nothing that vouches for the disk, such as a ballot or {@link Saved}, leaves before all earlier writes are durable.
 */
public final class Raft {
    /** The failure detector notices a failed server long before. This is for a copy that is mute on a live one. */
    static final long LONGEST_SILENCE_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** For how many snapshots in a row a leader keeps the log that a follower is still being sent. */
    private static final int SNAPSHOTS_HELD = 4;

    /**
     * Whom a copy expects to find.
     *
     * @param members the first campaigns first; and if survivors are forks, the earlier one is kept
     * @param forced whether an operator has declared them the only survivors
     */
    public record Plan(List<String> members, boolean forced) {}

    final String self;
    final Plan plan;
    final Host host;
    final Writes writes;
    final RaftLog log;
    final KnownCommit knownCommit;
    final Gate gate;
    final Pairing pairing;
    final Election election;
    private final Hollow hollow;
    private final Custody custody;
    private final Fingerprints fingerprints;

    /** The copies, this one included, that have started since this one last knew the group to work. */
    final Set<String> restarted = new TreeSet<>();

    private long restartTerm;

    private long term;
    private String votedFor;
    private boolean incomplete;
    private boolean putBack;
    private boolean reachedFloor;
    private boolean caughtUp;
    private @Nullable String leader;
    private long leaderHeardNanos;
    private boolean hasFollowed;
    private long resignedTerm;
    private @Nullable Leader leading;
    private int snapshotsHeld;

    public Raft(String self, Plan plan, Stored stored, Host host) {
        this.self = self;
        this.plan = plan;
        this.host = host;
        writes = new Writes(host);
        custody = new Custody(host::randomLong, host::send);
        log = new RaftLog(host, writes, stored, Members.of(plan.members()), custody::keepOnly);
        // An operator who names survivors gives up whatever they lack.
        boolean givenUp = plan.forced() && !log.last().reaches(stored.committed);
        knownCommit = new KnownCommit(log, writes, host::nowNanos, givenUp ? Position.EMPTY : stored.committed);
        fingerprints = history().isUnmarked() ? Fingerprints.sample(log, stored.checksums.build()) : Fingerprints.NONE;
        hollow = new Hollow(this, stored.hollow);
        gate = new Gate(this, stored.disputed);
        pairing = new Pairing(this);
        election = new Election(this);
        // The vote file may have been damaged.
        term = Math.max(stored.term, log.last().term());
        votedFor = term == stored.term ? stored.votedFor : "";
        incomplete = stored.incomplete;
        putBack = stored.putBack;
        restarted.add(self);
    }

    public long term() {
        return term;
    }

    /** The server that this copy takes for the leader, which may be itself. */
    public @Nullable String leader() {
        return leader;
    }

    /** When another copy was last heard to lead. */
    public OptionalLong leaderHeardNanos() {
        return hasFollowed ? OptionalLong.of(leaderHeardNanos) : OptionalLong.empty();
    }

    /**
     * To be called once the term has a leader. Returns the first such term since most copies last restarted together, and so
     * may have lost records, or 0 if this copy has not seen that.
     */
    public long restartTerm() {
        if (!restarted.isEmpty()) {
            restartTerm = log.members().isQuorum(restarted::contains) ? term : restartTerm;
            restarted.clear();
        }
        return restartTerm;
    }

    public @Nullable Leader leading() {
        return leading;
    }

    public Members members() {
        return log.members();
    }

    public Hollow hollow() {
        return hollow;
    }

    public boolean hasPassedGate() {
        return gate.isOpen();
    }

    /** Whether it has caught up on whatever it may have forgotten. */
    public boolean hasReachedFloor() {
        return gate.mayElect(term + 1, log.last());
    }

    /** Whether it has reached its floor at some time since its start, and saved all that. */
    public boolean hasCaughtUp() {
        return caughtUp && !hollow.lacksChunks();
    }

    /** Whether an operator has named survivors, and no leader is known to have logged them. */
    public boolean isRecovering() {
        return plan.forced() && knownCommit.position().term() <= gate.spentTerm();
    }

    public long commitIndex() {
        return log.commitIndex();
    }

    public Position lastPosition() {
        return log.last();
    }

    /** Entries through this one can be had only as part of the snapshot. */
    public long baseIndex() {
        return log.baseIndex();
    }

    public long snapshotIndex() {
        return log.snapshot().index();
    }

    public Checkpoint checkpointAt(long committedIndex) {
        return log.checkpointAt(committedIndex);
    }

    /** Committed entries from an index after the base, if that is in memory. */
    public List<Entry> committed(long firstIndex, long maxBytes) {
        return log.cached(firstIndex, log.commitIndex(), maxBytes);
    }

    /** As {@link #committed}, from the disk. The result is empty if the log has changed meanwhile. */
    public void loadCommitted(long firstIndex, long maxBytes, Consumer<List<Entry>> then) {
        log.load(firstIndex, log.commitIndex(), maxBytes, then);
    }

    /** The same, whether they have committed or not. */
    public void loadSaved(long firstIndex, long maxBytes, Consumer<List<Entry>> then) {
        log.load(firstIndex, Long.MAX_VALUE, maxBytes, then);
    }

    /** The state machine has been handed the entries through an index, so they need not stay in memory. */
    public void delivered(long index) {
        if (leading == null) {
            log.trim(index, Long.MAX_VALUE);
        } else {
            // Its own records stay until they are delivered, so that none waits for a read.
            log.trim(Math.min(index, leading.sentToAllIndex()), index);
        }
    }

    /** When {@link #tick} has something to do. Call it also when the failure detector changes its mind. */
    public long dueNanos() {
        return Math.min(pairing.dueNanos(), pairing.isLeaving() ? Long.MAX_VALUE : roleDueNanos());
    }

    private long roleDueNanos() {
        if (leading != null) {
            return leading.dueNanos();
        }
        if (leader != null) {
            return leaderLostNanos(leader);
        }
        if (!hasReachedFloor()) {
            return gate.dueNanos();
        }
        return log.members().all().contains(self) ? election.dueNanos() : Long.MAX_VALUE;
    }

    public void tick() {
        long now = host.nowNanos();
        pairing.tick();
        if (pairing.isLeaving()) {
            return;
        }
        if (leading != null) {
            leading.tick();
            return;
        }
        if (leader != null && now >= leaderLostNanos(leader)) {
            loseLeader("was last heard " + TimeUnit.NANOSECONDS.toMillis(now - leaderHeardNanos) + " ms ago");
        }
        if (leader == null && now >= roleDueNanos()) {
            if (hasReachedFloor()) {
                election.askForPreVotes();
            } else {
                hollow.tellCommitted();
                gate.ask();
            }
        }
    }

    /** So many more writes are durable. */
    public void saved(int count) {
        writes.saved(count);
    }

    /** A snapshot is on the disk, whether this copy took it or fetched it. The log before the last one can go. */
    public void snapshotSaved(Checkpoint snapshot) {
        // The server that sent it may have moved on since it was asked.
        if (snapshot.position().term() > term) {
            enterTerm(snapshot.position().term(), "");
        }
        checkState(leading == null || log.matches(snapshot.position()), "a leader's log lacks a committed entry");
        long previousIndex = log.snapshot().index();
        log.snapshotSaved(snapshot);
        if (log.members().isWide()) {
            // A snapshot that a leader contradicts must count as evidence in the gate.
            knownCommit.saveIfRisen();
        }
        long sentIndex = leading == null ? Long.MAX_VALUE : leading.sentToAllIndex();
        if (sentIndex >= previousIndex || ++snapshotsHeld > SNAPSHOTS_HELD) {
            snapshotsHeld = 0;
            log.releaseThrough(previousIndex);
        }
        if (leader != null && leading == null && pairing.dealsWith(leader)) {
            acknowledge(leader, snapshot.index());
        }
        noteIfComplete();
    }

    /** Deletes the log that the latest snapshot covers, but for what a follower is still being sent. */
    public void shrinkLog() {
        log.releaseThrough(lastNeedless());
        writes.issue(new Write.Shrink());
    }

    /** Lets the log's files be written over as far as that entry, and no further than {@link #shrinkLog} would delete them. */
    public void releaseThrough(long index) {
        long released = index <= log.baseIndex() ? index : Math.min(index, lastNeedless());
        if (released > log.baseIndex()) {
            log.releaseThrough(released);
        }
    }

    private long lastNeedless() {
        return Math.min(log.snapshot().index(), leading == null ? Long.MAX_VALUE : leading.sentToAllIndex());
    }

    /** Tells the followers, if there are any, that this copy is going away. */
    public void stop(String reason) {
        if (leading != null) {
            leading.resign("", reason);
        }
    }

    /** Begins a planned stop, after which it can start again with only one other copy in reach. */
    public void leave() {
        stop("its copy is stopping");
        election.dropCampaign();
        pairing.leave();
    }

    public boolean hasLeft() {
        return pairing.hasLeft();
    }

    public void receive(String from, Message message) {
        if (!(message instanceof Message.Lodge lodge) || mayHold(from, lodge.promise())) {
            custody.hear(from, message);
        }
        if (message instanceof InTerm) {
            pairing.heardInTerm(from);
        } else if (message instanceof Question) {
            restarted.add(from);
        }
        switch (message) {
            case Message.Vouch vouch -> gate.hear(from, vouch);
            case Message.Promising _ -> pairing.hear(from, message);
            case InTerm inTerm when !pairing.admits(from, inTerm) -> pairing.turnAway(from, inTerm);
            case Question question -> {
                if (question.fence() > term) {
                    enterTerm(question.fence(), "");
                }
                var reply = new Reply(question.nonce(), answer());
                writes.afterSaved(() -> host.send(from, reply));
            }
            case Reply reply -> gate.hear(from, reply);
            case Message.Committed committed -> hollow.hear(committed);
            case Message.Objection objection -> heed(from, objection);
            case Absent absent -> {
                gate.hear(from, absent);
                if (leading != null) {
                    leading.hear(from, absent);
                }
            }
            case InTerm inTerm when gate.isOpen() -> receiveInTerm(from, inTerm);
            case InTerm _ -> {
                gate.noteCaller(from);
                if (message.awaitsReply()) {
                    host.send(from, new Absent(0, "its copy is not taking part yet"));
                }
            }
            case Message.Transfer _ -> throw new IllegalArgumentException("a transfer is the host's business");
        }
    }

    /** A partner's answer stands for all that the maker has acknowledged since, so it must not have forgotten any. */
    private boolean mayHold(String maker, Promise promise) {
        return promise.partner().equals(self) && hasReachedFloor() && promise.appliesTo(maker, log.members());
    }

    private void receiveInTerm(String from, InTerm message) {
        if (message instanceof VoteRequest request && request.pre()) {
            if (from.equals(leader) && request.term() >= term) {
                loseLeader("has resigned");
            }
            election.preVote(from, request);
            return;
        }
        History shown = message.history();
        if (shown != null && gate.isGivenUp(shown)) {
            return;
        }
        if (shown != null && message.term() >= term && shown.isForkOf(history())) {
            meetFork(from);
            return;
        }
        if (message.term() > term) {
            enterTerm(message.term(), "");
        } else if (message.term() < term) {
            if (message.awaitsReply()) {
                // Only its term matters, which ends the sender's.
                host.send(from, new Ballot(term, 0, false));
            }
            return;
        }
        switch (message) {
            case Append append when contradicts(append) -> yieldTo(from);
            case Offer offer when log.contradicts(offer.snapshot()) -> yieldTo(from);
            case Append append -> append(from, append);
            case Offer offer -> consider(from, offer);
            case Message.Pair _ -> pairing.want(from);
            case Resign resign -> succeed(resign);
            case VoteRequest request -> election.vote(from, request);
            case Ballot ballot -> election.hear(from, ballot);
            case Saved _, Mismatch _ -> {
                if (leading != null) {
                    leading.hear(from, message);
                }
            }
        }
    }

    /** Only the gate hears enough copies to judge a fork. A former member's must not disturb a group that has a leader. */
    private void meetFork(String server) {
        if (log.members().all().contains(server) || (leader == null && !plan.forced())) {
            returnToGate(server + " leads another history");
        }
    }

    /** A copy behind its gate hears the objector there. One that an operator has overruled may not have been told yet. */
    private void heed(String server, Message.Objection objection) {
        if (gate.isOpen()
                && log.members().isWide()
                && log.members().all().contains(server)
                && !isRecovering()
                && !gate.isGivenUp(objection.history())) {
            gate.noteDispute();
            returnToGate(server + " knows of saved records that the group lacks");
        }
    }

    /** What it knows to be committed is its evidence there. */
    private void returnToGate(String reason) {
        knownCommit.saveIfRisen();
        writes.afterSaved(() -> host.restart(reason));
    }

    /** For what marks do not show: a fork within one term, or from before there were marks. */
    private void yieldTo(String server) {
        host.setAside("it has committed other entries than its leader, " + server);
    }

    private boolean contradicts(Append append) {
        long committed = Math.min(
                log.commitIndex() - append.previous().index(), append.entries().size());
        return log.contradicts(
                committed > 0 ? RaftLog.positionOf(append.entries().get((int) committed - 1)) : append.previous());
    }

    private void append(String from, Append append) {
        follow(from);
        if (append.history() != null) {
            knownCommit.raiseTo(append.history().committed());
        }
        Position previous = append.previous();
        if (!log.matches(previous)) {
            long hintIndex = Math.max(log.lastPossibleMatch(previous), log.commitIndex());
            host.send(from, new Mismatch(term, previous.index(), log.positionAt(hintIndex)));
            return;
        }
        long matchIndex = previous.index() + append.entries().size();
        hollow.noteStreaming(matchIndex < append.commitIndex());
        log.merge(append.entries());
        long committedIndex = Math.min(append.commitIndex(), matchIndex);
        log.commitTo(committedIndex);
        noteCommit(committedIndex);
        if (!append.restsOnHollow()) {
            hollow.noteWhole(committedIndex);
        }
        acknowledge(from, matchIndex);
        noteIfComplete();
    }

    private void noteCommit(long index) {
        if (index >= log.baseIndex() && log.positionAt(index).term() == term) {
            knownCommit.raiseTo(new Position(term, index));
        }
    }

    private void consider(String from, Offer offer) {
        follow(from);
        knownCommit.raiseTo(offer.history().committed());
        if (log.matches(offer.snapshot())) {
            log.commitTo(offer.snapshot().index());
            acknowledge(from, offer.snapshot().index());
        } else {
            hollow.consider(offer);
            // Only once the known commit is saved, or after a crash the snapshot would pass for the whole log.
            writes.afterSaved(() -> host.fetchSnapshot(from));
            // It vouches for nothing, and shows that this copy takes part.
            host.send(from, new Saved(term, 0, hollow.lacksChunks()));
        }
    }

    private void acknowledge(String to, long index) {
        var saved = new Saved(term, index, hollow.lacksChunks());
        writes.afterSaved(() -> {
            if (saved.term() == term) {
                host.send(to, saved);
            }
        });
    }

    private void follow(String server) {
        checkState(leading == null, "%s and %s both lead in term %s", self, server, term);
        if (resignedTerm < term) {
            leaderHeardNanos = host.nowNanos();
            hasFollowed = true;
            var _ = restartTerm();
            if (leader == null) {
                leader = server;
                election.settle();
                gate.stopAsking();
            }
        }
    }

    private void succeed(Resign resign) {
        resignedTerm = term;
        loseLeader("has resigned");
        if (resign.successor().equals(self) && mayWin(true)) {
            election.askForVotes();
        } else if (!resign.successor().isEmpty()) {
            election.awaitHeir(null);
        }
    }

    private long leaderLostNanos(String server) {
        return Math.min(host.suspectedFromNanos(server), leaderHeardNanos + LONGEST_SILENCE_NANOS);
    }

    private void loseLeader(String reason) {
        if (leader != null) {
            host.lostLeader(leader, reason);
            leader = null;
        }
    }

    /** Saves a vote, or a later term with none. */
    void enterTerm(long next, String vote) {
        if (next > term) {
            stepDown("term " + next + " has begun");
            leader = null;
            election.dropCampaign();
        }
        term = next;
        votedFor = vote;
        writes.issue(new Write.Vote(term, votedFor));
    }

    /** The gate has opened. */
    void admit(long spentTerm) {
        if (spentTerm > term) {
            enterTerm(spentTerm, "");
        }
        if (plan.forced()) {
            log.forceMembers(Members.of(plan.members()), term);
            knownCommit.save();
            hollow.fill();
        }
        log.releaseThrough(log.baseIndex());
        election.start(Math.max(0, plan.members().indexOf(self)));
    }

    /** Whether it may lead in this term, or else in the next. */
    boolean mayWin(boolean nextTerm) {
        return gate.mayElect(nextTerm ? term + 1 : term, log.last())
                && log.members().all().contains(self);
    }

    void lead() {
        leader = self;
        election.settle();
        gate.stopAsking();
        noteIfComplete();
        leading = new Leader(this);
        leading.begin();
    }

    void stepDown(String reason) {
        if (leading != null) {
            leading.end();
            leading = null;
            leader = null;
            election.standBack();
            host.stoppedLeading(reason);
        }
    }

    void noteIfComplete() {
        if (reachedFloor || !hasReachedFloor()) {
            return;
        }
        reachedFloor = true;
        if (incomplete || putBack) {
            incomplete = false;
            putBack = false;
            writes.issue(new Write.Complete());
        }
        writes.afterSaved(() -> caughtUp = true);
    }

    History history() {
        return new History(log.marksThrough(log.last().index()), log.last(), knownCommit.position());
    }

    public LogReport report() {
        return new LogReport(
                history(),
                log.members(),
                !putBack
                        && !incomplete
                        && !gate.isDisputed()
                        && !hollow.lacksChunks()
                        && !history().isEmpty());
    }

    String votedFor() {
        return votedFor;
    }

    List<String> others() {
        return log.members().all().stream().filter(id -> !id.equals(self)).toList();
    }

    Answer answer() {
        History history = history();
        boolean lacksRecords =
                incomplete || hollow.lacksChunks() || (log.last().equals(Position.EMPTY) && host.hadRecords());
        Position committed = log.positionAt(log.commitIndex());
        // A copy that is only about to join cannot lead, so nobody could reach a floor that it alone has.
        Position position = log.members().all().contains(self) ? log.last() : committed;
        return new Answer(
                term,
                position,
                history,
                leading != null,
                log.members(),
                log.lastChange(),
                lacksRecords,
                putBack,
                history.isConfirmed() ? Fingerprints.NONE : fingerprints);
    }

    /** {@code serving} says whether the state machine has been told that it leads. */
    public GroupStatus status(boolean serving, long appliedIndex, long logBytes) {
        List<String> members = log.members().all();
        Role role = Role.FOLLOWER;
        String waitingFor = null;
        List<GroupStatus.Copy> copies = List.of();
        if (!gate.isOpen() || gate.stop() != null) {
            role = gate.stop() != null ? Role.STRANDED : Role.ASKING;
            waitingFor = gate.waitingFor();
        } else if (leading != null && serving) {
            role = Role.LEADER;
            copies = leading.copies();
        } else if (leading != null) {
            waitingFor = "a majority to confirm this copy as leader";
        } else if (hollow.lacksChunks()) {
            role = Role.CATCHING_UP;
            waitingFor = "the chunks of its snapshot";
        } else if (!hasReachedFloor()) {
            role = Role.CATCHING_UP;
            waitingFor = (leader == null ? "a leader" : leader) + " to send the log up to record "
                    + gate.floor().index();
        } else if (leader == null) {
            waitingFor =
                    pairing.waitingFor().orElse("a leader, which takes a majority of " + String.join(", ", members));
        }
        String known = leading != null && !serving ? null : leader;
        return new GroupStatus(
                role,
                term,
                known,
                members,
                appliedIndex,
                log.last().index(),
                logBytes,
                copies,
                putBack,
                gate.stop(),
                waitingFor);
    }
}
