package dev.tidelock.server.ports;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import dev.tidelock.client.proto.Request;
import dev.tidelock.client.proto.Response;
import dev.tidelock.cluster.Directory.Route;
import dev.tidelock.cluster.Member;
import dev.tidelock.cluster.Server;
import dev.tidelock.cluster.Service;
import dev.tidelock.server.api.Cancellable;
import dev.tidelock.server.api.Failure;
import dev.tidelock.server.security.Grants;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.EventExecutorGroup;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Has single requests answered by whichever server leads their port's shard. */
public final class Forwarder {
    private final Ports ports;
    private final String self;
    private final EventExecutorGroup threads;
    private final Service service;

    public Forwarder(Ports ports, Member member, EventExecutorGroup threads) {
        this.ports = ports;
        this.threads = threads;
        self = member.self().id();
        service = member.service("ports.v1", (_, request) -> serve(request));
    }

    /**
     * Carries out a request that begins with {@code open}, following the shard through failovers. Call it on {@code
     * thread}, where the result completes too. Cancelling the result withdraws the request.
     *
     * <p>The result answers each operation. It fails with {@link Failure#UNAVAILABLE} if the outcome is unknown
     * shortly after the timeout, and with any other failure only if the request changed nothing.
     */
    public CompletableFuture<Response> carry(Request request, Grants grants, Duration timeout, EventExecutor thread) {
        PortClient client = PortClient.admit(request.getOpen(), grants);
        var batch = new Batch(request, client);
        if (!batch.rejected().isEmpty()) {
            throw Failure.exception(batch.rejected().getFirst().getRejected());
        }
        return new Errand(this, ports, client, batch, timeout, thread).start();
    }

    /** One try at one server. */
    CompletableFuture<Response> ask(
            Server leader, PortClient client, Route route, Batch batch, Duration patience, EventExecutor thread) {
        if (leader.id().equals(self)) {
            return Exchange.run(ports, client, route, batch, thread);
        }
        return Cancellable.map(
                service.call(leader.id(), batch.request().toByteString(), patience),
                reply -> parse(Response.parser(), reply));
    }

    /** The server that took the request has checked its token, and servers trust each other. */
    private CompletableFuture<ByteString> serve(ByteString bytes) {
        EventExecutor thread = threads.next();
        Request request = parse(Request.parser(), bytes);
        PortClient client = PortClient.admit(request.getOpen(), Grants.ALL);
        var located = new CompletableFuture<CompletableFuture<Route>>();
        CompletableFuture<Response> response = Cancellable.compose(
                located,
                lookup -> lookup.isCompletedExceptionally()
                        ? CompletableFuture.completedFuture(ShardSession.lastResponse(lookup.exceptionNow()))
                        : Exchange.run(ports, client, lookup.resultNow(), new Batch(request, client), thread));
        // Completing it only now, and on the thread, makes the step above run there.
        CompletableFuture<Route> lookup = ports.locate(client);
        var _ = lookup.whenCompleteAsync((_, _) -> located.complete(lookup), thread);
        return Cancellable.map(response, Response::toByteString);
    }

    private static <T> T parse(Parser<T> parser, ByteString bytes) {
        try {
            return parser.parseFrom(bytes);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("another server sent a message that cannot be read", e);
        }
    }
}
