package dev.tidelock.server.http;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.google.protobuf.ByteString;
import dev.tidelock.client.proto.NotCompleted;
import dev.tidelock.client.proto.Open;
import dev.tidelock.client.proto.Opened;
import dev.tidelock.client.proto.Puts;
import dev.tidelock.client.proto.Recall;
import dev.tidelock.client.proto.Request;
import dev.tidelock.client.proto.Response;
import dev.tidelock.client.proto.Seek;
import dev.tidelock.client.proto.Takes;
import dev.tidelock.cluster.memory.MemoryPlan;
import dev.tidelock.engine.Limits;
import dev.tidelock.engine.Opening;
import dev.tidelock.model.Operation;
import dev.tidelock.server.api.ApiException;
import dev.tidelock.server.api.Cancellable;
import dev.tidelock.server.api.Failure;
import dev.tidelock.server.api.Requester;
import dev.tidelock.server.ports.Forwarder;
import dev.tidelock.server.ports.Numberings;
import dev.tidelock.server.ports.PortClient;
import dev.tidelock.server.security.AccessGrant;
import dev.tidelock.server.security.GrantWatch;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The HTTP methods of a port. Each is translated to a request of the gRPC protocol, and its response back. */
final class PortRoutes {
    /** Room for the largest value in Base64. */
    static final int BODY_BYTES = Limits.VALUE_BYTES / 2 * 3;

    private static final long DEFAULT_TIMEOUT_MILLIS = 30_000;
    private static final long KEPT_PER_PAGE = 20;

    /** What an operation of a batch holds beside its value, until its outcome is written. */
    private static final int OPERATION_BYTES = 256;

    private static final SecureRandom GENERATIONS = new SecureRandom();

    private static final Map<String, Method> METHODS = Map.of(
            "put",
            new Method(Call::put, "seq", "done", "value", "valueBase64", "values", "stay"),
            "take",
            new Method(Call::take, "seq", "done", "count", "stay", "confirm", "throwaway"),
            "done",
            new Method(Call::done, "done"),
            "resume",
            new Method(Call::resume, "after", "peek", "replays"),
            "seek",
            new Method(Call::seek, "to", "where", "acknowledge"),
            "forget",
            new Method(Call::forget));

    private final Forwarder forwarder;
    private final HeldRequests held = new HeldRequests(MemoryPlan.ofServer().requests);

    private record Method(Function<Call, CompletableFuture<Reply>> body, List<String> fields) {
        Method(Function<Call, CompletableFuture<Reply>> body, String... fields) {
            this(
                    body,
                    Stream.concat(Stream.of("port", "client", "generation", "timeoutMs"), Stream.of(fields))
                            .toList());
        }
    }

    /** @param savedThrough null if the port's leader is of a release that gives no receipts */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    record Resumed(
            String operation,
            String generation,
            long nextSeq,
            long done,
            @Nullable Long savedThrough,
            @Nullable Long offset,
            List<Kept> kept) {}

    record Kept(long seq, @JsonUnwrapped Outcome outcome) {}

    PortRoutes(Forwarder forwarder) {
        this.forwarder = forwarder;
    }

    static Set<String> methods() {
        return METHODS.keySet();
    }

    CompletableFuture<Reply> call(String name, ByteString body, AccessGrant pass, Requester asker) {
        Method method = Objects.requireNonNull(METHODS.get(name));
        var fields = new PortBody(body, method.fields());

        Call call = new Call(forwarder, fields, pass, asker, new CompletableFuture<>());
        int bytes = body.size() + fields.batchSize() * OPERATION_BYTES;
        if (bytes <= Arrival.FREE_BYTES) {
            return method.body().apply(call);
        }
        PortClient client = PortClient.admit(call.name().build(), pass.grants());
        if (name.equals("put")) {
            client.require(Operation.PUT);
        } else if (name.equals("take")) {
            client.require(Operation.TAKE);
        }
        // Only a request that may be made can displace others, and only those of its method.
        var room = new HeldRequests.Held(
                client.address() + " " + name,
                client.client(),
                fields.number("seq", 0),
                bytes,
                () -> call.displaced().complete(true));
        held.add(room);
        try {
            CompletableFuture<Reply> reply = method.body().apply(call);
            var _ = reply.whenComplete((_, _) -> held.remove(room));
            return reply;
        } catch (RuntimeException e) {
            held.remove(room);
            throw e;
        }
    }

    private record Call(
            Forwarder forwarder,
            PortBody body,
            AccessGrant pass,
            Requester asker,
            CompletableFuture<Boolean> displaced) {
        CompletableFuture<Reply> put() {
            boolean opaque = body.has("valueBase64");
            if (opaque && body.has("value")) {
                throw Failure.BAD_REQUEST.because("give either 'value' or 'valueBase64', not both");
            }
            String single = opaque ? "valueBase64" : "value";
            if (body.has("values") && body.has(single)) {
                throw Failure.BAD_REQUEST.because("give either '" + single + "' or 'values', not both");
            }
            return operate(request()
                    .addPuts(Puts.newBuilder()
                            .setFirstSeq(body.number("seq"))
                            .addAllValues(body.has("values") ? body.values() : List.of(body.bytes(single)))
                            .setOpaque(opaque)));
        }

        CompletableFuture<Reply> take() {
            return operate(request()
                    .addTakes(Takes.newBuilder()
                            .setFirstSeq(body.number("seq"))
                            .setCount(Math.max(1, body.batchSize()))));
        }

        CompletableFuture<Reply> done() {
            long done = body.number("done");
            return Cancellable.map(
                    carry(request().setDone(done).setPing(true)),
                    response -> Reply.json(
                            200,
                            Map.of("done", Math.max(done, response.getOpened().getDone()))));
        }

        CompletableFuture<Reply> forget() {
            return Cancellable.recover(
                    Cancellable.map(carry(request().setForget(true)), _ -> forgotten()),
                    Failure.FORGOTTEN,
                    _ -> forgotten());
        }

        CompletableFuture<Reply> seek() {
            return resume(name().setSeek(Seek.newBuilder()
                    .setTo(body.text("to"))
                    .setWhere(body.has("where") ? body.text("where") : "")
                    .setAcknowledge(body.flag("acknowledge"))));
        }

        CompletableFuture<Reply> resume() {
            if (!body.flag("replays")) {
                return resume(name());
            }
            PortClient writer = PortClient.admit(name().build(), pass.grants());
            return Cancellable.compose(
                    resume(name()),
                    reply -> new Numberings(forwarder)
                            .of(writer, asker.thread())
                            .thenApplyAsync(
                                    verdict -> {
                                        Numberings.require(verdict, writer.client());
                                        return reply;
                                    },
                                    asker.thread()));
        }

        private CompletableFuture<Reply> resume(Open.Builder open) {
            if (!body.flag("peek")) {
                open.setResume(true).setGeneration(GENERATIONS.nextLong(Opening.FIRST_GENERATION + 1, Long.MAX_VALUE));
            }
            return Cancellable.compose(
                    carry(Request.newBuilder().setOpen(body.has("generation") ? withGeneration(open) : open)),
                    response -> page(response.getOpened(), Generation.textOf(response.getOpened())));
        }

        /** A `done` may take some of the page away before it is read. Then all is read again. */
        private CompletableFuture<Reply> page(Opened opened, String generation) {
            long first = Math.max(opened.getDone(), body.number("after", 0)) + 1;
            long count = Math.min(KEPT_PER_PAGE, opened.getNextSeq() - first);
            if (count <= 0) {
                return CompletableFuture.completedFuture(resumed(opened, generation, Response.getDefaultInstance()));
            }
            var recall = Recall.newBuilder().setFirstSeq(first).setCount((int) count);
            return Cancellable.compose(
                    carry(Request.newBuilder().setOpen(name()).setRecall(recall)),
                    kept -> kept.getNotCompletedList().stream().noneMatch(NotCompleted::hasRejected)
                            ? CompletableFuture.completedFuture(resumed(opened, generation, kept))
                            : page(
                                    opened.toBuilder()
                                            .mergeFrom(kept.getOpened())
                                            .build(),
                                    generation));
        }

        private CompletableFuture<Reply> operate(Request.Builder request) {
            return Cancellable.recover(
                    Cancellable.map(
                            carry(request.setDone(body.number("done", 0))),
                            response -> body.batchSize() > 0
                                    ? BatchReply.of(response, body.number("seq"), body.batchSize())
                                    : reply(Outcome.of(response).firstEntry().getValue())),
                    Failure.UNAVAILABLE,
                    cause -> reply(Outcome.unknown(cause.getMessage())));
        }

        private Request.Builder request() {
            return Request.newBuilder().setOpen(withGeneration(name()));
        }

        private Open.Builder name() {
            return Open.newBuilder()
                    .setPort(body.text("port"))
                    .setClient(body.text("client"))
                    .setStay(body.flag("stay"))
                    .setConfirm(body.flag("confirm"))
                    .setThrowaway(body.flag("throwaway"));
        }

        private Open.Builder withGeneration(Open.Builder open) {
            Generation shown =
                    body.has("generation") ? Generation.parse(body.text("generation")) : Generation.NEVER_RESUMED;
            open.setCluster(shown.cluster());
            return open.getResume() ? open.setFollows(shown.number()) : open.setGeneration(shown.number());
        }

        private CompletableFuture<Response> carry(Request.Builder request) {
            long timeoutMillis = Math.min(body.number("timeoutMs", DEFAULT_TIMEOUT_MILLIS), Integer.MAX_VALUE);
            CompletableFuture<Response> answer =
                    forwarder.carry(request.build(), pass, Duration.ofMillis(timeoutMillis), asker);
            var _ = displaced.thenRunAsync(
                    () -> answer.completeExceptionally(Failure.UNAVAILABLE.because(
                            "it waited behind an earlier request, and this server needed its room; send it again")),
                    asker.thread());
            CompletableFuture<Response> granted = Cancellable.map(answer, this::ifStillGranted);
            Runnable endWatch = GrantWatch.start(pass, asker.thread(), refusal -> {
                // Ending the reply withdraws the request. Ending only its way to the leader lets a saved one wait on.
                (pass.isRevoked() ? granted : answer).completeExceptionally(withheld(refusal));
            });
            var _ = granted.whenComplete((_, _) -> endWatch.run());
            return granted;
        }

        private Response ifStillGranted(Response response) {
            try {
                var _ = pass.grants();
                return response;
            } catch (ApiException refusal) {
                throw withheld(refusal);
            }
        }

        /** A 401 would say that nothing has happened. What has is kept for a repeat with a good token. */
        private static ApiException withheld(ApiException refusal) {
            return Failure.UNAVAILABLE.because("while the request waited, " + refusal.getMessage());
        }

        private static Reply reply(Outcome outcome) {
            return Reply.json(outcome.status(), outcome);
        }

        private static Reply forgotten() {
            return Reply.json(200, Map.of("forgotten", true));
        }

        private static Reply resumed(Opened opened, String generation, Response kept) {
            List<Kept> outcomes = Outcome.of(kept).entrySet().stream()
                    .map(entry -> new Kept(entry.getKey(), entry.getValue()))
                    .toList();
            String operation = opened.getIsPutPort() ? "put" : "take";
            Long saved = opened.hasSavedThrough() ? opened.getSavedThrough() : null;
            return Reply.json(
                    200,
                    new Resumed(
                            operation,
                            generation,
                            opened.getNextSeq(),
                            opened.getDone(),
                            saved,
                            opened.hasOffset() ? opened.getOffset() : null,
                            outcomes));
        }
    }
}
