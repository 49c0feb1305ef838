package dev.tidelock.server.grpc;

import io.grpc.ServerInterceptor;
import io.grpc.ServerInterceptors;
import io.grpc.ServerServiceDefinition;
import io.grpc.ServiceDescriptor;
import io.grpc.protobuf.services.ProtoReflectionServiceV1;

/** Lets tools such as grpcurl ask a server for its .proto files. */
final class Reflection {
    private Reflection() {}

    static ServerServiceDefinition service(ServerInterceptor tokenCheck) {
        return ServerInterceptors.intercept(ProtoReflectionServiceV1.newInstance(), tokenCheck);
    }

    /** A service with marshallers of its own has lost the schema of the generated one. */
    static ServerServiceDefinition withSchema(ServerServiceDefinition service, ServiceDescriptor generated) {
        ServiceDescriptor.Builder descriptor =
                ServiceDescriptor.newBuilder(generated.getName()).setSchemaDescriptor(generated.getSchemaDescriptor());
        service.getMethods().forEach(method -> descriptor.addMethod(method.getMethodDescriptor()));
        ServerServiceDefinition.Builder described = ServerServiceDefinition.builder(descriptor.build());
        service.getMethods().forEach(described::addMethod);
        return described.build();
    }
}
