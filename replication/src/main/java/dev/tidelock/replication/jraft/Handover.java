package dev.tidelock.replication.jraft;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.closure.SynchronizedClosure;
import com.alipay.sofa.jraft.error.RaftError;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** A leader's change of members, or of leader. Each blocks until it is done. */
record Handover(Run run, Leadership leadership) {
    /** Each lasts an election timeout, or as long as the new copy keeps answering. */
    private static final int CATCH_UP_ATTEMPTS = 10;

    private static final long POLL_MILLIS = 2;

    void transferTo(String target) throws IOException, InterruptedException {
        if (target.equals(run.wire.self())) {
            return;
        }
        if (!run.node.members().current().contains(target)) {
            throw new IOException(target + " holds no copy of " + run.groupId);
        }
        if (!await(() -> run.progress.of(target).caughtUp(), run.timeoutNanos)) {
            throw new IOException(target + " has not caught up with " + run.groupId);
        }
        endTerm(() -> {
            require(run.node.transferLeadershipTo(Members.peer(target)));
            if (!await(() -> target.equals(run.elections.leader()), 4 * run.timeoutNanos)) {
                throw new IOException(target + " did not take over " + run.groupId);
            }
        });
    }

    void changeMembers(List<String> members) throws IOException, InterruptedException {
        List<String> withLeader = new ArrayList<>(members);
        withLeader.add(run.wire.self());
        change(Members.of(withLeader));
        if (!members.contains(run.wire.self())) {
            // The gate soon stops asking a former member, so one must not be committing records as it leaves.
            endTerm(() -> change(Members.of(members)));
        }
    }

    private void change(Members members) throws IOException, InterruptedException {
        for (int attempt = 1; ; attempt++) {
            var done = new SynchronizedClosure();
            run.node.changePeers(members.configuration(), done);
            Status status = done.await();
            if (status.getRaftError() != RaftError.ECATCHUP) {
                require(status);
                return;
            }
            if (attempt == CATCH_UP_ATTEMPTS) {
                throw new IOException("a new copy of " + run.groupId + " does not answer, or is not taking part yet");
            }
        }
    }

    private interface LastAct {
        void run() throws IOException, InterruptedException;
    }

    /** Appends stop for good, so the term has to end even if the last act fails. */
    private void endTerm(LastAct act) throws IOException, InterruptedException {
        try {
            if (!leadership.closeAndDrain(run.timeoutNanos)) {
                throw new IOException(run.groupId + " is not committing its records");
            }
            act.run();
        } finally {
            if (run.node.leads()) {
                run.node.follow(leadership.term, "it was handing over");
            }
        }
    }

    private void require(Status status) throws IOException {
        if (!status.isOk()) {
            throw new IOException(run.groupId + ": " + status.getErrorMsg());
        }
    }

    private static boolean await(BooleanSupplier condition, long timeoutNanos) throws InterruptedException {
        long deadline = System.nanoTime() + timeoutNanos;
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - deadline > 0) {
                return false;
            }
            TimeUnit.MILLISECONDS.sleep(POLL_MILLIS);
        }
        return true;
    }
}
