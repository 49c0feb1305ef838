package dev.tidelock.server.ports;

import com.google.common.collect.ImmutableSet;
import dev.tidelock.client.proto.Error;
import dev.tidelock.client.proto.Response;
import dev.tidelock.cluster.Directory.Route;
import dev.tidelock.cluster.Server;
import dev.tidelock.engine.Opening;
import dev.tidelock.net.environment.Time;
import dev.tidelock.server.api.ApiException;
import dev.tidelock.server.api.Failure;
import dev.tidelock.server.api.Requester;
import io.netty.util.concurrent.EventExecutor;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One request on its way to a leader, tried again until it is answered or its time is up. It lives on one thread. */
final class ForwardedRequest {
    /** Time after the timeout for the refusal to be saved and come back. Then the answer is "unknown". */
    static final long GRACE_NANOS = TimeUnit.MILLISECONDS.toNanos(750);

    private static final int STAY_LEVEL = 3;
    private static final long FIRST_PAUSE_MILLIS = 5;
    private static final long LONGEST_PAUSE_MILLIS = 100;

    private static final ImmutableSet<Error.Code> ENDED_GENERATION =
            ImmutableSet.of(Error.Code.SUPERSEDED, Error.Code.FORGOTTEN);

    private static final Duration WITHDRAWAL_PATIENCE = Duration.ofMillis(Integer.MAX_VALUE);

    /** What a response may grow by from one try to the next. */
    private static final int SLACK_BYTES = 1 << 10;

    private final Forwarder forwarder;
    private final Ports ports;
    private final Duration timeout;
    private final long deadlineNanos;
    private final Requester requester;
    private final EventExecutor thread;
    private final CompletableFuture<Response> result = new CompletableFuture<>();

    /** Whether it is a resume that does not say which generation it replaces. */
    private final boolean resumesAny;

    /** Whether this server had just stood still when it read the request, which its client may have given up. */
    private final boolean readOnWaking;

    private LeaderRequest leaderRequest;
    private @Nullable CompletableFuture<Delivery> attempt;
    private Runnable stopWatching = () -> {};
    private int attemptsEnded;
    private int roomBytes = Requester.SMALL_ANSWER_BYTES;
    private long pauseMillis = FIRST_PAUSE_MILLIS;
    private boolean everSent;
    private boolean mayHaveHappened;
    private String obstacle = "the catalog did not answer";

    ForwardedRequest(
            Forwarder forwarder, Ports ports, LeaderRequest leaderRequest, Duration timeout, Requester requester) {
        this.forwarder = forwarder;
        this.ports = ports;
        this.leaderRequest = leaderRequest;
        this.timeout = timeout;
        this.deadlineNanos = Time.nanos() + timeout.toNanos();
        this.requester = requester;
        this.thread = requester.thread();
        this.resumesAny =
                leaderRequest.client().resume() && leaderRequest.client().open().getFollows() == Opening.ANY_GENERATION;
        this.readOnWaking = !forwarder.isLive();
    }

    CompletableFuture<Response> start() {
        Future<?> alarm = thread.schedule(
                () -> result.completeExceptionally(Failure.UNAVAILABLE.because(obstacle)),
                remainingNanos() + GRACE_NANOS,
                TimeUnit.NANOSECONDS);
        var _ = result.whenComplete((_, _) -> {
            alarm.cancel(false);
            endAttempt();
        });
        locate();
        return result;
    }

    /**
     * Takes back what an earlier try may have saved. Ending a try does not: the leader cannot tell that from this
     * server's failure, and may not be the last one. It outlasts any outage, since the request's time starts afresh.
     */
    void withdraw() {
        if (everSent && leaderRequest.hasOperation()) {
            var _ = new ForwardedRequest(forwarder, ports, leaderRequest.withdrawal(), WITHDRAWAL_PATIENCE, requester)
                    .start();
        }
    }

    private void locate() {
        if (roomBytes > Requester.SMALL_ANSWER_BYTES && !result.isDone()) {
            requester.room().release();
        }
        var _ = ports.locate(leaderRequest.client())
                .whenCompleteAsync(
                        (route, thrown) -> {
                            if (result.isDone()) {
                                return;
                            }
                            if (thrown == null) {
                                send(route);
                            } else {
                                failed(ApiException.from(thrown));
                            }
                        },
                        thread);
    }

    private void send(Route route) {
        if (leaderRequest.client().open().getStay() && ports.level() < STAY_LEVEL) {
            // An earlier release would obey this server's withdrawal.
            failed(Failure.BAD_REQUEST.because(
                    "'stay' needs all servers on release 0.6.0, and then `tidelock upgrade --finish`"));
            return;
        }
        ApiException tooEarly = ports.refusalOfConfirm(leaderRequest.client());
        if (tooEarly != null) {
            failed(tooEarly);
            return;
        }
        Server leader = ports.leader(route.shard());
        if (leader == null) {
            obstacle = "shard " + route.shard() + ", which runs the port, has no leader that this server can reach"
                    + ", or is stopped; `status` says why";
            var _ = ports.awaitLeader(route.shard(), "").thenRunAsync(this::locate, thread);
            return;
        }
        if (!tryHold(roomBytes)) {
            retry("this server has no memory for the answer just now");
            return;
        }
        obstacle = "server " + leader.id() + ", which runs the port, did not answer in time";
        long remaining = remainingNanos();
        CompletableFuture<Delivery> sent = forwarder.ask(
                leader,
                route,
                leaderRequest.withTimes(remaining, Time.nanos() - (deadlineNanos - timeout.toNanos()), mayHaveHappened),
                roomBytes,
                Duration.ofNanos(remaining + GRACE_NANOS),
                thread);
        attempt = sent;
        everSent = true;
        int number = attemptsEnded;
        stopWatching = ports.onSuccessor(route.shard(), leader, () -> thread.execute(() -> followSuccessor(number)));
        var _ = sent.whenCompleteAsync(
                (delivery, thrown) -> {
                    if (number == attemptsEnded) {
                        endAttempt();
                        heard(route, thrown == null ? delivery : null);
                    }
                },
                thread);
    }

    private void followSuccessor(int attemptNumber) {
        if (attemptNumber == attemptsEnded) {
            endAttempt();
            noteUnanswered();
            locate();
        }
    }

    private void heard(Route route, @Nullable Delivery delivery) {
        Response response = delivery == null ? null : delivery.response();
        boolean notHere = delivery != null && delivery.isWhole() && Exchange.NOT_HERE.equals(response);
        Error rejection = response == null ? null : leaderRequest.rejectionIn(response);
        if (response != null && response.hasRedirect() && response.hasError()) {
            // The part is halted, which no retry here would outlast.
            result.completeExceptionally(
                    Failure.UNAVAILABLE.because(response.getError().getMessage()));
        } else if (delivery == null || response == null || response.hasRedirect() || notHere) {
            if (!notHere) {
                noteUnanswered();
            }
            ports.doubt(route.shard());
            if (response != null) {
                ports.doubtRoutes();
            }
            retry(obstacle);
        } else if (resumesAny && response.getError().getGeneration() != Opening.ANY_GENERATION) {
            resumeAfter(response.getError().getGeneration());
        } else if (!response.hasOpened()
                && ENDED_GENERATION.contains(response.getError().getCode())) {
            stale(Failure.exception(response.getError()));
        } else if (response.hasError()) {
            ApiException error = Failure.exception(response.getError());
            boolean unserved = error.failure() == Failure.NOT_FOUND
                    || error.failure() == Failure.WRONG_DIRECTION
                    || error.failure() == Failure.REPARTITIONED
                    || error.error().hasPartitioning();
            if (unserved && route.isClosed()) {
                // Its kept outcomes are final, and have none for an earlier try.
                mayHaveHappened &= !leaderRequest.hasOperation();
            } else if (error.failure() == Failure.NOT_FOUND && response.hasOpened()) {
                // A round may hold the operation of a session that is ended.
                noteUnanswered();
            }
            failed(error);
        } else if (rejection != null) {
            failed(Failure.exception(rejection));
        } else if (!leaderRequest.withdraws() && !(delivery.isWhole() && tryHold(delivery.bytes()))) {
            fetchWithRoom(delivery);
        } else {
            result.complete(response);
        }
    }

    private boolean tryHold(int answerBytes) {
        return answerBytes <= Requester.SMALL_ANSWER_BYTES
                || requester.room().tryHold(leaderRequest.client().connector(), answerBytes);
    }

    /** The outcome is kept, so a repeat gets it. */
    private void fetchWithRoom(Delivery tooLarge) {
        roomBytes = tooLarge.bytes() + SLACK_BYTES;
        noteUnanswered();
        locate();
    }

    private void noteUnanswered() {
        mayHaveHappened = true;
    }

    /** Only this second step ends the name's sessions, so a try that was held on its way to the leader ends none. */
    private void resumeAfter(long generation) {
        if (readOnWaking || !forwarder.isLive()) {
            result.completeExceptionally(Failure.UNAVAILABLE.because(
                    "this server stood still, and the client may have resumed elsewhere meanwhile; send it again"));
        } else {
            leaderRequest = leaderRequest.following(generation);
            locate();
        }
    }

    /** The request is not of its name's generation, and this try did nothing. */
    private void stale(ApiException cause) {
        if (resumesAny) {
            result.completeExceptionally(Failure.UNAVAILABLE.because(cause.getMessage()));
        } else {
            boolean foreign = Handshake.isOfOtherCluster(leaderRequest.client().open(), ports.clusterId());
            failed(Failure.STALE.because((foreign ? Handshake.OTHER_CLUSTER : cause.getMessage())
                    + ". Send the 'generation' that the latest /v1/resume gave. To take the name over, call /v1/resume"
                    + " without one, and go on from its 'nextSeq'"));
        }
    }

    private void failed(ApiException error) {
        if (error.error().hasPartitioning()) {
            result.completeExceptionally(
                    mayHaveHappened
                            ? Failure.UNAVAILABLE.because(error.getMessage())
                            : PartitionRoutes.forPut(
                                    error,
                                    leaderRequest.client(),
                                    leaderRequest.batch().firstValue()));
            return;
        }
        if (error.failure() == Failure.UNAVAILABLE) {
            retry(error.getMessage());
        } else {
            result.completeExceptionally(
                    isTold(error.failure(), mayHaveHappened) ? error : Failure.UNAVAILABLE.because(error.getMessage()));
        }
    }

    /** Whether the client hears that failure, or else that the outcome is unknown. */
    static boolean isTold(Failure failure, boolean mayHaveHappened) {
        return switch (failure) {
            // An earlier try would have met these too, or they do not deny it.
            case BAD_REQUEST, WRONG_METHOD, TOO_LARGE, CONFLICT, WRONG_PARTITION, FORGOTTEN, INTERNAL -> true;
            // These say that nothing was done, which an earlier try may have made untrue.
            case UNAUTHENTICATED,
                    FORBIDDEN,
                    NOT_FOUND,
                    WRONG_DIRECTION,
                    REFUSED,
                    TOO_MANY,
                    GONE,
                    STALE,
                    REPARTITIONED -> !mayHaveHappened;
            case SUPERSEDED, UNAVAILABLE -> false;
        };
    }

    private void retry(String cause) {
        obstacle = cause;
        var _ = thread.schedule(this::locate, pauseMillis, TimeUnit.MILLISECONDS);
        pauseMillis = Math.min(2 * pauseMillis, LONGEST_PAUSE_MILLIS);
    }

    private void endAttempt() {
        CompletableFuture<Delivery> ended = attempt;
        attempt = null;
        attemptsEnded++;
        if (ended != null && !ended.isDone()) {
            ended.cancel(false);
        }
        stopWatching.run();
    }

    private long remainingNanos() {
        return Math.max(0, deadlineNanos - Time.nanos());
    }
}
