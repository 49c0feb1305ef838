package dev.tidelock.replication.jraft;

import com.alipay.sofa.jraft.NodeManager;
import com.alipay.sofa.jraft.ReadOnlyService;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.core.BallotBox;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.core.State;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.storage.LogManager;
import com.alipay.sofa.jraft.util.Utils;
import com.google.common.base.Throwables;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;

/**
 * The library's node, with what the gate and our election timing need and its interface lacks. All reaching into its
 * private parts is here, and is resolved when this class loads, so a new version that moves them fails every test.
 */
final class RaftNode extends NodeImpl {
    private static final VarHandle TERM = field("currTerm", long.class);
    private static final VarHandle LEADER_HEARD_AT = field("lastLeaderTimestamp", long.class);
    private static final VarHandle CONFIGURATION = field("conf", ConfigurationEntry.class);
    private static final VarHandle LOG_MANAGER = field("logManager", LogManager.class);
    private static final VarHandle BALLOT_BOX = field("ballotBox", BallotBox.class);
    private static final VarHandle READ_SERVICE = field("readOnlyService", ReadOnlyService.class);
    private static final MethodHandle ELECTION_TIMEOUT = method("handleElectionTimeout");
    private static final MethodHandle STEP_DOWN = method("increaseTermTo", long.class, Status.class);

    /** The library keeps its nodes in one registry for the JVM, by name. No other server reads the name. */
    private static final AtomicLong NEXT_NUMBER = new AtomicLong();

    RaftNode(String groupId, String serverId) {
        super(groupId + "-" + NEXT_NUMBER.incrementAndGet(), Members.peer(serverId));
    }

    boolean start(NodeOptions options) throws InterruptedException {
        NodeManager.getInstance().addAddress(getServerId().getEndpoint());
        if (!init(options)) {
            return false;
        }
        // It would keep two threads, one of them waking all the time, for reads that we never make.
        var reads = (ReadOnlyService) READ_SERVICE.get(this);
        reads.shutdown();
        reads.join();
        return true;
    }

    long term() {
        return (long) TERM.getVolatile(this);
    }

    /** Includes a leader that is not serving yet, or is handing over. */
    boolean leads() {
        State state = getNodeState();
        return state == State.STATE_LEADER || state == State.STATE_TRANSFERRING;
    }

    /** The last entry that is applied, or queued to be. Takes none of the node's locks. */
    long committedIndex() {
        return ((BallotBox) BALLOT_BOX.get(this)).getLastCommittedIndex();
    }

    Members members() {
        return members((ConfigurationEntry) CONFIGURATION.getVolatile(this));
    }

    /** Every leader logs the members again, so this looks back past entries that change nothing. */
    private Answer.Change lastChange() {
        var log = (LogManager) LOG_MANAGER.get(this);
        var entry = (ConfigurationEntry) CONFIGURATION.getVolatile(this);
        Members members = members(entry);
        while (entry.getId().getIndex() > 1) {
            LogId at = entry.getId();
            try {
                entry = log.getConfiguration(at.getIndex() - 1);
            } catch (IllegalArgumentException inSnapshot) {
                // A snapshot can be taken at any moment, so the library's own check is the only sure one.
                break;
            }
            if (entry.isEmpty() || entry.getId().getIndex() >= at.getIndex()) {
                break;
            }
            if (!members(entry).equals(members)) {
                return new Answer.Change(new Position(at.getTerm(), at.getIndex()), members(entry));
            }
        }
        return Answer.Change.none(members);
    }

    private Members members(ConfigurationEntry entry) {
        readLock.lock();
        try {
            return Members.ofPeers(
                    entry.getConf().listPeers(), entry.getOldConf().listPeers());
        } finally {
            readLock.unlock();
        }
    }

    /** Where the log ends, counting entries that are still being written. */
    Position position() {
        return position(false);
    }

    private Position position(boolean flush) {
        LogId last = ((LogManager) LOG_MANAGER.get(this)).getLastLogId(flush);
        return new Position(last.getTerm(), last.getIndex());
    }

    /** Waits until the whole log is fsynced, so that no entry is left out and none can vanish. */
    Answer answer(Predicate<Position> incomplete) {
        Position position = position(true);
        readLock.lock();
        try {
            return new Answer(
                    Math.max(term(), position.term()),
                    position,
                    leads(),
                    members(),
                    lastChange(),
                    incomplete.test(position));
        } finally {
            readLock.unlock();
        }
    }

    /** Asks for pre-votes, and then for votes if a majority grants them. Blocks on the disk. */
    void campaign() {
        LEADER_HEARD_AT.setVolatile(this, Utils.monotonicMs() - getOptions().getElectionTimeoutMs());
        invoke(ELECTION_TIMEOUT, this);
    }

    /** Becomes a follower in a term, and saves it. Does nothing if the node is past that term. */
    void follow(long term, String reason) {
        invoke(STEP_DOWN, this, term, new Status(RaftError.EPERM, "%s", reason));
    }

    /** Replaces the members in memory. The next leader logs them. */
    void overrideMembers(Members members) {
        if (!members.equals(members())) {
            // The library would leave a change under way in place if its new members were these already.
            List<String> others = new ArrayList<>(members.current());
            others.add("-");
            resetPeers(Members.of(others).configuration());
            resetPeers(members.configuration());
        }
    }

    private static void invoke(MethodHandle method, Object... arguments) {
        try {
            method.invokeWithArguments(arguments);
        } catch (Throwable e) {
            Throwables.throwIfUnchecked(e);
            throw new IllegalStateException(e);
        }
    }

    private static VarHandle field(String name, Class<?> type) {
        try {
            return lookup().findVarHandle(NodeImpl.class, name, type);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("SOFAJRaft has no field " + name, e);
        }
    }

    private static MethodHandle method(String name, Class<?>... parameters) {
        try {
            return lookup().findVirtual(NodeImpl.class, name, MethodType.methodType(void.class, parameters));
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("SOFAJRaft has no method " + name, e);
        }
    }

    private static MethodHandles.Lookup lookup() throws IllegalAccessException {
        return MethodHandles.privateLookupIn(NodeImpl.class, MethodHandles.lookup());
    }
}
