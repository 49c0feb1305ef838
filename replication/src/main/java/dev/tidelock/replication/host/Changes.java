package dev.tidelock.replication.host;

import dev.tidelock.net.Loop;
import dev.tidelock.replication.raft.Leader;
import dev.tidelock.replication.raft.Members;
import dev.tidelock.replication.raft.Raft;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Sees a change of leader or of members through, and tells whoever asked for it. One runs at a time. */
final class Changes {
    private static final long CATCH_UP_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long TAKEOVER_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** A new copy may take as long as it likes, while it keeps answering. */
    private static final long NEWCOMER_SILENCE_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final Run run;
    private final Raft raft;
    private final Applier applier;
    private final String groupId;
    private @Nullable CompletableFuture<Void> done;
    private Runnable review = () -> {};
    private long dueNanos = Loop.NEVER;

    Changes(Run run, Applier applier) {
        this.run = run;
        this.applier = applier;
        raft = run.raft;
        groupId = run.setting.groupId;
    }

    long dueNanos() {
        return dueNanos;
    }

    void review() {
        review.run();
    }

    void transfer(String successor, CompletableFuture<Void> result) {
        Leader leader = begin(result);
        if (leader == null) {
            return;
        }
        if (successor.equals(run.setting.self)) {
            finish(null);
        } else if (!raft.members().current().contains(successor)) {
            finish(successor + " holds no copy of " + groupId);
        } else {
            dueNanos = run.nowNanos() + CATCH_UP_NANOS;
            review = () -> awaitCatchUp(leader, successor);
        }
    }

    private void awaitCatchUp(Leader leader, String successor) {
        if (!leader.equals(raft.leading())) {
            finish(run.setting.self + " no longer leads " + groupId);
        } else if (leader.isCloseBehind(successor)) {
            dueNanos = run.nowNanos() + TAKEOVER_NANOS;
            review = () -> awaitTakeover(successor);
            run.post(() -> leader.handOver(successor));
        } else if (run.nowNanos() >= dueNanos) {
            finish(successor + " has not caught up with " + groupId);
        }
    }

    private void awaitTakeover(String successor) {
        if (successor.equals(raft.leader())) {
            finish(null);
        } else if (run.nowNanos() >= dueNanos) {
            finish(successor + " did not take over " + groupId);
        }
    }

    void regroup(Members members, CompletableFuture<Void> result) {
        Leader leader = begin(result);
        if (leader != null) {
            run.post(() -> {
                leader.seekMembers(members);
                review = () -> awaitMembers(leader, members);
            });
        }
    }

    private void awaitMembers(Leader leader, Members members) {
        if (!leader.equals(raft.leading())) {
            finish(run.setting.self + " no longer leads " + groupId);
        } else if (leader.hasSettledOn(members)) {
            finish(null);
        } else if (members.current().stream()
                .anyMatch(server -> !raft.members().all().contains(server)
                        && run.nowNanos() - leader.repliedNanos(server) > NEWCOMER_SILENCE_NANOS)) {
            run.post(() -> leader.seekMembers(null));
            finish("a new copy of " + groupId + " does not answer, or is not taking part yet");
        }
    }

    /** Null if the request has been refused. */
    private @Nullable Leader begin(CompletableFuture<Void> result) {
        Leader leader = applier.servingTerm() > 0 ? raft.leading() : null;
        if (leader == null) {
            tell(result, run.setting.self + " does not lead " + groupId);
        } else if (done != null) {
            tell(result, groupId + " is already changing its members or its leader");
        } else {
            done = result;
            return leader;
        }
        return null;
    }

    void abandon(String reason) {
        finish(groupId + " on " + run.setting.self + ": " + reason);
    }

    private void finish(@Nullable String failure) {
        if (done != null) {
            tell(done, failure);
        }
        done = null;
        review = () -> {};
        dueNanos = Loop.NEVER;
    }

    /** On the strand, since what depends on the result may take long. */
    private void tell(CompletableFuture<Void> result, @Nullable String failure) {
        run.setting.machineStrand.execute(() -> {
            if (failure == null) {
                result.complete(null);
            } else {
                result.completeExceptionally(new IOException(failure));
            }
        });
    }
}
