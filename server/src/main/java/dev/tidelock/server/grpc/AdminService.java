package dev.tidelock.server.grpc;

import com.google.common.base.CharMatcher;
import com.google.protobuf.ByteString;
import dev.tidelock.client.AdminClient;
import dev.tidelock.client.proto.AdminGrpc;
import dev.tidelock.client.proto.AdminReply;
import dev.tidelock.client.proto.AdminRequest;
import dev.tidelock.client.proto.TraceRequest;
import dev.tidelock.cluster.AdminCall;
import dev.tidelock.cluster.api.Trace;
import dev.tidelock.server.admin.AdminApi;
import dev.tidelock.server.admin.TraceFeed;
import dev.tidelock.server.api.ApiException;
import dev.tidelock.server.api.Network;
import dev.tidelock.server.security.AccessGrant;
import dev.tidelock.server.security.Authenticator;
import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerInterceptors;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import org.apache.commons.lang3.StringUtils;

/** {@code Admin} over gRPC. As its own interceptor, it checks the token before any request is read. */
final class AdminService implements AdminGrpc.AsyncService, ServerInterceptor {
    private static final Context.Key<AccessGrant> PASS = Context.key("pass");
    // A description travels percent-encoded in a header, and clients accept 8 KiB of headers.
    private static final int MESSAGE_LENGTH = 2000;

    private final AdminApi admin;
    private final Authenticator authenticator;
    private final Network network;

    AdminService(AdminApi admin, Authenticator authenticator, Network network) {
        this.admin = admin;
        this.authenticator = authenticator;
        this.network = network;
    }

    ServerServiceDefinition definition() {
        var call = AdminGrpc.getCallMethod();
        ServerServiceDefinition service = ServerServiceDefinition.builder(AdminGrpc.SERVICE_NAME)
                .addMethod(
                        call.toBuilder(new AdminMarshaller(), call.getResponseMarshaller())
                                .build(),
                        ServerCalls.asyncUnaryCall(this::call))
                .addMethod(AdminGrpc.getTraceMethod(), ServerCalls.asyncServerStreamingCall(this::trace))
                .build();
        return ServerInterceptors.intercept(service, this);
    }

    @Override
    public <Q, A> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, A> call, Metadata headers, ServerCallHandler<Q, A> next) {
        try {
            AccessGrant accessGrant = authenticator.admit(headers.get(GrpcServer.AUTHORIZATION));
            return Contexts.interceptCall(Context.current().withValue(PASS, accessGrant), call, headers, next);
        } catch (ApiException e) {
            call.close(status(e), new Metadata());
            return new ServerCall.Listener<>() {};
        }
    }

    @Override
    public void call(AdminRequest request, StreamObserver<AdminReply> replies) {
        // With a handler set, a reply to a cancelled call is dropped instead of thrown.
        ((ServerCallStreamObserver<AdminReply>) replies).setOnCancelHandler(() -> {});
        ConnectionStreams.Seat seat = CallWatch.current().seat();
        seat.take();
        var _ = admin.call(
                        request.getMethod(),
                        request.getJsonBytes(),
                        PASS.get(),
                        new AdminCall(request.getId(), request.getIfVersion()))
                .whenCompleteAsync(
                        (json, thrown) -> {
                            seat.leave();
                            if (thrown == null) {
                                replies.onNext(reply(json));
                                replies.onCompleted();
                            } else {
                                ApiException failure = ApiException.from(thrown);
                                replies.onError(status(failure).asException(trailers(failure)));
                            }
                        },
                        network.current());
    }

    @Override
    public void trace(TraceRequest request, StreamObserver<AdminReply> observer) {
        var replies = (ServerCallStreamObserver<AdminReply>) observer;
        try {
            CallWatch.current().seat().require();
        } catch (ApiException e) {
            replies.onError(status(e).asException());
            return;
        }
        var feed = new TraceFeed(
                admin, new Trace(request.getConnector()), PASS.get(), network.current(), new TraceFeed.Reader() {
                    @Override
                    public void started() {}

                    @Override
                    public boolean hasRoom() {
                        return replies.isReady();
                    }

                    @Override
                    public void step(ByteString json) {
                        replies.onNext(reply(json));
                    }

                    @Override
                    public void failed(ApiException cause) {
                        replies.onError(status(cause).asException());
                    }
                });
        replies.setOnReadyThreshold(1 << 20);
        replies.setOnCancelHandler(feed::stop);
    }

    private static AdminReply reply(ByteString json) {
        return AdminReply.newBuilder().setJsonBytes(json).build();
    }

    private static Metadata trailers(ApiException e) {
        var trailers = new Metadata();
        e.ifVersion().ifPresent(version -> trailers.put(AdminClient.IF_VERSION, version));
        return trailers;
    }

    private static Status status(ApiException e) {
        // Outside ASCII, one character takes up to nine bytes there instead of three.
        String message = String.valueOf(e.getMessage());
        int length = CharMatcher.ascii().matchesAllOf(message) ? MESSAGE_LENGTH : MESSAGE_LENGTH / 3;
        return e.failure().status(StringUtils.abbreviate(message, length));
    }
}
