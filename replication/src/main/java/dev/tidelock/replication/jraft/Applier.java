package dev.tidelock.replication.jraft;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Iterator;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.core.StateMachineAdapter;
import com.alipay.sofa.jraft.entity.LeaderChangeContext;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.error.RaftException;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import dev.tidelock.replication.StateMachine;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Passes the library's events on to the state machine, on the library's apply thread, until it is closed. */
final class Applier extends StateMachineAdapter {
    private static final Logger LOG = LoggerFactory.getLogger(Applier.class);
    private static final int MAX_RECORDS_AHEAD_OF_DISK = 512;
    private static final long MAX_BYTES_AHEAD_OF_DISK = 32 << 20;
    private static final Status REFUSED = new Status(RaftError.ESTATEMACHINE, "the copy has stopped");

    private final Run run;
    private final StateMachine machine;
    private volatile @Nullable Leadership leadership;
    private volatile long appliedIndex;
    private volatile boolean closed;
    private long lastTermLed;
    private long bytesAheadOfDisk;

    Applier(Run run, StateMachine machine) {
        this.run = run;
        this.machine = machine;
    }

    @Nullable
    Leadership leadership() {
        return leadership;
    }

    long appliedIndex() {
        return appliedIndex;
    }

    @Override
    public void onApply(Iterator entries) {
        for (; entries.hasNext(); entries.next()) {
            awaitDisk(entries.getIndex(), entries.getData().remaining());
            if (!call(() -> apply(entries))) {
                entries.setErrorAndRollback(1, REFUSED);
                return;
            }
        }
    }

    private void apply(Iterator entry) {
        ByteBuffer record = entry.getData();
        if (record.hasRemaining()) {
            machine.apply(record.duplicate());
        }
        appliedIndex = entry.getIndex();
        run.snapshots.applied(record.remaining());
        Closure done = entry.done();
        if (done != null) {
            done.run(Status.OK());
        }
    }

    /** Two followers can commit without the leader's disk, but what it has yet to write waits in memory. */
    private void awaitDisk(long index, int bytes) {
        bytesAheadOfDisk = index <= run.store.log.lastIndex() ? 0 : bytesAheadOfDisk + bytes;
        if (bytesAheadOfDisk > MAX_BYTES_AHEAD_OF_DISK
                || index - run.store.log.lastIndex() > MAX_RECORDS_AHEAD_OF_DISK) {
            while (index > run.store.log.lastIndex() && !closed && !run.health.failed()) {
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
            }
            bytesAheadOfDisk = 0;
        }
    }

    @Override
    public void onSnapshotSave(SnapshotWriter writer, Closure done) {
        if (!call(() -> run.snapshots.save(machine.snapshot(), writer, done))) {
            done.run(REFUSED);
        }
    }

    @Override
    public boolean onSnapshotLoad(SnapshotReader reader) {
        return call(() -> appliedIndex = run.snapshots.load(reader, machine));
    }

    @Override
    public void onLeaderStart(long term) {
        if (term <= lastTermLed) {
            // A handover failed, and the library resumes the term. Its records would not follow on from the last.
            run.node.follow(term, "the handover failed");
        } else if (run.node.members().current().contains(run.wire.self())) {
            // A leader that is leaving only finishes the change: the gate does not ask former members.
            lastTermLed = term;
            call(() -> lead(term));
        }
    }

    private void lead(long term) {
        long leaderlessMillis = run.elections.leaderlessMillis();
        long beganNanos = System.nanoTime();
        leadership = new Leadership(term, run.node, run.options.maxOutstandingBytes());
        run.elections.becameLeader();
        machine.becameLeader(term);
        LOG.info(
                "Leading {} in term {}, after {} ms without a leader and {} ms to take over",
                run.groupId,
                term,
                leaderlessMillis,
                TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - beganNanos));
    }

    @Override
    public synchronized void onLeaderStop(Status status) {
        Leadership ended = leadership;
        if (ended != null) {
            LOG.info("No longer leading {}: {}", run.groupId, status.getErrorMsg());
            leadership = null;
            run.elections.steppedDown();
            try {
                ended.abandon();
                machine.steppedDown();
            } catch (RuntimeException e) {
                run.health.fail(e);
            }
        }
    }

    @Override
    public void onError(RaftException error) {
        run.health.fail(new IOException(error.getStatus().getErrorMsg(), error));
    }

    @Override
    public void onConfigurationCommitted(Configuration members) {}

    @Override
    public void onStartFollowing(LeaderChangeContext leader) {}

    @Override
    public void onStopFollowing(LeaderChangeContext leader) {}

    private synchronized boolean call(Health.DiskWork work) {
        return !closed && run.health.attempt(work);
    }

    /** The state machine has had its last call when this returns. */
    synchronized void close() {
        closed = true;
        onLeaderStop(REFUSED);
    }
}
