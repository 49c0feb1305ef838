package dev.tidelock.server.grpc;

import com.google.common.io.ByteStreams;
import dev.tidelock.client.proto.AdminGrpc;
import dev.tidelock.client.proto.PortsGrpc;
import dev.tidelock.server.api.HealthCheck;
import dev.tidelock.server.api.Network;
import io.grpc.MethodDescriptor;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.health.v1.HealthCheckResponse;
import io.grpc.health.v1.HealthCheckResponse.ServingStatus;
import io.grpc.health.v1.HealthGrpc;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;
import java.util.Set;

/** gRPC's standard health check, which answers as {@code /readyz} does. Anybody may call it, so it reads only short requests. */
final class HealthService {
    private static final int REQUEST_BYTES = 1 << 10;

    /** The empty name stands for the whole server. */
    private static final Set<String> SERVICES = Set.of("", PortsGrpc.SERVICE_NAME, AdminGrpc.SERVICE_NAME);

    private final HealthCheck health;
    private final Network network;

    HealthService(HealthCheck health, Network network) {
        this.network = network;
        this.health = health;
    }

    ServerServiceDefinition definition() {
        var check = HealthGrpc.getCheckMethod();
        return ServerServiceDefinition.builder(HealthGrpc.SERVICE_NAME)
                .addMethod(
                        check.toBuilder(new ServiceNameMarshaller(), check.getResponseMarshaller())
                                .build(),
                        ServerCalls.asyncUnaryCall(this::check))
                .build();
    }

    private void check(Optional<String> service, StreamObserver<HealthCheckResponse> reply) {
        if (service.filter(SERVICES::contains).isEmpty()) {
            reply.onError(
                    Status.NOT_FOUND.withDescription("there is no such service").asException());
            return;
        }
        // With a handler set, a reply to a cancelled call is dropped instead of thrown.
        ((ServerCallStreamObserver<HealthCheckResponse>) reply).setOnCancelHandler(() -> {});
        var _ = health.readiness()
                .thenAcceptAsync(
                        now -> {
                            ServingStatus status = now.ready() ? ServingStatus.SERVING : ServingStatus.NOT_SERVING;
                            reply.onNext(HealthCheckResponse.newBuilder()
                                    .setStatus(status)
                                    .build());
                            reply.onCompleted();
                        },
                        network.current());
    }

    /** A request that is too long or malformed names no service. gRPC would log a stack trace for an exception. */
    private static final class ServiceNameMarshaller implements MethodDescriptor.Marshaller<Optional<String>> {
        @Override
        public Optional<String> parse(InputStream request) {
            try {
                return Optional.of(HealthCheckRequest.parseFrom(ByteStreams.limit(request, REQUEST_BYTES))
                        .getService());
            } catch (IOException _) {
                return Optional.empty();
            }
        }

        @Override
        public InputStream stream(Optional<String> service) {
            return HealthCheckRequest.newBuilder()
                    .setService(service.orElseThrow())
                    .build()
                    .toByteString()
                    .newInput();
        }
    }
}
