package dev.tidelock.sim.servers.operator;

import com.google.common.base.CharMatcher;
import com.google.protobuf.ByteString;
import dev.tidelock.client.proto.Completed;
import dev.tidelock.client.proto.Open;
import dev.tidelock.client.proto.Puts;
import dev.tidelock.client.proto.Request;
import dev.tidelock.client.proto.Response;
import dev.tidelock.client.proto.Takes;
import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.memory.MemoryPlan;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.model.Operation;
import dev.tidelock.server.api.AnswerClaim;
import dev.tidelock.server.api.ApiException;
import dev.tidelock.server.api.Failure;
import dev.tidelock.server.api.Outlet;
import dev.tidelock.server.api.Requester;
import dev.tidelock.server.security.AccessGrant;
import dev.tidelock.sim.servers.judge.Ledger;
import dev.tidelock.sim.servers.judge.Span;
import dev.tidelock.sim.servers.world.Machine;
import dev.tidelock.sim.servers.world.World;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** A client of one port, with one operation at a time. It sends each to any server, as over HTTP, until it has the outcome. */
final class Client {
    private static final String PADDING = "x".repeat(40_000);
    private static final Duration SILENCE = Duration.ofSeconds(2);

    private record Settled(Request request, Response response) {}

    private final Stage stage;
    private final World world;
    private final Tenant tenant;
    private final String port;
    private final String name;
    private final CompletableFuture<Boolean> ended = new CompletableFuture<>();
    private boolean stays;
    private long seq = 1;
    private @Nullable Settled last;
    private boolean stopping;
    private boolean abandoned;

    /** An answer that no client should get, unless its shard has lost something. It ends the client. */
    private @Nullable String complaint;

    Client(Stage stage, Tenant tenant, String port) {
        this.stage = stage;
        this.tenant = tenant;
        this.port = port;
        world = stage.world;
        name = port + "-" + stage.nextNumber();
        stays = world.chance(0.3);
    }

    static long itemIn(String json) {
        return Long.parseLong(CharMatcher.inRange('0', '9').retainFrom(json.substring(0, Math.min(json.length(), 20))));
    }

    /** Works on a thread of its own, with rests of up to so long, until it is stopped. */
    void start(long restMillis) {
        world.outside.start(name, () -> {
            while (!stopping && complaint == null) {
                var _ = operate(Duration.ofNanos(world.span(1500)));
                world.rest(restMillis);
            }
            ended.complete(true);
        });
    }

    /** It still repeats an operation that may have happened. */
    void stop() {
        stopping = true;
    }

    void abandon() {
        stopping = true;
        abandoned = true;
    }

    boolean endsWithin(Duration patience) {
        return Waiting.done(ended, patience);
    }

    void requireNoComplaint() {
        World.require(complaint == null, "a client gets a wrong answer: " + this + ": " + complaint);
    }

    /** The item that was put or taken. Empty if the operation was refused, or was given up. */
    Optional<Long> operate(Duration timeout) {
        boolean puts = Ledger.operationAt(port) == Operation.PUT;
        long item = puts ? stage.nextNumber() : 0;

        // It keeps the last outcome, for a repeat.
        Request.Builder request = opening().setDone(Math.max(0, seq - 2));
        if (puts) {
            String json =
                    world.mix.bulky && port.equals(Ledger.IN) ? "\"" + item + PADDING + "\"" : Long.toString(item);
            request.addPuts(Puts.newBuilder().setFirstSeq(seq).addValues(ByteString.copyFromUtf8(json)));
        } else {
            request.addTakes(Takes.newBuilder().setFirstSeq(seq).setCount(1));
        }
        long sentNanos = world.clock.nanos();
        Response response = settle(request.build(), timeout, false);
        if (response == null) {
            return Optional.empty();
        }
        last = new Settled(request.build(), response);
        Completed completed = response.getCompletedCount() == 0 ? null : response.getCompleted(0);
        long moved =
                puts || completed == null ? item : itemIn(completed.getValues(0).toStringUtf8());
        var entry = new Ledger.Entry(
                port,
                name,
                seq++,
                moved,
                new Span(sentNanos, world.clock.nanos()),
                completed == null ? null : Long.toHexString(completed.getSteps(0)));
        tenant.ledger.add(entry);
        tenant.keepsMarks |= completed != null;
        world.note(completed == null ? "operation is refused" : "operation completes", entry);
        if (world.stormy && world.chance(0.1)) {
            world.rest(1500);
            repeatLast();
        }
        return completed == null ? Optional.empty() : Optional.of(moved);
    }

    /** As if the answer had been lost. It must come again, whatever became of the connector, unless the client has said done. */
    void repeatLast() {
        Settled first = last;
        Response again = first == null ? null : settle(first.request(), SILENCE, true);
        if (first != null && again != null && !outcome(again).equals(outcome(first.response()))) {
            complaint = "a repeat has another outcome: " + outcome(again) + " after " + outcome(first.response());
        }
    }

    static List<?> outcome(Response response) {
        return response.getCompletedList().stream()
                .map(completed -> List.of(completed.getStepsList(), completed.getValuesList()))
                .toList();
    }

    /** Its outcomes may be erased from now on. */
    void dropLast() {
        last = null;
    }

    /** Lets the cluster forget all its outcomes, if a server answers at once. */
    void sayDone() {
        dropLast();
        var _ = Waiting.done(send(opening().setDone(seq - 1).build(), SILENCE), SILENCE);
    }

    private Request.Builder opening() {
        return Request.newBuilder()
                .setOpen(Open.newBuilder()
                        .setPort(tenant.name + "/" + port)
                        .setClient(name)
                        .setProtocol(1));
    }

    private @Nullable Response settle(Request request, Duration timeout, boolean repeat) {
        for (boolean inDoubt = repeat; !abandoned && (inDoubt || !stopping); world.rest(300)) {
            Request.Builder attempt = request.toBuilder();
            attempt.getOpenBuilder().setStay(stays);
            CompletableFuture<Response> answer = send(attempt.build(), timeout);
            if (!Waiting.done(answer, timeout.plus(SILENCE))) {
                inDoubt = true;
            } else if (answer.state() == Future.State.SUCCESS) {
                Response response = answer.resultNow();
                if (response.getCompletedCount() > 0
                        || response.getNotCompleted(0).hasRefused()) {
                    return response;
                }
                inDoubt = true;
            } else {
                Throwable thrown = answer.exceptionNow();
                Failure failure = thrown instanceof ClusterException
                        ? Failure.UNAVAILABLE
                        : ApiException.from(thrown).failure();
                if (stays && world.mix.beginsAtEarlierLevel && thrown.toString().contains("upgrade --finish")) {
                    stays = false;
                } else if (failure != Failure.UNAVAILABLE
                        && failure != Failure.NOT_FOUND
                        && failure != Failure.TOO_MANY) {
                    complaint = failure + " " + thrown;
                    return null;
                }
                inDoubt |= failure == Failure.UNAVAILABLE;
            }
        }
        return null;
    }

    private CompletableFuture<Response> send(Request request, Duration timeout) {
        return send(stage, request, timeout);
    }

    static CompletableFuture<Response> send(Stage stage, Request request, Duration timeout) {
        World world = stage.world;
        boolean hangsUp = world.stormy && world.mix.faulty && world.chance(0.05);
        Duration connected = hangsUp ? Duration.ofNanos(world.span(500)) : Duration.ofDays(1);
        return stage.cluster.any().call(server -> carry(server, request, timeout, connected));
    }

    /** A connection that closes withdraws the request, unless that stays. Either way, the client repeats it. */
    private static Response carry(Machine.Serving server, Request request, Duration timeout, Duration connected) {
        var room = new AnswerClaim(MemoryPlan.ofServer().answers, new Outlet(), () -> true, () -> {});
        var requester = new Requester(server.thread(), room);
        try {
            var carried = new AtomicReference<CompletableFuture<Response>>();
            CompletableFuture.runAsync(
                            () -> carried.set(server.forwarder().carry(request, AccessGrant.OPEN, timeout, requester)),
                            server.thread())
                    .join();
            CompletableFuture<Response> response = Objects.requireNonNull(carried.get());
            if (!Waiting.done(response, connected)) {
                server.thread().execute(() -> response.cancel(false));
                throw Waiting.unavailable("the client has closed its connection");
            }
            return response.join();
        } finally {
            room.release();
        }
    }

    @Override
    public String toString() {
        return tenant.name + "/" + name + " at seq " + seq;
    }
}
