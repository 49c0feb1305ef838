package dev.tidelock.replication.jraft;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.tidelock.replication.GroupStatus.Role;
import dev.tidelock.replication.ReplicationOptions;
import dev.tidelock.replication.StateMachine;
import dev.tidelock.replication.storage.DamagedException;
import dev.tidelock.replication.storage.Disk;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The thread that keeps a copy running. When its disk fails, fills up or turns out damaged, the {@link Run} ends and
 * another starts from what is left, through the gate like any restart.
 */
final class Keeper {
    private static final Logger LOG = LoggerFactory.getLogger(Keeper.class);
    private static final String STARTING = "its files to be read";
    private static final String OPERATOR = "an operator: ";
    private static final long RETRY_MILLIS = 1000;
    private static final long FREE_BYTES_TO_RESUME = 8 << 20;

    private final String groupId;
    private final Wire wire;
    private final Disk disk;
    private final Path directory;
    private final ReplicationOptions options;
    private final StateMachine machine;
    private final BooleanSupplier hadRecords;
    private final Thread thread;
    private final Semaphore alarm = new Semaphore(0);
    private volatile Run.Plan plan;
    private volatile @Nullable Run run;
    private volatile String waitingFor = STARTING;
    private volatile boolean closed;

    // Owned by the thread.
    private StateMachine.@Nullable Snapshot emptyState;
    private boolean failedBefore;

    Keeper(
            String groupId,
            Wire wire,
            Disk disk,
            Path directory,
            ReplicationOptions options,
            List<String> members,
            StateMachine machine,
            BooleanSupplier hadRecords) {
        this.groupId = groupId;
        this.wire = wire;
        this.disk = disk;
        this.directory = directory;
        this.options = options;
        this.machine = machine;
        this.hadRecords = hadRecords;
        this.plan = new Run.Plan(members, null);
        this.thread = Thread.ofPlatform().name("raft-" + groupId).daemon().unstarted(this::keep);
    }

    void start() {
        thread.start();
    }

    /** Null between runs. */
    @Nullable
    Run run() {
        return run;
    }

    /** What the next run waits for. */
    String waitingFor() {
        return waitingFor;
    }

    /** Between runs. */
    Role role() {
        String reason = waitingFor;
        if (reason.equals(STARTING)) {
            return Role.ASKING;
        }
        return reason.startsWith(OPERATOR) ? Role.STRANDED : Role.STOPPED;
    }

    List<String> expectedMembers() {
        return plan.members();
    }

    /** Ends the present run, and starts one with this plan. */
    synchronized void restart(Run.Plan next) {
        plan = next;
        endRun();
    }

    synchronized void stop() {
        closed = true;
        endRun();
    }

    void awaitStopped() {
        Uninterruptibles.joinUninterruptibly(thread);
    }

    private void endRun() {
        Run present = run;
        if (present != null) {
            present.stop();
        }
        alarm.release();
    }

    private void keep() {
        try {
            while (!closed) {
                alarm.drainPermits();
                try {
                    runOnce(plan);
                } catch (IOException e) {
                    report(e);
                    failedBefore = true;
                    if (!closed && alarm.tryAcquire(RETRY_MILLIS, TimeUnit.MILLISECONDS)) {
                        alarm.drainPermits();
                    }
                }
            }
            waitingFor = "this copy to be started again";
        } catch (Exception e) {
            LOG.error("The copy of {} has stopped because of a bug", groupId, e);
            waitingFor = "a restart of " + wire.self() + ", after a bug: " + e;
        }
    }

    private void report(IOException failure) {
        String reason = failure instanceof DamagedException
                ? OPERATOR + failure.getMessage() + ", and there is no other copy"
                : "the disk of " + wire.self() + ": " + failure.getMessage();
        if (!reason.equals(waitingFor)) {
            LOG.error("The copy of {} is waiting for {}", groupId, reason);
        }
        waitingFor = reason;
    }

    private void runOnce(Run.Plan current) throws Exception {
        if (failedBefore
                && disk.kind(directory) != Disk.Kind.NOTHING
                && disk.freeBytes(directory) < FREE_BYTES_TO_RESUME) {
            throw new IOException("it is full");
        }
        boolean mayDiscard = current.forced() != null || !current.members().equals(List.of(wire.self()));
        serve(start(current, mayDiscard), current);
    }

    private Run start(Run.Plan current, boolean repair) throws Exception {
        var health = new Health();
        var store = new Store(disk, directory, options.snapshotAfterBytes(), repair, wire, health);
        var started = new Run(groupId, wire, options, current, store, health, machine, hadRecords);
        try {
            emptyMachine();
            started.start();
            return started;
        } catch (Exception e) {
            started.close();
            throw e;
        }
    }

    /** Each run replays its files from the start. */
    private void emptyMachine() throws IOException {
        if (emptyState == null) {
            emptyState = machine.snapshot();
        } else {
            var bytes = new ByteArrayOutputStream();
            emptyState.writeTo(bytes);
            machine.restore(new ByteArrayInputStream(bytes.toByteArray()));
        }
    }

    private void serve(Run started, Run.Plan current) throws Exception {
        Exception failure;
        try {
            if (publish(started, current)) {
                started.serve();
                rememberMembers(started, current);
            }
            failure = started.health.failure();
        } finally {
            waitingFor = STARTING;
            run = null;
            started.close();
        }
        if (failure instanceof DamagedException) {
            LOG.error("The copy of {} restarts: {}", groupId, failure.getMessage());
        } else if (failure != null) {
            throw failure;
        }
    }

    private synchronized boolean publish(Run started, Run.Plan current) {
        run = started;
        return !closed && plan.equals(current);
    }

    /** The members that the copy was started with may all be gone by the time it needs to ask again. */
    private void rememberMembers(Run ended, Run.Plan current) {
        if (ended.mayCampaign()) {
            List<String> members = ended.node.members().all();
            synchronized (this) {
                if (plan.equals(current)) {
                    plan = new Run.Plan(members, null);
                }
            }
        }
    }
}
