package dev.tidelock.replication.host;

import static com.google.common.base.Preconditions.checkArgument;

import dev.tidelock.net.Bugs;
import dev.tidelock.net.Loop;
import dev.tidelock.net.environment.Time;
import dev.tidelock.replication.Group;
import dev.tidelock.replication.GroupStatus;
import dev.tidelock.replication.GroupStatus.Role;
import dev.tidelock.replication.StateMachine;
import dev.tidelock.replication.raft.Hollow;
import dev.tidelock.replication.raft.LogReport;
import dev.tidelock.replication.raft.Members;
import dev.tidelock.replication.raft.Message;
import dev.tidelock.replication.raft.Raft;
import dev.tidelock.replication.storage.DamagedException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A copy as its user sees it. When its disk fails, fills up or turns out damaged, the {@link Run} ends and another
 * starts from what is left, through the gate like any restart. Its state belongs to the loop.
 */
public final class Replica implements Group {
    private static final Logger LOG = LoggerFactory.getLogger(Replica.class);
    private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long LEAVING_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long FORCE_SECONDS = 20;
    private static final Idle STARTING = new Idle(Role.ASKING, "its files to be read");

    /** Why there is no run. */
    private record Idle(Role role, String waitingFor) {}

    private final Setting setting;
    private final Loop loop;
    private final Loop.Alarm alarm;
    private final Consumer<Replica> onStopped;
    private final CompletableFuture<Void> stopped = new CompletableFuture<>();
    private volatile Raft.Plan plan;
    private volatile @Nullable Run run;
    private volatile Idle idle = STARTING;
    private @Nullable CompletableFuture<Void> forcing;
    private boolean opening;
    private boolean failedBefore;
    private boolean stray;
    private boolean stopping;

    /** Belongs to the machine's strand. */
    private StateMachine.@Nullable Snapshot emptyState;

    Replica(Setting setting, List<String> members, Consumer<Replica> onStopped) {
        this.setting = setting;
        this.onStopped = onStopped;
        loop = setting.loop;
        plan = new Raft.Plan(members, false);
        alarm = loop.alarm(this::ring);
    }

    void start() {
        loop.execute(this::open);
    }

    private void ring() {
        if (stopping) {
            finishStopping();
        } else {
            open();
        }
    }

    private void open() {
        if (opening || stopping || run != null) {
            return;
        }
        opening = true;
        Raft.Plan used = plan;
        // A lone copy has nowhere to get back what a repair discards.
        boolean repair = used.forced() || !used.members().equals(List.of(setting.self));
        boolean again = failedBefore;
        boolean afresh = stray;
        stray = false;
        setting.writer.execute(() -> {
            try {
                Recovery recovery = Recovery.open(setting, repair, used.forced(), again, afresh);
                loop.execute(() -> begin(used, recovery));
            } catch (IOException | RuntimeException e) {
                loop.execute(() -> couldNotOpen(used, e));
            }
        });
    }

    private void begin(Raft.Plan used, Recovery recovery) {
        opening = false;
        var begun = new Run(setting, used, recovery, this::admitted, this::failed);
        if (stopping || !used.equals(plan)) {
            begun.close("it is starting again");
            proceed();
            return;
        }
        run = begun;
        idle = STARTING;
        begun.onMachineStrand(this::emptyMachine);
        begun.onMachineStrand(() -> setting.machine.attach(begun.chunks));
        begun.checkClusterId();
        begun.tick();
    }

    /** Each run replays its files from the start. */
    private void emptyMachine() throws IOException {
        if (emptyState == null) {
            emptyState = setting.machine.snapshot();
        } else {
            var bytes = new ByteArrayOutputStream();
            emptyState.writeTo(bytes);
            setting.machine.restore(new ByteArrayInputStream(bytes.toByteArray()));
        }
    }

    private void couldNotOpen(Raft.Plan used, Exception cause) {
        opening = false;
        if (stopping || !used.equals(plan)) {
            proceed();
        } else if (cause instanceof DamagedException) {
            rest(new Idle(Role.STRANDED, "an operator: " + cause.getMessage() + ", and there is no other copy"));
        } else {
            restAfter(cause);
        }
    }

    private void failed(Exception cause) {
        endRun("its copy has failed");
        stray = cause instanceof DivergedException diverged && diverged.setsAside;
        if (cause instanceof DivergedException || cause instanceof DamagedException) {
            LOG.error("The copy of {} restarts: {}", id(), cause.getMessage());
            open();
        } else {
            restAfter(cause);
        }
    }

    private void restAfter(Exception cause) {
        if (cause instanceof IOException) {
            rest(new Idle(Role.STOPPED, "the disk of " + setting.self + ": " + cause.getMessage()));
        } else {
            Bugs.report("The copy of " + id() + " has stopped", cause);
            idle = new Idle(Role.STOPPED, "a restart of " + setting.self + ", after a bug: " + cause);
        }
    }

    private void rest(Idle reason) {
        if (!reason.equals(idle)) {
            LOG.error("The copy of {} is waiting for {}", id(), reason.waitingFor());
        }
        idle = reason;
        failedBefore = true;
        alarm.set(loop.nowNanos() + RETRY_NANOS);
    }

    private void endRun(String reason) {
        Run ended = run;
        if (ended != null) {
            run = null;
            // The members that the copy was started with may all be gone by the time it needs to ask again.
            ended.settledMembers().ifPresent(members -> plan = new Raft.Plan(members, false));
            ended.close(reason);
        }
    }

    /** Opens the files, or finishes stopping. */
    private void proceed() {
        if (!stopping) {
            open();
        } else if (!opening) {
            // Behind the closing of the files, and the state machine's last call.
            setting.writer.execute(() -> setting.machineStrand.execute(() -> {
                onStopped.accept(this);
                stopped.complete(null);
            }));
        }
    }

    private void admitted() {
        if (forcing != null) {
            forcing.complete(null);
            forcing = null;
        }
    }

    void receive(String from, Message message) {
        Run present = run;
        if (present != null) {
            present.receive(from, message);
        } else {
            setting.groupSender.decline(from, message, "its copy is waiting for " + idle.waitingFor());
        }
    }

    void checkClusterId() {
        Run present = run;
        if (present != null) {
            present.checkClusterId();
        }
    }

    void tick() {
        Run present = run;
        if (present != null) {
            present.tick();
        }
    }

    @Override
    public String id() {
        return setting.groupId;
    }

    @Override
    public void append(long expectedTerm, byte[] record, Completion completion) {
        checkArgument(
                record.length <= MAX_RECORD_BYTES,
                "a record of %s bytes is over the limit of %s",
                record.length,
                MAX_RECORD_BYTES);
        loop.execute(() -> {
            Run present = run;
            if (present != null) {
                present.append(expectedTerm, record, completion);
            } else {
                setting.machineStrand.execute(() -> completion.completed(false));
            }
        });
    }

    @Override
    public Optional<String> leader() {
        Run present = run;
        return Optional.ofNullable(present == null ? null : present.leader());
    }

    @Override
    public CompletableFuture<Void> transferLeadership(String serverId) {
        return onRun((present, done) -> present.change(changes -> changes.transfer(serverId, done)));
    }

    @Override
    public CompletableFuture<Void> changeMembers(Collection<String> members) {
        checkArgument(members.contains(setting.self), "a leader must hand over before it is removed");
        Members wanted = Members.of(members);
        return onRun((present, done) -> present.change(changes -> changes.regroup(wanted, done)));
    }

    @Override
    public CompletableFuture<Hold> holdCommits(Duration longest) {
        return onRun((present, held) -> present.holdCommits(longest, held));
    }

    @Override
    public CompletableFuture<Records> readUnapplied(long afterIndex) {
        return onRun((present, read) -> present.readUnapplied(afterIndex, read));
    }

    @Override
    public CompletableFuture<LogReport> reportLog() {
        return onRun((present, report) -> report.complete(present.report()));
    }

    private <T> CompletableFuture<T> onRun(BiConsumer<Run, CompletableFuture<T>> request) {
        var done = new CompletableFuture<T>();
        loop.execute(() -> {
            Run present = run;
            if (present != null) {
                request.accept(present, done);
            } else {
                done.completeExceptionally(new IOException(setting.self + " does not lead " + id()));
            }
        });
        return done;
    }

    @Override
    public CompletableFuture<Void> forceMembers(Collection<String> survivors) {
        if (!survivors.contains(setting.self)) {
            return CompletableFuture.failedFuture(
                    new IOException(setting.self + " is not among the survivors of " + id()));
        }
        var forced = new CompletableFuture<Void>();
        loop.execute(() -> {
            endRun("an operator has named the survivors");
            plan = new Raft.Plan(survivors.stream().distinct().toList(), true);
            forcing = forced;
            open();
        });
        return Time.orTimeout(forced, Duration.ofSeconds(FORCE_SECONDS))
                .exceptionallyCompose(_ -> CompletableFuture.failedFuture(
                        new IOException(id() + " is still waiting for " + status().waitingFor())));
    }

    @Override
    public void setShortOfSpace(boolean isShort, long freeBytes) {
        boolean becomesShort = isShort && !setting.shortOfSpace;
        setting.freeBytes = freeBytes;
        setting.shortOfSpace = isShort;
        Run present = run;
        if (becomesShort && present != null) {
            present.trimSpares();
        }
    }

    @Override
    public long nextSnapshotBytes() {
        return setting.nextSnapshotBytes;
    }

    @Override
    public GroupStatus status() {
        Run present = run;
        Idle reason = idle;
        GroupStatus.Stop stop = reason.role() == Role.STRANDED ? GroupStatus.Stop.DAMAGED : null;
        return present != null
                ? present.status()
                : new GroupStatus(
                        reason.role(), 0, null, plan.members(), 0, 0, 0, List.of(), false, stop, reason.waitingFor());
    }

    @Override
    public boolean hasCaughtUp() {
        Run present = run;
        return present != null && present.hasCaughtUp();
    }

    @Override
    public boolean isHollow() {
        Run present = run;
        return present != null && present.asks(Hollow::lacksChunks);
    }

    @Override
    public boolean isAwaited() {
        Run present = run;
        return present != null && present.asks(Hollow::isAwaited);
    }

    /** As {@link #close}, without waiting. */
    public CompletableFuture<Void> stop() {
        if (!stopped.isDone()) {
            loop.execute(() -> {
                stopping = true;
                Run present = run;
                if (present == null) {
                    finishStopping();
                } else {
                    alarm.set(loop.nowNanos() + LEAVING_NANOS);
                    present.leave(this::finishStopping);
                }
            });
        }
        return stopped.copy();
    }

    private void finishStopping() {
        alarm.close();
        endRun("its copy is stopping");
        idle = new Idle(Role.STOPPED, "this copy to be started again");
        proceed();
    }

    @Override
    public void close() {
        stop().join();
    }
}
