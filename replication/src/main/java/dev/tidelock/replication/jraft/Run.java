package dev.tidelock.replication.jraft;

import com.alipay.sofa.jraft.core.State;
import dev.tidelock.replication.GroupStatus;
import dev.tidelock.replication.GroupStatus.Role;
import dev.tidelock.replication.ReplicationOptions;
import dev.tidelock.replication.StateMachine;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One run of a copy: from opening its files, through the gate, until it fails or is stopped. It joins the parts. */
final class Run {
    private static final Logger LOG = LoggerFactory.getLogger(Run.class);
    private static final long FIRST_ASKING_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final long LAST_ASKING_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final int STALLED_DISK_TIMEOUTS = 6;
    private static final long SHUTDOWN_SECONDS = 10;

    final String groupId;
    final Wire wire;
    final ReplicationOptions options;
    final long timeoutNanos;
    final Health health;
    final Store store;
    final RaftNode node;
    final Gate gate;
    final Elections elections;
    final Progress progress;
    final Snapshots snapshots;
    final Applier applier;
    final Sender sender;
    final Resting resting;
    final Receiver receiver;
    private final Plan plan;
    private final StateMachine machine;
    private final BooleanSupplier hadRecords;
    private volatile boolean stopping;
    private int looksWithoutMajority;
    private CompletableFuture<Void> campaign = CompletableFuture.completedFuture(null);

    /**
     * Whom a run expects to find.
     *
     * @param members the first campaigns first
     * @param forced set if an operator has declared them the only survivors; completes when they are the members
     */
    record Plan(List<String> members, @Nullable CompletableFuture<Void> forced) {}

    Run(
            String groupId,
            Wire wire,
            ReplicationOptions options,
            Plan plan,
            Store store,
            Health health,
            StateMachine machine,
            BooleanSupplier hadRecords) {
        this.groupId = groupId;
        this.wire = wire;
        this.options = options;
        this.plan = plan;
        this.machine = machine;
        this.hadRecords = hadRecords;
        this.store = store;
        this.health = health;
        timeoutNanos = options.electionTimeout().toNanos();
        node = new RaftNode(groupId, wire.self());
        gate = new Gate(wire, plan.members(), plan.forced() != null, this::answer);
        elections = new Elections(wire.self(), timeoutNanos, wire.stalls(), health::wake);
        progress = new Progress(2 * timeoutNanos);
        snapshots = new Snapshots(node, store, health, options.snapshotAfterBytes());
        applier = new Applier(this, machine);
        sender = new Sender(this);
        resting = new Resting(this);
        receiver = new Receiver(this);
    }

    /** Restores the snapshot and starts the node behind its shut gate. */
    void start() throws Exception {
        var nodeOptions = new JRaftSetup.Options(options.electionTimeout(), sender);
        nodeOptions.setFsm(applier);
        nodeOptions.setInitialConf(Members.of(plan.members()).configuration());
        store.plugInto(nodeOptions, gate);
        boolean started;
        try {
            started = node.start(nodeOptions);
        } catch (RuntimeException e) {
            LOG.error("Cannot read the files of {}", groupId, e);
            started = false;
        }
        Exception failure = health.failure();
        if (failure != null) {
            throw failure;
        }
        if (!started) {
            throw new IOException("Raft could not start from its files, and the log says why");
        }
    }

    Answer answer() {
        return node.answer(position ->
                store.files.isIncomplete() || (position.equals(Position.EMPTY) && hadRecords.getAsBoolean()));
    }

    /** Passes the gate, and then watches over elections until the run fails or is told to stop. */
    void serve() throws InterruptedException {
        long pauseNanos = FIRST_ASKING_PAUSE_NANOS;
        while (!gate.ask()) {
            health.sleep(pauseNanos);
            pauseNanos = Math.min(2 * pauseNanos, LAST_ASKING_PAUSE_NANOS);
            if (isOver()) {
                return;
            }
        }
        node.follow(gate.spentTerm(), "it has started");
        if (plan.forced() != null) {
            node.overrideMembers(Members.of(plan.members()));
            plan.forced().complete(null);
        }
        elections.start(Math.max(0, plan.members().indexOf(wire.self())));
        gate.open();
        while (!isOver()) {
            if (store.files.isIncomplete()
                    && mayCampaign()
                    && store.log.lastIndex() >= gate.floor().index()) {
                var _ = health.attempt(store.files::markComplete);
            }
            health.sleep(watch());
        }
    }

    private boolean isOver() {
        return stopping || health.failed();
    }

    /** Does what is due, and returns how long until something else may be. */
    private long watch() {
        if (node.leads()) {
            return watchLeadership();
        }
        looksWithoutMajority = 0;
        long waitNanos = elections.nanosUntilCampaign();
        String loss = elections.takeLoss();
        if (loss != null) {
            LOG.info("Looking for a new leader of {}: {}", groupId, loss);
        }
        if (waitNanos > 0) {
            return waitNanos;
        }
        long term = node.term();
        if (node.getNodeState() == State.STATE_CANDIDATE) {
            if (elections.candidacyIsOver(term)) {
                node.follow(term, "the election took too long");
            }
        } else if (!mayCampaign()) {
            // On the side, because a frozen peer is slow to fail, and the leader may come back meanwhile.
            campaign = campaign.isDone() ? Workers.run(gate::ask) : campaign;
        } else if (campaign.isDone()) {
            campaign = Workers.run(node::campaign);
        }
        elections.campaigned();
        return elections.nanosUntilCampaign();
    }

    /**
     * A leader resigns when it stops hearing replies. The library goes by when the requests were sent, and so resigns
     * whenever load makes replies late. It looks three times: the second look warns the state machine, and the third
     * comes about when a successor can have been elected.
     */
    private long watchLeadership() {
        long patienceNanos = elections.patienceNanos();
        if (store.logAdapter.stalledNanos() > STALLED_DISK_TIMEOUTS * patienceNanos) {
            node.follow(node.term(), "its disk has stalled");
            return timeoutNanos / 5;
        }
        Members members = node.members();
        long silentNanos = progress.majoritySilentNanos(wire.self(), members);
        long leftNanos = patienceNanos * 4 / 5 - timeoutNanos / 5 - silentNanos;
        if (leftNanos > 0) {
            looksWithoutMajority = 0;
            return leftNanos;
        }
        looksWithoutMajority++;
        if (looksWithoutMajority == 1) {
            // If it was this process that stood still, the replies are about to come.
            return timeoutNanos / 10;
        } else if (looksWithoutMajority == 2) {
            // Members are sorted, and of two candidates the one with the greater id gives way.
            machine.mayBeReplaced(
                    members.all().stream().filter(id -> !id.equals(wire.self())).toList());
            return timeoutNanos / 2;
        }
        node.follow(node.term(), "no majority has answered for " + TimeUnit.NANOSECONDS.toMillis(silentNanos) + " ms");
        // At once, because its pre-vote is how followers that still hear it learn that it has resigned.
        campaign = Workers.run(node::campaign);
        return timeoutNanos / 5;
    }

    boolean mayCampaign() {
        return gate.mayElect(node.term() + 1, node.position());
    }

    GroupStatus status() {
        Leadership leadership = applier.leadership();
        String leader = elections.leader();
        List<String> members = node.members().all();
        Role role = Role.FOLLOWER;
        String waitingFor = null;
        List<GroupStatus.Copy> copies = List.of();
        if (!gate.isOpen()) {
            role = gate.isStranded() ? Role.STRANDED : Role.ASKING;
            waitingFor = gate.waitingFor();
        } else if (leadership != null) {
            role = Role.LEADER;
            copies = members.stream()
                    .map(id -> id.equals(wire.self()) ? new GroupStatus.Copy(id, 0, true) : progress.of(id))
                    .toList();
        } else if (!mayCampaign()) {
            role = Role.CATCHING_UP;
            waitingFor = (leader == null ? "a leader" : leader) + " to send the log up to record "
                    + gate.floor().index();
        } else if (node.leads()) {
            waitingFor = "a majority to confirm this copy as leader";
        } else if (leader == null) {
            waitingFor = "a leader, which takes a majority of " + String.join(", ", members);
        }
        return new GroupStatus(
                role,
                node.term(),
                leader,
                members,
                applier.appliedIndex(),
                store.log.bytesAfter(0),
                copies,
                waitingFor);
    }

    /** Makes {@link #serve} return. */
    void stop() {
        stopping = true;
        health.wake();
    }

    /** A leader first lets its records commit, and then the library hands over to the follower furthest ahead. */
    void close() throws InterruptedException, IOException {
        try (store) {
            Leadership leadership = applier.leadership();
            if (leadership != null) {
                leadership.closeAndDrain(health.failed() ? 0 : timeoutNanos / 2);
            }
            applier.close();
            Workers.run(() -> {
                        node.shutdown();
                        node.join();
                    })
                    .get(SHUTDOWN_SECONDS, TimeUnit.SECONDS);
        } catch (ExecutionException | TimeoutException e) {
            LOG.warn("Raft did not stop cleanly for {}", groupId, e);
        } finally {
            health.fail(new IOException("the copy was stopped"));
        }
    }
}
