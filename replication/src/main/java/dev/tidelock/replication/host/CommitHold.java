package dev.tidelock.replication.host;

import dev.tidelock.replication.Group;
import dev.tidelock.replication.StateMachine;
import dev.tidelock.replication.raft.Leader;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/**
 * Ends one of a leader's holds, for a backup. A leader hands each entry to the state machine as it commits, so a capture
 * that is queued before the release is of the held index. A commit after the release proves that nobody else led meanwhile.
 */
record CommitHold(Run run, Leader leader, long number) implements Group.Hold {
    @Override
    public void cancel() {
        run.post(() -> {
            if (leader.isHolding(number)) {
                leader.releaseCommits();
            }
        });
    }

    @Override
    public CompletableFuture<StateMachine.Snapshot> release() {
        var captured = new CompletableFuture<StateMachine.Snapshot>();
        var confirmed = new CompletableFuture<Boolean>();
        run.setting.loop.execute(() -> {
            if (leader.isHolding(number)) {
                run.onMachineStrand(() -> captured.complete(run.setting.machine.snapshot()));
                run.step(leader::releaseCommits);
                run.append(leader.term(), new byte[0], confirmed::complete);
            } else {
                confirmed.complete(false);
            }
        });
        return confirmed.thenCompose(held -> held
                ? captured
                : CompletableFuture.failedFuture(
                        new IOException("the hold on " + run.setting.groupId + " ran out, or its leader changed")));
    }
}
