package dev.tidelock.replication.host;

import dev.tidelock.replication.Group;
import dev.tidelock.replication.StateMachine;
import dev.tidelock.replication.raft.Leader;
import dev.tidelock.replication.raft.Raft;
import dev.tidelock.replication.storage.Entry;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Hands committed records, and the beginning and end of each term as leader, to the state machine's strand in order. */
final class Applier {
    private static final Logger LOG = LoggerFactory.getLogger(Applier.class);
    private static final long BATCH_BYTES = 512 << 10;

    /** A record that waits for its commit. Its completion is called once, on the strand. */
    static final class Proposal {
        private final Group.Completion completion;
        private long index;
        private boolean completed;

        private Proposal(Group.Completion completion) {
            this.completion = completion;
        }

        private void complete(boolean committed) {
            if (!completed) {
                completed = true;
                completion.completed(committed);
            }
        }
    }

    private final Run run;
    private final Raft raft;
    private final StateMachine machine;
    private final Snapshots snapshots;
    private final Queue<Proposal> proposals = new ArrayDeque<>();
    private long deliveredIndex;
    private long servingTerm;

    /** A batch is being read or applied, or a snapshot restored. */
    private boolean busy;

    // These belong to the strand.
    private volatile long appliedIndex;
    private boolean machineLeads;

    Applier(Run run, Snapshots snapshots) {
        this.run = run;
        this.snapshots = snapshots;
        raft = run.raft;
        machine = run.setting.machine;
    }

    /** The term in which the state machine has been told that it leads, or 0. */
    long servingTerm() {
        return servingTerm;
    }

    long deliveredIndex() {
        return deliveredIndex;
    }

    long appliedIndex() {
        return appliedIndex;
    }

    /** Null if the record is refused. Otherwise it fails with the term, unless it has committed by then. */
    @Nullable
    Proposal admit(long term, Group.Completion completion) {
        var proposal = new Proposal(completion);
        if (term == 0 || term != servingTerm) {
            run.setting.machineStrand.execute(() -> proposal.complete(false));
            return null;
        }
        proposals.add(proposal);
        return proposal;
    }

    void propose(Proposal proposal, byte[] record) {
        Leader leader = raft.leading();
        proposal.index = leader == null ? 0 : leader.propose(ByteBuffer.wrap(record));
    }

    void advance() {
        if (servingTerm > 0) {
            deliverOwn();
        }
        if (servingTerm == 0
                && !busy
                && !run.chunks.isBehind()
                && !raft.hollow().isCatchingUp()) {
            catchUp();
        }
        raft.delivered(deliveredIndex);
    }

    /** A leader's own records are in memory and bounded, so they all go at once, ahead of the end of its term. */
    private void deliverOwn() {
        if (deliveredIndex < raft.commitIndex()) {
            for (Entry entry : raft.committed(deliveredIndex + 1, Long.MAX_VALUE)) {
                if (entry.term() != servingTerm) {
                    break;
                }
                Proposal first = proposals.peek();
                deliver(entry, first != null && first.index == entry.index() ? proposals.remove() : null);
            }
            snapshots.takeIfDue(deliveredIndex);
        }
        Leader leader = raft.leading();
        if (leader == null || leader.term() != servingTerm) {
            endTerm();
        }
    }

    private void catchUp() {
        Leader leader = raft.leading();
        if (deliveredIndex < raft.baseIndex()) {
            busy = true;
            snapshots.restore(index -> appliedIndex = index, index -> {
                deliveredIndex = index;
                busy = false;
            });
        } else if (deliveredIndex < raft.commitIndex()) {
            busy = true;
            List<Entry> entries = raft.committed(deliveredIndex + 1, BATCH_BYTES);
            if (entries.isEmpty()) {
                raft.loadCommitted(deliveredIndex + 1, BATCH_BYTES, this::deliverBatch);
            } else {
                deliverBatch(entries);
            }
        } else if (leader != null && deliveredIndex >= leader.firstIndex() && leader.isStaying()) {
            beginTerm(leader.term());
        }
    }

    private void deliverBatch(List<Entry> entries) {
        entries.forEach(entry -> deliver(entry, null));
        if (!entries.isEmpty()) {
            snapshots.takeIfDue(deliveredIndex);
        }
        run.onMachineStrand(() -> run.post(() -> busy = false));
    }

    private void deliver(Entry entry, @Nullable Proposal proposal) {
        deliveredIndex = entry.index();
        snapshots.count(entry);
        run.onMachineStrand(() -> {
            if (!entry.membership() && entry.payload().hasRemaining()) {
                machine.apply(entry.payload().duplicate());
            }
            appliedIndex = entry.index();
            if (proposal != null) {
                proposal.complete(true);
            }
        });
        if (proposal != null) {
            // In case the run ends first.
            run.setting.machineStrand.execute(() -> proposal.complete(false));
        }
    }

    void readUnapplied(long afterIndex, Consumer<Group.Records> then) {
        long fromIndex = Math.max(afterIndex, Math.max(appliedIndex, raft.baseIndex()));
        raft.loadSaved(
                fromIndex + 1,
                BATCH_BYTES,
                entries -> then.accept(new Group.Records(
                        entries.isEmpty() ? afterIndex : entries.getLast().index(),
                        entries.stream()
                                .filter(entry ->
                                        !entry.membership() && entry.payload().hasRemaining())
                                .map(Entry::payload)
                                .toList())));
    }

    private void beginTerm(long term) {
        servingTerm = term;
        OptionalLong vacantSinceNanos = run.raft.leaderHeardNanos();
        long restartTerm = run.raft.restartTerm();
        run.onMachineStrand(() -> {
            long beganNanos = run.nowNanos();
            machineLeads = true;
            machine.becameLeader(term, vacantSinceNanos, restartTerm);
            long tookMillis = TimeUnit.NANOSECONDS.toMillis(run.nowNanos() - beganNanos);
            LOG.info("Leading {} in term {}, after {} ms to take over", run.setting.groupId, term, tookMillis);
        });
    }

    void endTerm() {
        List<Proposal> failed = List.copyOf(proposals);
        proposals.clear();
        servingTerm = 0;
        run.setting.machineStrand.execute(() -> {
            failed.forEach(proposal -> proposal.complete(false));
            if (machineLeads) {
                machineLeads = false;
                machine.steppedDown();
            }
        });
    }
}
