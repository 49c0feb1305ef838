package dev.tidelock.server.ports;

import dev.tidelock.client.proto.Completed;
import dev.tidelock.client.proto.Request;
import dev.tidelock.client.proto.Response;
import dev.tidelock.cluster.Directory.Route;
import dev.tidelock.server.api.Failure;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** A session on this server that lasts for one request. Cancelling the result detaches it. */
final class Exchange {
    /** The result if this server does not lead the shard, in which case nothing was done. */
    static final Response NOT_HERE = Response.getDefaultInstance();

    /** A recall or a batch is answered with only its first outcomes once they are so large, since each is copied on its way. */
    private static final int ANSWER_BYTES = 1 << 20;

    private final Request request;
    private final CompletableFuture<Response> result = new CompletableFuture<>();
    private final Response.Builder heard = Response.newBuilder();
    private final int operations;
    private long answerBytes;

    private Exchange(Batch batch) {
        request = batch.request();
        operations = batch.operations() + request.getRecall().getCount();
    }

    /** Call it on {@code thread}. The result holds all responses, merged, up to the one that answers the request. */
    static CompletableFuture<Response> run(Ports ports, Route route, LeaderRequest leaderRequest, Executor thread) {
        Request request = leaderRequest.batch().request();
        var exchange = new Exchange(leaderRequest.batch());
        ShardSession session = ports.open(
                leaderRequest.client(),
                leaderRequest.kind(),
                route,
                thread,
                response -> exchange.hear(response.toMessage()));
        if (session == null) {
            return CompletableFuture.completedFuture(NOT_HERE);
        }
        var _ = exchange.result.whenCompleteAsync((_, _) -> session.detach(), thread);
        if (request.getPutsCount() > 0 && session.shardIsFull()) {
            exchange.hear(Response.newBuilder()
                    .setError(Failure.TOO_MANY.error("the port's shard is overloaded; send the request again later"))
                    .build());
        } else {
            session.submit(leaderRequest);
        }
        return exchange.result;
    }

    private void hear(Response response) {
        if (result.isDone()) {
            return;
        }
        heard.mergeFrom(response);
        answerBytes += operations > 1 ? response.getSerializedSize() : 0;
        if (isAnswered() || answerBytes > ANSWER_BYTES) {
            result.complete(heard.clearError().clearRedirect().build());
        } else if (heard.hasError() || heard.hasRedirect()) {
            result.complete(heard.build());
        }
    }

    private boolean isAnswered() {
        if (operations > 0) {
            int completed = heard.getCompletedList().stream()
                    .mapToInt(Completed::getStepsCount)
                    .sum();
            int answers = completed + heard.getNotCompletedCount();
            // An error would say that none of a batch has happened. The repeat of the rest gets it.
            return answers >= operations || (answers > 0 && heard.hasError() && !request.hasRecall());
        }
        return !request.getForget() && heard.hasOpened() && heard.getDoneSaved() >= request.getDone();
    }
}
