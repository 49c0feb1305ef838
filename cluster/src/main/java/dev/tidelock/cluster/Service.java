package dev.tidelock.cluster;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Requests and replies between servers, under one name. */
public interface Service {
    /**
     * Asks another server, or this one. The result fails with a {@link ClusterException} if the handler does, if the
     * server cannot be reached, or after {@code timeout}. The handler's result is cancelled if this one is, or times out.
     */
    CompletableFuture<ByteString> call(String server, ByteString request, Duration timeout);

    /** Answers requests. It is called on the server's loop, and must not block. */
    interface Handler {
        CompletableFuture<ByteString> handle(String from, ByteString request);
    }
}
