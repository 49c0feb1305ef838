package dev.tidelock.server.http;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.google.protobuf.ByteString;
import dev.tidelock.client.proto.NotCompleted;
import dev.tidelock.client.proto.Open;
import dev.tidelock.client.proto.Opened;
import dev.tidelock.client.proto.Puts;
import dev.tidelock.client.proto.Recall;
import dev.tidelock.client.proto.Request;
import dev.tidelock.client.proto.Response;
import dev.tidelock.client.proto.Takes;
import dev.tidelock.engine.Limits;
import dev.tidelock.server.api.Asker;
import dev.tidelock.server.api.Cancellable;
import dev.tidelock.server.api.Failure;
import dev.tidelock.server.api.Intakes;
import dev.tidelock.server.api.Receipt;
import dev.tidelock.server.ports.Forwarder;
import dev.tidelock.server.security.Pass;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The HTTP methods of a port. Each is translated to a request of the gRPC protocol, and its response back. */
final class PortRoutes {
    /** Room for the largest value in Base64. */
    static final int BODY_BYTES = Limits.VALUE_BYTES / 2 * 3;

    private static final long DEFAULT_TIMEOUT_MILLIS = 30_000;
    private static final long KEPT_PER_PAGE = 20;

    /** A request seems older than it is by the kernel's coarse clock and by queues, besides its server's distance from the leader. */
    private static final long DOUBT_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

    private static final Map<String, Method> METHODS = Map.of(
            "put", new Method(Call::put, "seq", "done", "value", "valueBase64"),
            "take", new Method(Call::take, "seq", "done"),
            "done", new Method(Call::done, "done"),
            "resume", new Method(Call::resume, "after"),
            "forget", new Method(Call::forget));

    private final Forwarder forwarder;
    private final BodyBudget budget;

    private record Method(Function<Call, CompletableFuture<Reply>> body, List<String> fields) {
        Method(Function<Call, CompletableFuture<Reply>> body, String... fields) {
            this(
                    body,
                    Stream.concat(Stream.of("port", "client", "timeoutMs"), Stream.of(fields))
                            .toList());
        }
    }

    record Resumed(String operation, long nextSeq, long done, List<Kept> kept) {}

    record Kept(long seq, @JsonUnwrapped Outcome outcome) {}

    PortRoutes(Forwarder forwarder, BodyBudget budget) {
        this.budget = budget;
        this.forwarder = forwarder;
    }

    static Set<String> methods() {
        return METHODS.keySet();
    }

    CompletableFuture<Reply> call(String name, ByteString body, Pass pass, Receipt receipt, Asker asker) {
        Method method = Objects.requireNonNull(METHODS.get(name));
        var fields = new PortBody(body, method.fields());
        String connector = fields.text("port").split("/", 2)[0];
        int bytes = body.size();
        if (!budget.tryWait(connector, bytes)) {
            throw Failure.TOO_MANY.because(
                    "this server holds too many requests for the connector; send it again later");
        }
        try {
            CompletableFuture<Reply> reply = method.body().apply(new Call(forwarder, fields, pass, receipt, asker));
            var _ = reply.whenComplete((_, _) -> budget.endWait(connector, bytes));
            return reply;
        } catch (RuntimeException e) {
            budget.endWait(connector, bytes);
            throw e;
        }
    }

    private record Call(Forwarder forwarder, PortBody body, Pass pass, Receipt receipt, Asker asker) {
        CompletableFuture<Reply> put() {
            boolean opaque = body.has("valueBase64");
            if (opaque && body.has("value")) {
                throw Failure.BAD_REQUEST.because("give either 'value' or 'valueBase64', not both");
            }
            return operate(request(false)
                    .addPuts(Puts.newBuilder()
                            .setFirstSeq(body.number("seq"))
                            .addValues(body.bytes(opaque ? "valueBase64" : "value"))
                            .setOpaque(opaque)));
        }

        CompletableFuture<Reply> take() {
            return operate(request(false)
                    .addTakes(Takes.newBuilder().setFirstSeq(body.number("seq")).setCount(1)));
        }

        CompletableFuture<Reply> done() {
            long done = body.number("done");
            return Cancellable.map(
                    carry(request(false).setDone(done).setPing(true)),
                    response -> Reply.json(
                            200,
                            Map.of("done", Math.max(done, response.getOpened().getDone()))));
        }

        CompletableFuture<Reply> forget() {
            return newGeneration(() -> Cancellable.recover(
                    Cancellable.map(carry(request(false).setForget(true)), _ -> forgotten()),
                    Failure.FORGOTTEN,
                    _ -> forgotten()));
        }

        CompletableFuture<Reply> resume() {
            return Cancellable.compose(
                    newGeneration(() -> carry(request(true))), response -> later().page(response.getOpened()));
        }

        /** Keeps a generation's beginning clear of any doubt about the ages of the client's last request and its next. */
        private <T> CompletableFuture<T> newGeneration(Supplier<CompletableFuture<T>> begin) {
            return Cancellable.compose(
                    Cancellable.compose(pause(Intakes.UNSEEN_NANOS), _ -> begin.get()),
                    result -> Cancellable.map(pause(DOUBT_NANOS + forwarder.longestWayNanos()), _ -> result));
        }

        private CompletableFuture<Boolean> pause(long nanos) {
            var over = new CompletableFuture<Boolean>();
            var _ = asker.thread().schedule(() -> over.complete(true), nanos, TimeUnit.NANOSECONDS);
            return over;
        }

        /** A `done` may take some of the page away before it is read. Then all is read again. */
        private CompletableFuture<Reply> page(Opened opened) {
            long first = Math.max(opened.getDone(), body.number("after", 0)) + 1;
            long count = Math.min(KEPT_PER_PAGE, opened.getNextSeq() - first);
            if (count <= 0) {
                return CompletableFuture.completedFuture(resumed(opened, Response.getDefaultInstance()));
            }
            var recall = Recall.newBuilder().setFirstSeq(first).setCount((int) count);
            return Cancellable.compose(
                    carry(request(false).setRecall(recall)),
                    kept -> kept.getNotCompletedList().stream().noneMatch(NotCompleted::hasRejected)
                            ? CompletableFuture.completedFuture(resumed(opened, kept))
                            : later().page(kept.getOpened()));
        }

        private Call later() {
            return new Call(forwarder, body, pass, Receipt.now(), asker);
        }

        private CompletableFuture<Reply> operate(Request.Builder request) {
            return Cancellable.recover(
                    Cancellable.map(
                            carry(request.setDone(body.number("done", 0))),
                            response -> reply(Outcome.of(response).firstEntry().getValue())),
                    Failure.UNAVAILABLE,
                    cause -> reply(Outcome.unknown(cause.getMessage())));
        }

        private Request.Builder request(boolean resume) {
            return Request.newBuilder()
                    .setOpen(Open.newBuilder()
                            .setPort(body.text("port"))
                            .setClient(body.text("client"))
                            .setResume(resume));
        }

        private CompletableFuture<Response> carry(Request.Builder request) {
            long timeoutMillis = Math.min(body.number("timeoutMs", DEFAULT_TIMEOUT_MILLIS), Integer.MAX_VALUE);
            return forwarder.carry(request.build(), pass.grants(), receipt, Duration.ofMillis(timeoutMillis), asker);
        }

        private static Reply reply(Outcome outcome) {
            return Reply.json(outcome.status(), outcome);
        }

        private static Reply forgotten() {
            return Reply.json(200, Map.of("forgotten", true));
        }

        private static Reply resumed(Opened opened, Response kept) {
            List<Kept> outcomes = Outcome.of(kept).entrySet().stream()
                    .map(entry -> new Kept(entry.getKey(), entry.getValue()))
                    .toList();
            String operation = opened.getIsPutPort() ? "put" : "take";
            return Reply.json(200, new Resumed(operation, opened.getNextSeq(), opened.getDone(), outcomes));
        }
    }
}
