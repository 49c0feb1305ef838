package dev.tidelock.sim.servers.operator;

import static dev.tidelock.sim.servers.world.World.require;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import dev.tidelock.client.proto.Completed;
import dev.tidelock.client.proto.Open;
import dev.tidelock.client.proto.Opened;
import dev.tidelock.client.proto.Puts;
import dev.tidelock.client.proto.Request;
import dev.tidelock.client.proto.Response;
import dev.tidelock.client.proto.Takes;
import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.engine.Opening;
import dev.tidelock.model.Operation;
import dev.tidelock.model.Value;
import dev.tidelock.server.api.ApiException;
import dev.tidelock.server.api.Failure;
import dev.tidelock.sim.servers.world.World;
import dev.tidelock.verify.Call;
import dev.tidelock.verify.Outcome;
import dev.tidelock.verify.SubscriberNote;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** A client with one request at a time, which it repeats at any server until it has the outcome. */
abstract class SteadyClient {
    static final Duration SILENCE = Duration.ofSeconds(2);

    private static final int MOST_TRIES = 2000;

    final String port;
    final String name;
    long seq = 1;

    /** Whether a try of the last seek has had no answer. */
    boolean mayHaveSought;

    private final Stage stage;
    private final World world;
    private long generation = Opening.FIRST_GENERATION;

    SteadyClient(Stage stage, String port, String name) {
        this.stage = stage;
        this.port = port;
        this.name = name;
        world = stage.world;
    }

    abstract void onOutcome(Call call, @Nullable String refusal);

    @CanIgnoreReturnValue
    Call put(String item, Duration timeout) {
        var puts = Puts.newBuilder().setFirstSeq(seq).addValues(ByteString.copyFromUtf8(item));
        return settle(request().addPuts(puts).build(), Value.json(item), timeout);
    }

    @CanIgnoreReturnValue
    Call take(Duration timeout) {
        return settle(
                request()
                        .addTakes(Takes.newBuilder().setFirstSeq(seq).setCount(1))
                        .build(),
                null,
                timeout);
    }

    /**
     * Returns the offset of a seek. After one that is refused it resumes plainly. That, and naming the generation which a seek replaces,
     * keeps out any late try.
     */
    @CanIgnoreReturnValue
    long resume(Open.Builder open) {
        mayHaveSought = false;
        open.setPort(port).setClient(name).setProtocol(1).setResume(true).setGeneration(stage.nextNumber() + 1);
        if (open.hasSeek()) {
            open.setFollows(generation);
        }
        for (int tries = 0; tries < MOST_TRIES; tries++, world.rest(300)) {
            CompletableFuture<Response> answer =
                    Client.send(stage, Request.newBuilder().setOpen(open).build(), SILENCE);
            if (Waiting.done(answer, SILENCE.multipliedBy(2)) && answer.state() == Future.State.SUCCESS) {
                Opened opened = answer.resultNow().getOpened();
                generation = opened.getGeneration();
                seq = opened.getNextSeq();
                return opened.hasOffset() ? opened.getOffset() : SubscriberNote.Seek.UNKNOWN;
            } else if (failure(answer) == Failure.GONE) {
                open.clearSeek();
            } else {
                mayHaveSought |= open.hasSeek();
            }
        }
        throw new AssertionError("a resume at " + port + " is never answered");
    }

    private Request.Builder request() {
        return Request.newBuilder()
                .setOpen(Open.newBuilder()
                        .setPort(port)
                        .setClient(name)
                        .setProtocol(1)
                        .setGeneration(generation))
                .setDone(seq - 1);
    }

    private Call settle(Request request, @Nullable Value item, Duration timeout) {
        long sentNanos = world.clock.nanos();
        for (int tries = 0; tries < MOST_TRIES; tries++, world.rest(300)) {
            CompletableFuture<Response> answer = Client.send(stage, request, timeout);
            if (!Waiting.done(answer, timeout.plus(SILENCE)) || answer.state() != Future.State.SUCCESS) {
                require(failure(answer) != Failure.GONE, "a request at " + port + " is told that it is gone");
            } else if (answer.resultNow().getCompletedCount() > 0
                    || answer.resultNow().getNotCompleted(0).hasRefused()) {
                return record(answer.resultNow(), item, sentNanos);
            }
        }
        throw new AssertionError("an operation at " + port + " never gets its outcome");
    }

    private Call record(Response response, @Nullable Value item, long sentNanos) {
        Completed completed = response.getCompletedCount() == 0 ? null : response.getCompleted(0);
        var call = new Call(
                item == null ? Operation.TAKE : Operation.PUT,
                port,
                name,
                seq++,
                item == null && completed != null ? new Value(completed.getValues(0), false) : item,
                sentNanos,
                world.clock.nanos(),
                completed == null ? Outcome.REFUSED : Outcome.COMPLETED,
                completed == null ? null : Long.toHexString(completed.getSteps(0)));
        onOutcome(call, completed == null ? response.getNotCompleted(0).getRefused() : null);
        return call;
    }

    /** Any that a client should not get fails the run. */
    private Failure failure(CompletableFuture<Response> answer) {
        Throwable thrown = answer.state() == Future.State.FAILED ? answer.exceptionNow() : null;
        Failure failure = thrown == null || thrown instanceof ClusterException
                ? Failure.UNAVAILABLE
                : ApiException.from(thrown).failure();
        require(
                Set.of(Failure.UNAVAILABLE, Failure.TOO_MANY, Failure.GONE).contains(failure),
                name + " gets a wrong answer from " + port + ": " + thrown);
        return failure;
    }
}
