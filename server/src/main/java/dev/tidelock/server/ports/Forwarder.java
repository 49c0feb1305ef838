package dev.tidelock.server.ports;

import com.google.protobuf.ByteString;
import dev.tidelock.client.proto.Request;
import dev.tidelock.client.proto.Response;
import dev.tidelock.cluster.Directory;
import dev.tidelock.cluster.Directory.Route;
import dev.tidelock.cluster.Member;
import dev.tidelock.cluster.Server;
import dev.tidelock.cluster.Service;
import dev.tidelock.engine.Door;
import dev.tidelock.server.api.Cancellable;
import dev.tidelock.server.api.Failure;
import dev.tidelock.server.api.Network;
import dev.tidelock.server.api.Requester;
import dev.tidelock.server.security.AccessGrant;
import io.netty.util.concurrent.EventExecutor;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Supplier;

/** Has single requests answered by whichever server leads their port's shard. */
public final class Forwarder {
    private final Ports ports;
    private final String self;
    private final Supplier<Door> door;
    private final BooleanSupplier live;
    private final LongFunction<EventExecutor> threads;
    private final Service service;

    public Forwarder(Ports ports, Member member, Network network) {
        this(ports, member, () -> network.liveness().isLive(), network::threadFor);
    }

    /**
     * @param live see {@link dev.tidelock.server.api.Liveness#isLive}
     * @param threads see {@link Network#threadFor}
     */
    public Forwarder(Ports ports, Member member, BooleanSupplier live, LongFunction<EventExecutor> threads) {
        this(ports, member.self().id(), member::door, live, threads, handler -> member.service("ports.v3", handler));
    }

    private Forwarder(
            Ports ports,
            String self,
            Supplier<Door> door,
            BooleanSupplier live,
            LongFunction<EventExecutor> threads,
            Function<Service.Handler, Service> services) {
        this.ports = ports;
        this.live = live;
        this.threads = threads;
        this.self = self;
        this.door = door;
        service = services.apply((_, request) -> serve(request));
    }

    /** One that takes every leader for another server, and serves what it forwards. */
    public static Forwarder toItself(Ports ports, Network network) {
        return new Forwarder(
                ports,
                "",
                () -> Door.OPEN,
                () -> network.liveness().isLive(),
                network::threadFor,
                handler -> (server, request, _) -> handler.handle(server, request));
    }

    /**
     * Carries out a request that begins with {@code open}, following the shard through failovers. Call it on the asker's
     * thread, where the result completes too. Cancelling the result says that the client's connection
     * has closed, which withdraws the request if this server was {@linkplain Network#liveness live}, unless it is saved and stays.
     *
     * <p>The result answers each operation. It fails with {@link Failure#UNAVAILABLE} if the outcome is unknown
     * shortly after the timeout, and with any other failure only if the request changed nothing.
     */
    public CompletableFuture<Response> carry(Request asked, AccessGrant grant, Duration timeout, Requester requester) {
        Request request = withDirection(asked);
        PortClient client = PortClient.admitBearer(request.getOpen(), grant);
        var batch = new Batch(request, client);
        if (!batch.rejected().isEmpty()) {
            throw Failure.exception(batch.rejected().getFirst().getRejected());
        }
        var forwardedRequest =
                new ForwardedRequest(this, ports, LeaderRequest.of(client, grant.bearer(), batch), timeout, requester);
        CompletableFuture<Response> result = forwardedRequest.start();
        var _ = result.whenComplete((_, _) -> {
            if (result.isCancelled() && isLive()) {
                forwardedRequest.withdraw();
            }
        });
        return result;
    }

    private static Request withDirection(Request request) {
        if (request.getPutsCount() + request.getTakesCount() == 0) {
            return request;
        }
        return request.toBuilder()
                .setOpen(request.getOpen().toBuilder().setIsPutPort(request.getPutsCount() > 0))
                .build();
    }

    Directory directory() {
        return ports.directory();
    }

    boolean isLive() {
        return live.getAsBoolean();
    }

    /** One try at one server. If that is this one, the response shares its values with the shard, and needs no room yet. */
    CompletableFuture<Delivery> ask(
            Server leader,
            Route route,
            LeaderRequest leaderRequest,
            int roomBytes,
            Duration patience,
            EventExecutor thread) {
        if (leader.id().equals(self)) {
            return Cancellable.map(Exchange.run(ports, route, leaderRequest, thread), Delivery::whole);
        }
        return Cancellable.map(
                service.call(leader.id(), Delivery.afterNumber(roomBytes, leaderRequest.toBytes()), patience),
                Delivery::read);
    }

    private CompletableFuture<ByteString> serve(ByteString request) {
        int roomBytes = Delivery.leadingNumber(request);
        ByteString bytes = request.substring(Integer.BYTES);
        // On one thread, a withdrawal cannot overtake its request.
        EventExecutor thread = threads.apply(LeaderRequest.ticketOf(bytes));
        return Cancellable.map(
                Cancellable.compose(
                        CompletableFuture.supplyAsync(() -> LeaderRequest.read(bytes), thread),
                        leaderRequest -> Cancellable.map(
                                serve(leaderRequest, thread),
                                response -> Delivery.within(roomBytes, leaderRequest, response))),
                Delivery::toBytes);
    }

    private CompletableFuture<Response> serve(LeaderRequest leaderRequest, EventExecutor thread) {
        // The server that let the token in may have been away when it was revoked.
        if (leaderRequest.bearer() != null
                && door.get().isRevoked(leaderRequest.bearer().id())) {
            return CompletableFuture.completedFuture(
                    ShardSession.lastResponse(Failure.UNAUTHENTICATED.because("the token has been revoked")));
        }
        var located = new CompletableFuture<CompletableFuture<Route>>();
        CompletableFuture<Response> response = Cancellable.compose(
                located,
                lookup -> lookup.isCompletedExceptionally()
                        ? CompletableFuture.completedFuture(ShardSession.lastResponse(lookup.exceptionNow()))
                        : Exchange.run(ports, lookup.resultNow(), leaderRequest, thread));
        // Completing it only now, and on the thread, makes the step above run there.
        CompletableFuture<Route> lookup = ports.locate(leaderRequest.client());
        var _ = lookup.whenCompleteAsync((_, _) -> located.complete(lookup), thread);
        return response;
    }
}
