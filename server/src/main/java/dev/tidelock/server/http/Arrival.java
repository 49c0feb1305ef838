package dev.tidelock.server.http;

import com.google.protobuf.ByteString;
import dev.tidelock.cluster.memory.MemoryPlan;
import dev.tidelock.cluster.memory.SharedPool;
import dev.tidelock.server.api.ApiException;
import dev.tidelock.server.api.Failure;
import dev.tidelock.server.api.Requester;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.concurrent.EventExecutor;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** One request as it arrives. Once it is turned down it can be answered at once, and the rest of its body is dropped. */
final class Arrival {
    /** So that large puts which wait cannot shut out the takes that would release them. */
    static final int FREE_BYTES = 4 << 10;

    /** Less than this is no progress. */
    private static final int STRIDE_BYTES = 64 << 10;

    /** It has the body until that is acted on. */
    private final SharedPool.Claim room;

    private boolean counted;
    private Endpoint endpoint;
    private ByteString body = ByteString.EMPTY;
    private boolean complete;
    private boolean malformed;

    /** {@code onShed} is run on {@code thread} if the request is turned down to make room for another. */
    Arrival(HttpRequest head, Routes routes, EventExecutor thread, Runnable onShed) {
        room = MemoryPlan.ofServer().requests.new Claim(() -> thread.execute(() -> {
            endpoint = turnDown(shortage());
            onShed.run();
        }));
        try {
            requireWellFormed(head);
            endpoint = routes.find(head);
            requireAtMost(HttpUtil.getContentLength(head, 0L));
        } catch (RuntimeException e) {
            ApiException cause = ApiException.from(e);
            endpoint = turnDown(cause, cause.failure() == Failure.WRONG_METHOD ? routes.methodsFor(head) : List.of());
        }
    }

    void add(HttpContent piece) {
        if (complete) {
            return;
        }
        try {
            requireWellFormed(piece);
            int bytes = piece.content().readableBytes();
            requireAtMost((long) body.size() + bytes);
            requireRoom(body.size() + bytes);
            body = body.concat(ByteString.copyFrom(piece.content().nioBuffer()));
            if (piece instanceof LastHttpContent) {
                complete = true;
            }
        } catch (ApiException e) {
            endpoint = turnDown(e);
        }
    }

    boolean isComplete() {
        return complete;
    }

    /** Whether nothing after this request can be read. */
    boolean isMalformed() {
        return malformed;
    }

    CompletableFuture<? extends Reply> answer(Requester requester) {
        try {
            if (counted && !room.keep()) {
                throw shortage();
            }
            releaseRoom();
            return endpoint.handler().answer(body, requester);
        } catch (RuntimeException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    void release() {
        releaseRoom();
        body = ByteString.EMPTY;
    }

    private void requireRoom(int bytes) {
        if (bytes <= FREE_BYTES) {
            return;
        }
        if (!counted || bytes / STRIDE_BYTES > body.size() / STRIDE_BYTES) {
            room.awaitClient();
        }
        counted = true;
        if (!room.tryHold("", 0, bytes)) {
            throw shortage();
        }
    }

    private void releaseRoom() {
        if (counted) {
            counted = false;
            room.release();
        }
    }

    private static ApiException shortage() {
        return Failure.TOO_MANY.because("this server holds too many requests; send it again later");
    }

    private Endpoint turnDown(ApiException cause) {
        return turnDown(cause, List.of());
    }

    private Endpoint turnDown(ApiException cause, List<String> allowedMethods) {
        complete = true;
        release();
        return Endpoint.answering(Reply.error(cause).allowing(allowedMethods));
    }

    private void requireWellFormed(HttpObject part) {
        if (part.decoderResult().isFailure()) {
            malformed = true;
            throw Failure.BAD_REQUEST.because("the request is not HTTP/1.1: "
                    + part.decoderResult().cause().getMessage());
        }
    }

    private void requireAtMost(long bytes) {
        if (bytes > endpoint.bodyBytes()) {
            throw Failure.TOO_LARGE.because("the body is over the limit of " + endpoint.bodyBytes() + " bytes");
        }
    }
}
