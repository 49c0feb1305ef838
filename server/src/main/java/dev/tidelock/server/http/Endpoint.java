package dev.tidelock.server.http;

import com.google.protobuf.ByteString;
import dev.tidelock.server.api.Requester;
import java.util.concurrent.CompletableFuture;

/**
 * What will answer a request whose headers have been accepted.
 *
 * @param bodyBytes the largest body that it takes
 */
record Endpoint(int bodyBytes, Handler handler) {
    /** It is called on the connection's thread, and its result is cancelled there if the connection closes. */
    @FunctionalInterface
    interface Handler {
        CompletableFuture<? extends Reply> answer(ByteString body, Requester requester);
    }

    static Endpoint answering(Reply reply) {
        return new Endpoint(0, (_, _) -> CompletableFuture.completedFuture(reply));
    }
}
