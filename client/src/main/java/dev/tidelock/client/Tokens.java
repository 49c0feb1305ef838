package dev.tidelock.client;

import com.google.common.base.CharMatcher;
import com.google.common.util.concurrent.MoreExecutors;
import io.grpc.CallCredentials;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Puts the current token on each of a channel's calls. */
final class Tokens extends CallCredentials implements ClientInterceptor {
    private static final Metadata.Key<String> AUTHORIZATION =
            Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER);

    private final Supplier<String> supplier;
    private final Executor executor;

    private Tokens(Supplier<String> supplier, Executor executor) {
        this.supplier = supplier;
        this.executor = executor;
    }

    static @Nullable Tokens of(ClusterOptions options) {
        Supplier<String> supplier = options.tokenSupplier();
        String fixed = options.token();
        if (supplier != null) {
            return new Tokens(() -> clean(supplier.get()), Futures.POOL);
        }
        return fixed == null ? null : new Tokens(() -> fixed, MoreExecutors.directExecutor());
    }

    /** gRPC drops a header that has a line end, and logs its bytes. */
    static String clean(String token) {
        if (!CharMatcher.inRange('!', '~').matchesAllOf(token.strip())) {
            throw new IllegalArgumentException("the token has a space or a character that is not ASCII");
        }
        return token.strip();
    }

    @Override
    public <Q, A> ClientCall<Q, A> interceptCall(MethodDescriptor<Q, A> method, CallOptions options, Channel next) {
        return next.newCall(method, options.withCallCredentials(this));
    }

    @Override
    public void applyRequestMetadata(RequestInfo request, Executor ofChannel, MetadataApplier applier) {
        Consumer<String> apply = header -> {
            Metadata headers = new Metadata();
            headers.put(AUTHORIZATION, header);
            applier.apply(headers);
        };
        fetch(apply, applier::fail);
    }

    /** Gives the header's value, on any thread. */
    void fetch(Consumer<String> fetched, Consumer<Status> failed) {
        executor.execute(() -> {
            String token;
            try {
                token = supplier.get();
            } catch (RuntimeException e) {
                failed.accept(Status.UNAUTHENTICATED.withDescription("the token supplier failed: " + e));
                return;
            }
            fetched.accept("Bearer " + token);
        });
    }
}
