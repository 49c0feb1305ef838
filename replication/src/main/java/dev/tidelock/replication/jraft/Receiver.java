package dev.tidelock.replication.jraft;

import com.alipay.sofa.jraft.core.State;
import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.google.protobuf.Message;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Other copies' requests on their way in. Nothing reaches the library but through here, and so through the gate. */
final class Receiver {
    /** Entries wait in memory until they are applied. */
    private static final long MAX_UNAPPLIED_BYTES = 128 << 20;

    private final Run run;
    private final RaftNode node;

    /** What the last heartbeat said was committed. The library accepts that and forgets it, if its queue is full. */
    private volatile long announcedIndex;

    private final class Reply extends RpcRequestClosure {
        final CompletableFuture<byte[]> bytes = new CompletableFuture<>();

        Reply() {
            super(null);
        }

        @Override
        public void sendResponse(Message message) {
            if (run.health.failed()) {
                bytes.completeExceptionally(refusal("has failed"));
            } else {
                bytes.complete(Wire.encodeReply(message));
            }
        }

        /** A handler returns null if it will call {@link #sendResponse} later. */
        void from(Callable<@Nullable Message> handler) {
            try {
                Message message = handler.call();
                if (message != null) {
                    sendResponse(message);
                }
            } catch (Exception e) {
                bytes.completeExceptionally(e);
            }
        }
    }

    Receiver(Run run) {
        this.run = run;
        this.node = run.node;
    }

    /** Called on a network thread. */
    CompletableFuture<byte[]> receive(String from, byte[] request) {
        if (Wire.isQuestion(request)) {
            return Workers.call(this::answer);
        }
        if (Wire.isPulse(request)) {
            boolean doze = Wire.offersToDoze(request);
            return !run.health.failed()
                            && Wire.pulseTerm(request) == node.term()
                            && run.elections.stillLeads(from, doze)
                            && node.committedIndex() >= announcedIndex
                    ? CompletableFuture.completedFuture(new byte[doze ? 1 : 0])
                    : CompletableFuture.failedFuture(refusal("needs a full heartbeat"));
        }
        var reply = new Reply();
        run.wire.lane(from).execute(() -> reply.from(() -> handle(from, Wire.decode(request), reply)));
        return reply.bytes;
    }

    private byte[] answer() throws IOException {
        Answer answer = run.health.failed() ? null : run.answer();
        if (answer == null || run.health.failed()) {
            throw refusal("has failed");
        }
        return answer.encode();
    }

    private @Nullable Message handle(String from, Message message, Reply reply) throws IOException {
        if (!run.gate.isOpen() || run.health.failed()) {
            throw refusal("is not taking part yet");
        }
        return switch (message) {
            case AppendEntriesRequest request -> append(from, request, reply);
            case RequestVoteRequest request -> request.getPreVote() ? preVote(from, request) : vote(request);
            case TimeoutNowRequest request -> takeOver(request, reply);
            case InstallSnapshotRequest request -> offLane(reply, () -> node.handleInstallSnapshot(request, reply));
            case GetFileRequest request -> offLane(reply, () -> run.store.snapshotAdapter.serve(request));
            default -> throw refusal("got a reply where a request belongs");
        };
    }

    /** For handlers that take long, while heartbeats and file chunks must keep coming. */
    private static @Nullable Message offLane(Reply reply, Callable<@Nullable Message> handler) {
        Workers.POOL.execute(() -> reply.from(handler));
        return null;
    }

    private @Nullable Message append(String from, AppendEntriesRequest request, Reply reply) throws IOException {
        if (request.getTerm() >= node.term()) {
            run.elections.heardFromLeader(from);
        }
        if (request.getEntriesCount() == 0) {
            announcedIndex = Math.min(request.getCommittedIndex(), request.getPrevLogIndex());
        }
        long applied = run.applier.appliedIndex();
        if (request.getEntriesCount() > 0
                && run.store.log.bytesAfter(applied) > MAX_UNAPPLIED_BYTES
                && node.getLastCommittedIndex() > node.getLastAppliedLogIndex()) {
            throw refusal("is still applying earlier records");
        }
        return node.handleAppendEntriesRequest(request, reply);
    }

    /**
     * Not left to the library, which refuses any candidate that its log does not list yet. A copy that had missed a
     * change of members could then never help to elect the only one that is up to date.
     */
    private Message preVote(String from, RequestVoteRequest request) {
        long term = node.term();
        if (request.getTerm() > term) {
            run.elections.lost(from, "has resigned");
        }
        Position candidate = Position.ofCandidate(request);
        boolean granted = node.getNodeState() == State.STATE_FOLLOWER
                && run.elections.wantsLeader()
                && request.getTerm() > term
                && run.gate.mayElect(request.getTerm(), candidate)
                && candidate.reaches(node.position());
        if (granted) {
            run.elections.grantedPreVote(from);
        }
        return ballot(granted);
    }

    private Message vote(RequestVoteRequest request) {
        if (!run.gate.mayElect(request.getTerm(), Position.ofCandidate(request))) {
            return ballot(false);
        }
        Message ballot = node.handleRequestVoteRequest(request);
        if (ballot instanceof RequestVoteResponse response && response.getGranted()) {
            run.elections.voted();
        }
        return ballot;
    }

    private Message ballot(boolean granted) {
        return RequestVoteResponse.newBuilder()
                .setTerm(node.term())
                .setGranted(granted)
                .build();
    }

    private @Nullable Message takeOver(TimeoutNowRequest request, Reply reply) throws IOException {
        if (!run.mayCampaign()) {
            throw refusal("has not caught up");
        }
        if (request.getTerm() == node.term()) {
            run.elections.voted();
        }
        return node.handleTimeoutNowRequest(request, reply);
    }

    private IOException refusal(String reason) {
        return new IOException("its copy of " + run.groupId + " " + reason);
    }
}
