package dev.tidelock.replication.jraft;

import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.google.protobuf.Message;
import dev.tidelock.replication.Pressure;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The library's requests on their way out, and their replies on the way back. */
final class Sender {
    private static final long WINDOW_BYTES = 16 << 20;
    private static final int MIN_IN_FLIGHT = 2;
    private static final int MAX_IN_FLIGHT = 128;

    /** Only a huge record comes near it: the transport fails requests on a dead connection much sooner. */
    private static final Duration RECORDS_TIMEOUT = Duration.ofSeconds(30);

    private final Run run;
    private final Trailing trailing = new Trailing(
            System::nanoTime,
            Pressure::now,
            nanos -> CompletableFuture.delayedExecutor(nanos, TimeUnit.NANOSECONDS, Runnable::run));

    Sender(Run run) {
        this.run = run;
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The callback gets both outcomes.
    void send(String to, Message request, Duration timeout, RaftOptions options, InvokeCallback callback) {
        Progress.Sent sent = request instanceof AppendEntriesRequest append ? Progress.Sent.of(append) : null;
        boolean preVote = request instanceof RequestVoteRequest vote && vote.getPreVote();
        // The library marks a probe, which it must see answered, by giving it empty data.
        long heartbeatTerm =
                request instanceof AppendEntriesRequest append && append.getEntriesCount() == 0 && !append.hasData()
                        ? append.getTerm()
                        : 0;
        run.resting.end(to);
        call(to, request, timeout, options)
                .thenApply(bytes -> heard(to, Wire.decode(bytes)))
                .whenCompleteAsync(
                        (reply, failure) -> {
                            Message shown = noted(to, reply, sent, preVote);
                            Runnable deliver = () -> callback.complete(shown, failure);
                            boolean mayRest = heartbeatTerm > 0 && isAccepted(reply);
                            if (sent == null || !mayRest || !run.resting.hold(to, heartbeatTerm, sent, deliver)) {
                                deliver.run();
                            }
                        },
                        run.wire.lane(to));
    }

    /** On the network thread, because the lane may be busy reading the log for this very follower. */
    private Message heard(String from, Message reply) {
        if (reply instanceof AppendEntriesResponse || reply instanceof RequestVoteResponse) {
            run.progress.heardFrom(from);
        }
        return reply;
    }

    private static boolean isAccepted(@Nullable Message reply) {
        return reply instanceof AppendEntriesResponse append && append.getSuccess();
    }

    /** Learns what a reply, or the lack of one, says about its sender, and gives what the library should see. */
    private @Nullable Message noted(
            String from, @Nullable Message reply, Progress.@Nullable Sent sent, boolean preVote) {
        if (sent != null) {
            run.progress.replied(from, sent, isAccepted(reply));
        }
        if (preVote && reply instanceof RequestVoteResponse vote && run.elections.givesWay()) {
            return vote.toBuilder().setGranted(false).build();
        }
        return reply;
    }

    private CompletableFuture<byte[]> call(String to, Message request, Duration timeout, RaftOptions options) {
        // A leader whose disk has failed may still tell a follower to take over.
        if ((run.health.failed() && !(request instanceof TimeoutNowRequest))
                || (request instanceof RequestVoteRequest vote
                        && !run.gate.mayElect(vote.getTerm(), Position.ofCandidate(vote)))) {
            return CompletableFuture.failedFuture(new IOException("this copy may not send that now"));
        }
        if (request instanceof AppendEntriesRequest append && append.getEntriesCount() > 0) {
            // The library limits requests in flight by number only. It reads this limit again before the next one.
            options.setMaxReplicatorInflightMsgs(
                    Math.clamp(WINDOW_BYTES / append.getSerializedSize(), MIN_IN_FLIGHT, MAX_IN_FLIGHT));
            return trailing.send(
                    to,
                    append.getSerializedSize(),
                    () -> run.wire.call(to, run.wire.recordChannel, request, RECORDS_TIMEOUT));
        }
        if (request instanceof AppendEntriesRequest || request instanceof RequestVoteRequest) {
            // Far longer than the library allows: a late reply is still a sign of life, or still a vote.
            Duration patience = Duration.ofNanos(Elections.MAX_CANDIDACY_TIMEOUTS * run.timeoutNanos);
            return run.wire.call(to, Wire.CONTROL_CHANNEL, request, patience);
        }
        return run.wire.call(to, Wire.CONTROL_CHANNEL, request, timeout);
    }
}
