package dev.tidelock.replication.host;

import dev.tidelock.net.Loop;
import dev.tidelock.replication.Group;
import dev.tidelock.replication.GroupStatus;
import dev.tidelock.replication.raft.Hollow;
import dev.tidelock.replication.raft.Host;
import dev.tidelock.replication.raft.Leader;
import dev.tidelock.replication.raft.LogReport;
import dev.tidelock.replication.raft.Message;
import dev.tidelock.replication.raft.Raft;
import dev.tidelock.replication.raft.Write;
import dev.tidelock.replication.storage.Entry;
import dev.tidelock.replication.storage.Storage;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One run of a copy, from opening its files until it fails or is stopped. It feeds a {@link Raft} on the loop, and
 * carries out what that asks. The lock only lets other threads read the status.
 */
final class Run implements Host {
    private static final Logger LOG = LoggerFactory.getLogger(Run.class);

    /** Work off the loop. If it throws, the run ends. */
    @FunctionalInterface
    interface Job {
        void run() throws IOException;
    }

    final Setting setting;
    final Storage storage;
    final Raft raft;
    final RunChunks chunks;
    private final LogIo log;
    private final Snapshots snapshots;
    private final Applier applier;
    private final Filling filling;
    private final Changes changes;
    private final Compaction compaction;
    private final Loop.Alarm alarm;
    private final Runnable onAdmitted;
    private final Consumer<Exception> onFailure;
    private volatile @Nullable String leader;
    private volatile boolean caughtUp;
    private volatile boolean over;
    private boolean closed;
    private boolean admitted;
    private @Nullable Runnable onLeft;

    Run(Setting setting, Raft.Plan plan, Recovery recovery, Runnable onAdmitted, Consumer<Exception> onFailure) {
        this.setting = setting;
        this.onAdmitted = onAdmitted;
        this.onFailure = onFailure;
        storage = recovery.storage();
        raft = new Raft(setting.self, plan, recovery.stored(), this);
        log = new LogIo(this);
        chunks = new RunChunks(this);
        snapshots = new Snapshots(this);
        applier = new Applier(this, snapshots);
        filling = new Filling(this, applier);
        changes = new Changes(this, applier);
        compaction = new Compaction(this, snapshots, applier);
        alarm = setting.loop.alarm(this::tick);
    }

    /** On the loop: gives Raft an input, and acts on what has changed. */
    synchronized void step(Runnable input) {
        if (over) {
            return;
        }
        try {
            input.run();
            applier.advance();
            filling.review();
            changes.review();
            leader = raft.leading() != null && applier.servingTerm() == 0 ? null : raft.leader();
            caughtUp = raft.hasCaughtUp();
            alarm.set(Math.min(raft.dueNanos(), changes.dueNanos()));
        } catch (RuntimeException e) {
            fail(e);
        }
        if (!admitted && raft.hasPassedGate()) {
            admitted = true;
            onAdmitted.run();
        }
        if (onLeft != null && raft.hasLeft()) {
            setting.loop.execute(onLeft);
            onLeft = null;
        }
    }

    /** As {@link #step}, from any thread. */
    void post(Runnable input) {
        if (!over) {
            setting.loop.execute(() -> step(input));
        }
    }

    void offLoop(Executor executor, Job job) {
        executor.execute(() -> {
            try {
                if (!over) {
                    job.run();
                }
            } catch (IOException | RuntimeException e) {
                fail(e);
            }
        });
    }

    void onMachineStrand(Job job) {
        offLoop(setting.machineStrand, job);
    }

    /** From here on, the run neither votes nor acknowledges. */
    void fail(Exception cause) {
        if (!over) {
            over = true;
            setting.loop.execute(() -> {
                if (!closed) {
                    onFailure.accept(cause);
                }
            });
        }
    }

    /** See {@link Raft#leave}. The action may never run. */
    void leave(Runnable then) {
        onLeft = then;
        step(raft::leave);
    }

    /** From any thread. */
    void trimSpares() {
        post(snapshots::trimSpares);
    }

    void tick() {
        step(raft::tick);
    }

    void receive(String from, Message message) {
        step(() -> {
            if (message instanceof Message.Transfer transfer) {
                snapshots.receive(from, transfer);
            } else {
                raft.receive(from, message);
            }
        });
    }

    void append(long term, byte[] record, Group.Completion completion) {
        Applier.Proposal proposal = applier.admit(term, completion);
        if (proposal != null) {
            step(() -> applier.propose(proposal, record));
        }
    }

    void holdCommits(Duration longest, CompletableFuture<Group.Hold> held) {
        Leader serving = over || applier.servingTerm() == 0 ? null : raft.leading();
        long number = serving == null ? 0 : serving.holdCommits(longest.toNanos());
        if (serving == null || number == 0) {
            held.completeExceptionally(new IOException(
                    setting.self + (serving == null ? " does not lead " : " is already holding ") + setting.groupId));
        } else {
            tick();
            held.complete(new CommitHold(this, serving, number));
        }
    }

    void readUnapplied(long afterIndex, CompletableFuture<Group.Records> read) {
        applier.readUnapplied(afterIndex, read::complete);
    }

    void change(Consumer<Changes> request) {
        synchronized (this) {
            request.accept(changes);
        }
        tick();
    }

    @Nullable
    String leader() {
        return leader;
    }

    synchronized GroupStatus status() {
        return raft.status(
                applier.servingTerm() > 0, applier.appliedIndex(), storage.log().bytesAfter(0));
    }

    synchronized LogReport report() {
        return raft.report();
    }

    synchronized boolean asks(Predicate<Hollow> question) {
        return question.test(raft.hollow());
    }

    boolean hasCaughtUp() {
        return caughtUp;
    }

    /** For a cluster's id that has become known since the files were opened. */
    void checkClusterId() {
        offLoop(setting.writer, () -> {
            String clusterId = setting.clusterId.get();
            if (storage.history().isForeignTo(clusterId)) {
                restart("it is of another cluster");
            } else {
                storage.history().saveClusterId(clusterId);
            }
        });
    }

    Optional<List<String>> settledMembers() {
        return raft.hasReachedFloor() && !raft.isRecovering()
                ? Optional.of(raft.members().all())
                : Optional.empty();
    }

    synchronized void close(String reason) {
        over = true;
        closed = true;
        alarm.close();
        raft.stop(reason);
        applier.endTerm();
        changes.abandon(reason);
        compaction.close();
        filling.close();
        snapshots.close();
        setting.writer.execute(() -> {
            try {
                storage.close();
            } catch (IOException e) {
                LOG.warn("Cannot close the files of {}: {}", setting.groupId, e.toString());
            }
        });
    }

    @Override
    public long nowNanos() {
        return setting.loop.nowNanos();
    }

    @Override
    public long randomLong() {
        return setting.environment.random().nextLong();
    }

    @Override
    public long suspectedFromNanos(String server) {
        return setting.environment.messenger().suspectedFromNanos(server);
    }

    @Override
    public void send(String to, Message message) {
        setting.groupSender.send(to, message);
    }

    @Override
    public void write(Write write) {
        log.write(write);
    }

    @Override
    public void read(long firstIndex, long lastIndex, long maxBytes, Consumer<List<Entry>> then) {
        log.read(firstIndex, lastIndex, maxBytes, then);
    }

    @Override
    public void fetchSnapshot(String server) {
        snapshots.fetch(server);
    }

    @Override
    public Optional<Runnable> earlyInstall(long index) {
        return snapshots.fetch.earlyInstall(index, filling::begin);
    }

    @Override
    public void dropDraftBefore(long index) {
        snapshots.fetch.dropDraftBefore(index);
    }

    @Override
    public void setAside(String reason) {
        fail(new DivergedException(reason, true));
    }

    @Override
    public void restart(String reason) {
        fail(new DivergedException(reason, false));
    }

    @Override
    public boolean hadRecords() {
        return setting.hadRecords.getAsBoolean();
    }

    @Override
    public boolean hasNoEarlierRelease() {
        return setting.noEarlierRelease.getAsBoolean();
    }

    @Override
    public List<String> witnesses(String partner, String third) {
        return setting.environment.witnesses().beside(partner, third);
    }

    @Override
    public void lostLeader(String server, String reason) {
        LOG.info("Looking for a new leader of {}: {} {}", setting.groupId, server, reason);
    }

    @Override
    public void stoppedLeading(String reason) {
        LOG.info("No longer leading {}: {}", setting.groupId, reason);
    }

    @Override
    public void mayBeReplaced(List<String> others) {
        setting.machine.mayBeReplaced(others);
    }
}
