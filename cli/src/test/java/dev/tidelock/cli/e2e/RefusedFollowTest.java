package dev.tidelock.cli.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.client.proto.Error;
import dev.tidelock.client.proto.NotCompleted;
import dev.tidelock.client.proto.Opened;
import dev.tidelock.client.proto.PortsGrpc;
import dev.tidelock.client.proto.Request;
import dev.tidelock.client.proto.Response;
import io.grpc.Server;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import org.junit.jupiter.api.Test;

class RefusedFollowTest {
    @Test
    void aRefusalThatIsNoTimeoutIsReported() throws IOException {
        Server server = NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0))
                .addService(new Refusing())
                .build()
                .start();
        try {
            Cli cli = new Cli().with("TIDELOCK_CLUSTER", "127.0.0.1:" + server.getPort());

            assertThat(cli.run("take", "a/out", "--follow").exits(1).err()).contains("refused (too hard)");
        } finally {
            server.shutdownNow();
        }
    }

    private static final class Refusing extends PortsGrpc.PortsImplBase {
        @Override
        public StreamObserver<Request> session(StreamObserver<Response> out) {
            return new StreamObserver<>() {
                @Override
                public void onNext(Request request) {
                    Response.Builder response = Response.newBuilder().setDoneSaved(request.getDone());
                    if (request.hasOpen()) {
                        response.setOpened(Opened.newBuilder().setNextSeq(1));
                    }
                    if (request.getForget()) {
                        response.getErrorBuilder().setCode(Error.Code.FORGOTTEN);
                    }
                    request.getTakesList()
                            .forEach(run -> response.addNotCompleted(NotCompleted.newBuilder()
                                    .setSeq(run.getFirstSeq())
                                    .setRefused("too hard")));
                    out.onNext(response.build());
                }

                @Override
                public void onError(Throwable error) {}

                @Override
                public void onCompleted() {
                    out.onCompleted();
                }
            };
        }
    }
}
